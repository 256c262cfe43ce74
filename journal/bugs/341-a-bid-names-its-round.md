# A bid names its round

**How it showed.** From a folder that had never listed auctions, `bulkhead bidder bid` was given in round 0 and waited for the network. The administrators
closed the round by hand. The bid was then saved in round 1, and won a load of 2,000 miles at a price meant for 100.

**Cause.** The command worked out from the schedule which round had been open when it was given. A close by hand, or an early one, is in no schedule.

**Mend.** The guess is gone. A bid goes to the round that `--round` names, or to the one that `auctions` last showed, and otherwise nothing is sent.
The note of that listing now names the cluster's genesis, since a folder may move to a new cluster with a deployment of the same name. It is removed
before a listing is printed and written afterwards, so a listing that is cut short or empty leaves none.

The agent and the library have no such guess: the round is in the path of each request, and is an argument of `Client::submit`.

**Test.** `a_bid_that_names_no_round_and_follows_no_listing_is_refused`, in `crates/cli/tests/cluster/seen.rs`.

**Cost.** Scripts that bid must name their round.
