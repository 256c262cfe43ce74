# A retired key and two cheaters can mislead a bidder that has missed the change (finding 1428, outside the model)

**How it showed.** The documents admitted it. Such a bidder may bid under old seeds. The commands for accounts and administrators keep no history of keys at all.

**Why it is not mended.** To a bidder that has missed the change, those are three of its seven operators, which is beyond the model. The commands' half could be mended, by keeping the history in their folders as a client does. That was not built.

**A second, independent reading** agrees: it takes three operators' keys. `Registry` asks each gateway for its history before it connects, so a command too learns of a change from the first honest operator that it reaches. A client could also wait for five welcomes before it signs under a version that it was given, which was not built.

**Test.** None. It has not been reproduced.
