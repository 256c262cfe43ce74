#!/bin/bash
# Plays nation.py's market on operators of several machines each, with the parties on machines of their own.
# It connects to no machine: run each step where it says. Each needs this folder tree, with target/nation in it.
#
#   nation.sh workload [ARG...]           once, with nation.py's arguments
#   nation.sh prepare HOSTS0 ... HOSTS6   once, before the tree is copied. Each is one operator's hosts, joined by commas
#   nation.sh start HOST                  on each of those hosts, on an empty disk
#   nation.sh play I/N NAME [ARG...]      on each of N other machines, with `bulkhead load`'s arguments
#   nation.sh cost                        on any machine: what its processes have cost so far
#   nation.sh stop                        on any machine
#   nation.sh merge REPORT...             anywhere: checks every result, and prints the figures
#
# A round lasts WINDOW_S (120). Its last 30 s keep their pace, and the 570 s before them are pressed into what is left
# after the first 10 s. Those have no bids, since a posted load is listed only once the round before is agreed.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
site=${SITE:-$root/target/nation}
disks=${DISKS:-$site/disks}
logs=${LOGS:-$site/logs}
# Thousands of parties would never share one disk, so theirs are in memory.
scratch=${SCRATCH:-/dev/shm/nation}
window_s=${WINDOW_S:-120}
bulkhead=$site/program/bulkhead
# Root may give a socket any buffer and any congestion control, which an operator's process may not.
unprivileged=(env)
if [ $EUID = 0 ]; then unprivileged=(setpriv --bounding-set=-all --inh-caps=-all --no-new-privs); fi

workload() {
    local folder=$scratch/workload
    rm -rf "$folder"
    python3 -B "$root/verify/oracle/nation.py" "$folder" --seed $RANDOM "$@"
    for table in "$folder"/{offers,terms}.csv; do
        awk -F, -v OFS=, -v rush=$(((window_s - 30) * 1000)) '
            NR > 1 { $6 = $6 < 570000 ? 10000 + int($6 * (rush - 10000) / 570000) : $6 - 570000 + rush }
            { print }' "$table" >"$table.new"
        mv "$table.new" "$table"
    done
    sed -i "s/\"window_ms\": 600000/\"window_ms\": ${window_s}000/" "$folder/workload.json"
    mkdir -p "$site"
    tar -C "$scratch" -c workload | zstd -T0 -qf -o "$site/workload.tar.zst"
}

unpack() {
    mkdir -p "$scratch"
    [ -d "$scratch/workload" ] || tar -C "$scratch" -xf "$site/workload.tar.zst"
}

prepare() {
    local operators=()
    for hosts in "$@"; do operators+=(--operator "$hosts"); done
    rm -rf "$site/files"
    mkdir -p "$site/program"
    cp -u "${BINARIES:-$root/target/release}/bulkhead" "$root/examples/lane.bh" "$site/program"
    "$bulkhead" configure "$site/files" --workers-per-host "${WORKERS_PER_HOST:-1}" "${operators[@]}" >"$site/commands"
    mv "$site/commands" "$site/files"
}

start() {
    stop
    rm -rf "$disks/files"
    mkdir -p "$disks" "$logs"
    cp -r "$site/files" "$disks"
    chmod 600 "$disks"/files/*/identity.key
    local line=0
    awk -F'\t' -v host="$1" '$1 == host { print $2 }' "$site/files/commands" |
        sed -E "s|^bulkhead ||; s|--config .*/files/|--config $disks/files/|" |
        while read -ra words; do
            if [ "${words[0]}" = folder ]; then
                "$bulkhead" "${words[@]}" >/dev/null
                continue
            fi
            line=$((line + 1))
            BULKHEAD_LOG=info,bulkhead_worker::shard=debug \
                "${unprivileged[@]}" "$bulkhead" "${words[@]}" >"$logs/${words[0]}-$line.log" 2>&1 </dev/null &
            echo $! >>"$disks/processes"
        done
}

play() {
    local slice=$1 name=$2
    shift 2
    unpack
    mkdir -p "$logs"
    chmod 600 "$site/files/admin.key"
    local report=$scratch/$name-${slice%/*}.json
    "${unprivileged[@]}" "$bulkhead" load "$site/program/lane.bh" --cluster "$site/files/cluster.toml" --name "$name" \
        --slice "$slice" --workload "$scratch/workload" --out "$report" --window "$window_s" \
        --for-rtt-ms "${RTT_MS:-60}" --for-mbit "${MBIT:-1000}" --choose-versions --follow miles "$@"
    mv "$report" "$logs"
}

# A number may have gone to another program since.
running() {
    [ -e "$disks/processes" ] || return 0
    while read -r process; do
        if grep -qF "$disks/files/" "/proc/$process/cmdline" 2>/dev/null; then echo "$process"; fi
    done <"$disks/processes"
}

cost() {
    for process in $(running); do
        awk -v tick="$(getconf CLK_TCK)" '{ printf "cpu_s=%.1f ", ($14 + $15) / tick }' "/proc/$process/stat"
        awk '/VmHWM/ { printf "rss_mb=%d\n", $2 / 1000 }' "/proc/$process/status"
    done
}

stop() {
    running | xargs -r kill -KILL
    # The next start needs their ports.
    while [ -n "$(running)" ]; do sleep 0.1; done
    sleep 1
    rm -f "$disks/processes"
}

merge() {
    unpack
    "$bulkhead" merge "$@"
}

case ${1:-} in
    workload | prepare | start | play | cost | stop | merge) "$@" ;;
    *) sed -n '2,14s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
