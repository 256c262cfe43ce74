#!/usr/bin/env bash
# A bid is saved, and then its withdrawal. Other folders of the party lack the withdrawal: two backups, one with the key alone, and one whose
# agent runs all along. After the close, none may list the bid as the party's last word.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
bids() { curl -fsS --unix-socket $1/agent.sock http://agent/v1/rounds/0/bids; }
has_archived() { grep -r withdrawn $1/journal-*-bids-*; }
start_agent() { $B agent $1 &>/dev/null & pids[$1]=$!; }

cp -a carrier-0 empty
$B bidder carrier-0 --round 0 bid offers 0 "$OFFER" >/dev/null || exit 2
for copy in live backup command; do cp -a carrier-0 $copy; done
start_agent live
eventually 60 bids live || exit 2
# The agent may be taking over just now, and then the first is contested.
eventually 60 $B bidder carrier-0 --round 0 withdraw offers 0 || exit 2
$B admin close lane --round 0 >/dev/null || exit 2
timeout 120 $B bidder carrier-0 --round 0 results >/dev/null || exit 2

start_agent backup
start_agent empty
for folder in live backup; do
    eventually 120 has_archived $folder || exit 2
    grep -rq '"withdrawn":true' $folder/journal-*-bids-* || bug "the agent on '$folder' has archived a withdrawn bid"
done
for folder in live backup empty; do
    eventually 60 bids $folder || exit 2
    bids $folder | grep -q '"withdrawn":true' || bug "the agent on '$folder' does not list the withdrawal"
done
$B bidder command --round 0 sheets | grep -q '"withdrawn":true' || bug "\`sheets\` does not show the withdrawal"
exit $STATUS
