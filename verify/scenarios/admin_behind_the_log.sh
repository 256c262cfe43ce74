#!/usr/bin/env bash
# An administrator whose own control node has missed the latest changes is not told that an earlier one is in force.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
alone() { $B admin --admin-key 5=admin.key "$@"; }
alone schedule lane || exit 2

# A paused node finds in its sockets what it has missed, so its peers first end their links by restarting.
kill -STOP "${pids[5.control]}"
PEERS="0 1 2 3 4 6"
for n in $PEERS; do stop $n.control; done
for n in $PEERS; do start $n control; done
$B admin schedule lane --period 600 --first-close $(($(date +%s) + 86400)) || exit 2
$B admin revoke lane carrier-1 || exit 2
others=()
for n in $PEERS; do others+=("${pids[$n.control]}"); done
kill -STOP "${others[@]}"
kill -CONT "${pids[5.control]}"

alone --patience 8 schedule lane && bug "it said that the clock stands, and the clock runs"

kill -CONT "${others[@]}"
alone limit lane >quotas || bug "it does not answer once its peers are back"
grep -q carrier-0 quotas || bug "it shows the quotas from before the revocation"
exit $STATUS
