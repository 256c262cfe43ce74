# An idle agent made another device's command fail as contested (finding 1921)

**Found by** CI, where `a_broker_and_a_carrier_trade_by_name_and_a_stolen_device_is_shut_out` failed once.

**How it showed.** A `bidder` command ended with "a sheet was contested", although no other device had signed anything. The bid stood.

**Cause.** An agent reserves versions for each window, so that it can sign in an outage. It does so at a random moment soon after the close: within a second, if closes are by hand.
In that test a phone bids just then. If the agent's reservation fell between the command's own and its check under V5, the command was shown a higher range. It then assumed that cheaters might hide an older bid under that range.
Later keys had no part in it, and 8ac24a05 has the same rule. CI's message did not name the command, so this is the race that was reproduced, and the only one that a reading of the test found.

**Mend.** No older bid can lie under that range. The command's own was granted after the request had come, and so was every higher one. Whatever is signed under those is as late as the request, and may count as an amendment of it.
So such a sheet is contested only if a reading shows a higher version in one of its slots. That holds for the commands, the library, and an agent's bids and postings by hand, the phone's too.

| what lost | why |
| --- | --- |
| To sign again | It spends the quota twice, and a named request would need a second name |
| An agent waits until its party's other processes are quiet | A timer only moves the race |
| An agent does not prepare if another process has reserved | After one command it could not sign in an outage |

**Cost.** One reading of the party's sheets, when the race happens. A saved sheet used to outrank all that was signed before its signing. Now that is all that was signed before its request came.

**What stays.** An agent that signs under a range from before the request is still contested if another agent prepares within that round trip. It cannot tell that from a takeover which it has missed.

**Tests.** `idle_rivals` (client). The search `rivals_that_reserve_within_their_requests` checks the new rule in every order of three requests on two folders.
