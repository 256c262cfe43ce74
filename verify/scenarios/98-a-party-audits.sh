#!/usr/bin/env bash
# The documents promise that anyone can fetch the public record and audit it. A party has only its folder and the cluster's file.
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
timeout 120 $B bidder carrier-0 audit --out fetched | grep -q '"bids":2,' || bug "the party's record lacks a bid"
$B audit fetched --cluster cluster.toml || bug "the record that the party wrote is not sound"
exit $STATUS
