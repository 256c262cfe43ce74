#!/usr/bin/env bash
# After a power cut only five operators come back. `status` and a metric give the command, and with it the saved bid wins.
. "$(dirname "$0")/lib.sh"
site
for n in {0..6}; do
    sed -i "s/^folder = \"control\"/&\nmonitor = \"127.0.0.1:2500$n\"/" operator-$n/operator.toml
done
up || exit 2
lane || exit 2
$B bidder shipper-0 --round 0 bid terms 0 "$TERMS" >/dev/null || exit 2
$B bidder carrier-0 --round 0 bid offers 0 "$OFFER" >/dev/null || exit 2

kill -STOP "${pids[@]}"
for node in "${!pids[@]}"; do stop $node; done
forget_witnesses "$SITE"
for n in {0..4}; do
    start $n control
    start $n 0
done

# codes: of each command that `status` says to type.
codes() {
    $B status 2>&1 | grep -o 'bulkhead vouch [0-9]*' | cut -d ' ' -f 3
}
metric_gives_a_command() {
    python3 -c "import urllib.request as r; print(r.build_opener(r.ProxyHandler({})).open('http://127.0.0.1:25000/metrics').read().decode())" |
        grep '^bulkhead_awaits_administrator' | grep -Ff <(codes)
}
vouch_and_serve() {
    for code in $(codes); do $B vouch $code; done
    all_serve 5
}
eventually 60 metric_gives_a_command || bug "\`status\` and the metric do not give one command"
eventually 120 vouch_and_serve || bug "the commands that \`status\` gives do not bring the operators back"
timeout 120 $B admin close lane --round 0 >/dev/null
timeout 120 $B bidder carrier-0 --round 0 results | grep -q '"winner":"carrier-0"' || bug "the saved bid has not won"
exit $STATUS
