#!/usr/bin/env bash
# The administrators raise the carriers' quota, and then they and the registrar each admit another carrier.
. "$(dirname "$0")/lib.sh"
site
up
lane || exit 2
market=(--cluster cluster.toml --deployment lane)
$B admin registrar lane "$($B bidder desk init "${market[@]}")" carrier=5 --sheets 3 >/dev/null || exit 2
$B admin limit lane carrier --sheets 100 >/dev/null || exit 2
$B account late apply "${market[@]}" --role carrier --company Late &>/dev/null || exit 2
$B registrar desk accept late/application.txt >/dev/null || exit 2
$B admin admit lane "carrier-77=$($B bidder bare init "${market[@]}")" >/dev/null || exit 2
$B admin limit lane >limits.txt || exit 2
cat limits.txt
! grep '^  carrier' limits.txt | grep -qv ' 100 sheets' || bug "an account that was admitted later has the role's old quota"
exit $STATUS
