#!/bin/bash
# Plays some rounds on seven operators' machines, with the bidders on an eighth. See README.md.
# It connects to no machine: run each step where it says. Each needs this folder tree, with target/site in it.
#
#   machines.sh prepare HOST0 ... HOST6       once, before the tree is copied: keys, files and programs
#   machines.sh workload NAME RULE [ARG...]   likewise: four rounds, unless generate.py's arguments say otherwise
#   machines.sh start N FAULT [cold]          on operator N's machine, on an empty disk
#   machines.sh play NAME [ARG...]            on the eighth, with `bulkhead run`'s arguments; prints each round's figures
#   machines.sh stop N                        on operator N's machine; prints what the operator cost
#
# FAULT is the same on all seven: healthy, dead, slow, lying, flooding or stalled. The script knows whose part it is.
# Play `stalled` for one round only (--rounds 1): each close stalls another leader for good, and a second is one fault too many.
# BINARIES and EXAMPLES name another commit's folders. MBIT is what an operator can send (1000). Every bid that was due
# MARGIN_MS before the close must be saved (250; give 1000 with loss, or under 1 Gbit/s).
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
site=${SITE:-$root/target/site}
disks=${DISKS:-$site/disks}
out=${OUT:-$site/out}
# Root may give a socket any buffer and any congestion control, which an operator's process may not.
unprivileged=(env)
if [ $EUID = 0 ]; then unprivileged=(setpriv --bounding-set=-all --inh-caps=-all --no-new-privs); fi

prepare() {
    local operators=()
    for host in "$@"; do operators+=(--operator "$host"); done
    mkdir -p "$site"
    rm -rf "$site/warm" "$site/cold"
    cp "${BINARIES:-$root/target/release}"/{bulkhead,bulkhead-lab} "$site"
    cp "${EXAMPLES:-$root/examples}"/*.bh "$site"
    "$site/bulkhead" configure "$site/warm" --port "${PORT:-7000}" "${operators[@]}" >/dev/null
    cp -r "$site/warm" "$site/cold"
    sed -i 's/^cold = false/cold = true/' "$site"/cold/operator-*/operator.toml
    grep -q '^cold = true' "$site/cold/operator-0/operator.toml"
}

workload() {
    local folder=$site/workloads/$1 rule=$2
    shift 2
    python3 -B "$root/verify/oracle/generate.py" "$folder" --rule "$rule" --seed $RANDOM --margin-ms 100 --rounds 4 "$@"
    python3 -B "$root/verify/oracle/realtime.py" "$folder"
}

start() {
    local number=$1 fault=$2 files=${3:-warm}
    local home=$disks/$number program=$site/bulkhead misconduct=() is_doomed=false
    case $fault:$number in
        dead:[23] | stalled:3) is_doomed=true ;;
        slow:[01]) misconduct=(--fault slow) ;;
        lying:[04]) misconduct=(--fault lie) ;;
        flooding:[04]) misconduct=(--fault overload) ;;
        stalled:*) misconduct=(--fault stall) ;;
        healthy:* | dead:* | slow:* | lying:* | flooding:*) ;;
        *) echo "there is no fault $fault" >&2 && exit 2 ;;
    esac
    if [ ${#misconduct[@]} != 0 ]; then program=$site/bulkhead-lab; fi

    stop "$number" >/dev/null
    rm -rf "$home"
    mkdir -p "$home" "$out"
    cp -r "$site/$files/cluster.toml" "$site/$files/operator-$number" "$home"
    chmod 600 "$home/operator-$number/identity.key"
    local config=$home/operator-$number/operator.toml
    # In an older release a node makes its own folder.
    if "$site/bulkhead" folder --help &>/dev/null; then
        "$site/bulkhead" folder --config "$config" >/dev/null
        "$site/bulkhead" folder --config "$config" --index 0 >/dev/null
    fi
    for part in control worker; do
        BULKHEAD_LOG=info,bulkhead_worker::shard=debug \
            "${unprivileged[@]}" "$program" $part --config "$config" "${misconduct[@]}" >"$out/$part-$number.log" 2>&1 </dev/null &
        echo $! >>"$home/processes"
    done
    if $is_doomed; then die_once_deployed "$number" >/dev/null 2>&1 </dev/null & fi
}

# The ceremony needs every operator, so one that is to be dead stays until it has been given a shard.
die_once_deployed() {
    local processes
    processes=$(cat "$disks/$1/processes")
    until grep -q 'bulkhead_worker::shard' "$out/worker-$1.log"; do
        kill -0 $processes || return
        sleep 0.2
    done
    kill -KILL $processes
    rm "$disks/$1/processes"
}

play() {
    local folder=$site/workloads/$1 rule
    shift
    rule=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["program"])' <"$folder/workload.json")
    chmod 600 "$site/warm/admin.key"
    local network=(--for-mbit "${MBIT:-1000}")
    # An older release does not measure the round trip, and would compile for a local network.
    if [[ $("$site/bulkhead" run --help) != *--any-network* ]]; then network+=(--for-rtt-ms "${RTT_MS:-60}"); fi
    "${unprivileged[@]}" "$site/bulkhead" run "$site/$rule.bh" "$folder" --out "$disks/run" \
        --cluster "$site/warm/cluster.toml" --window 60 "${network[@]}" "$@"
    mkdir -p "$out"
    cp "$disks/run/report.json" "$out"
    python3 -B "$root/benchmarks/measure.py" "$folder" "$disks/run" "${MARGIN_MS:-250}"
}

stop() {
    local list=$disks/$1/processes
    [ -e "$list" ] || return 0
    for process in $(cat "$list"); do
        # A number may have gone to another program since.
        grep -qF "$disks/$1/" "/proc/$process/cmdline" 2>/dev/null || continue
        awk -v tick="$(getconf CLK_TCK)" '{ printf "cpu_s=%.1f ", ($14 + $15) / tick }' "/proc/$process/stat"
        awk '/VmHWM/ { printf "rss_mb=%d\n", $2 / 1000 }' "/proc/$process/status"
        kill -KILL "$process"
        # The next start needs its port, which a large process takes a moment to give up.
        while grep -qF "$disks/$1/" "/proc/$process/cmdline" 2>/dev/null; do sleep 0.1; done
        sleep 0.5
    done
    rm "$list"
    grep -h 'cheated: stalled' "$out/control-$1.log" 2>/dev/null || true
}

case ${1:-} in
    prepare | workload | start | play | stop) "$@" ;;
    *) sed -n '2,14s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
