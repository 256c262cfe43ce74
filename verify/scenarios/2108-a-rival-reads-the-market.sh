#!/usr/bin/env bash
# A carrier that has not bid looks for who else has.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2
$B bidder carrier-0 --round 0 bid offers 0 "$OFFER" >/dev/null || exit 2
$B admin close lane --round 0 >/dev/null || exit 2
timeout 120 $B bidder carrier-0 --round 0 results >/dev/null || exit 2
rm admin.key
said=$(timeout 120 $B bidder carrier-1 audit --out fetched 2>&1) && bug "a rival has read another carrier's sheet"
[ ! -e fetched ] || bug "a rival has a record"
grep -q "only auditors" <<<"$said" || bug "a rival is not told why it cannot audit: $said"
exit $STATUS
