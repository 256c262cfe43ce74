# A retired key and two cheaters can mislead a bidder that has missed the change (finding 1428, open)

**How it showed.** The documents admitted it. Such a bidder may bid under old seeds. The commands for accounts and administrators keep no history of keys at all.

**Why it is not mended.** To a bidder that has missed the change, those are three of its seven operators, which is beyond the model. The commands' half could be mended, by keeping the history in their folders as a client does. That was not built.

**Test.** None. It has not been reproduced.
