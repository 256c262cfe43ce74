#!/usr/bin/env bash
# `admin` succeeds only if the ledger shows the change, also when the same change was made before, and also for an administrator
# who comes late.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2

# all_show TEXT: whether the status of each operator has it.
all_show() {
    for n in {0..6}; do $B status --admin-key $n=admin.key | grep -q "$1" || return 1; done
}

# apart ARGUMENT...: five administrators give the command at once, and a sixth when they are done.
apart() {
    local others=() other
    for n in {0..4}; do
        $B admin --admin-key $n=admin.key "$@" &
        others+=($!)
    done
    for other in "${others[@]}"; do wait $other || return 1; done
    $B admin --admin-key 5=admin.key "$@"
}

close=$(($(date +%s) + 86400))
for admin in "$B admin" apart; do
    for _ in 1 2; do
        $admin schedule lane --period 600 --first-close $close || bug "the clock cannot be started"
        eventually 30 all_show 'closes in' || bug "it said 'rescheduled', and the clock stands"
        $admin schedule lane || bug "the clock cannot be stopped"
        eventually 30 all_show 'until `admin close`' || bug "it said 'rescheduled', and the clock runs"
    done
done
for bids in 5 6 5; do
    apart limit lane carrier-0 --bids $bids >/dev/null || bug "a quota cannot be set to what it was before"
done

admit lane carrier-5 || exit 2
admit lane carrier-5 || bug "an administrator who comes late cannot admit"
$B admin revoke lane carrier-5 || exit 2
admit lane carrier-5 && bug "it said 'admitted 1', and the party is still revoked"

$B admin deploy --any-network "$EXAMPLES/lane.bh" || bug "an administrator who comes late cannot deploy"
$B admin retire lane || exit 2
$B admin deploy --any-network "$EXAMPLES/lane.bh" && bug "it said 'deployed', and the rule is still retired"
exit $STATUS
