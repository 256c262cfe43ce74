#!/usr/bin/env bash
# The documents promise that anyone can fetch the public record and audit it. A party has only its folder and the cluster's file.
# Open: a party cannot audit a running deployment
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2
$B bidder carrier-0 --round 0 bid offers 0 "$OFFER" >/dev/null || exit 2
$B admin close lane --round 0 >/dev/null || exit 2
timeout 120 $B bidder carrier-0 --round 0 results >/dev/null || exit 2
rm admin.key
timeout 120 $B bidder carrier-0 audit || bug "a party cannot audit a running deployment"
exit $STATUS
