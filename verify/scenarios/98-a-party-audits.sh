#!/usr/bin/env bash
# A key that the administrators have named can fetch the record and audit it, with nothing but the cluster's file.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2
$B bidder carrier-0 --round 0 bid offers 0 "$OFFER" >/dev/null || exit 2
$B admin close lane --round 0 >/dev/null || exit 2
timeout 120 $B bidder carrier-0 --round 0 results >/dev/null || exit 2
$B admin auditor "$($B bidder carrier-0 init --cluster cluster.toml --deployment lane)" >/dev/null || exit 2
outsider=$($B keygen --out auditor.key) && $B admin auditor "$outsider" >/dev/null || exit 2
audit() { timeout 120 $B audit --live auditor.key --cluster cluster.toml --deployment lane; }
audit >/dev/null || bug "an outside auditor cannot audit a running deployment"
$B admin auditor | grep -qx "$outsider" || bug "an auditor is not listed"
$B admin auditor "$outsider" --dismiss >/dev/null || exit 2
! audit &>/dev/null || bug "an auditor that is dismissed still audits"
! $B admin auditor "$outsider" &>/dev/null || bug "an auditor that is dismissed seems to be named again"
rm admin.key
timeout 120 $B bidder carrier-0 audit || bug "a party cannot audit a running deployment"
timeout 120 $B bidder carrier-0 audit --out fetched | grep -q '"bids":2,' || bug "the party's record lacks a bid"
$B audit fetched --cluster cluster.toml || bug "the record that the party wrote is not sound"
exit $STATUS
