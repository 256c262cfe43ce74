#!/usr/bin/env bash
# One administrator asks to close round 10 for round 0, and gives up. Beside two operators that are down, round 1 must take bids.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
alone() { $B "$1" --admin-key 3=admin.key "${@:2}"; }

alone admin --patience 5 close lane --round 10
alone admin close lane --round 0 || exit 2
says_closed() { alone status | grep 'administrator has closed it'; }
eventually 60 says_closed || bug "status does not say that this operator has closed the round"
$B admin close lane || exit 2

for n in 0 1; do stop $n.control; stop $n.0; done
$B bidder carrier-0 --round 1 --patience 60 bid offers 0 "$OFFER" || bug "a request for round 10 has taken an operator out of round 1"
exit $STATUS
