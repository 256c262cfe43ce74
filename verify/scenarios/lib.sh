# What the scenarios share: seven operators as real processes, in a network namespace of their own with only loopback in it.
# A scenario runs from the project's root. It exits with 0 if its promise held, with 1 if it has shown a bug, with 2 if it could
# not set its scene, and with 77 if this machine cannot run it.
#
# B names the binary. MEMORY and DISK are those of `configure`, UNSHARE adds namespaces, and KEEP=1 keeps the site's folder.
if [ -z "$PRIVATE" ]; then
    [ "$(id -u)" = 0 ] || UNSHARE="--map-root-user $UNSHARE"
    unshare --net $UNSHARE true 2>/dev/null || { echo "it needs namespaces of its own"; exit 77; }
    PRIVATE=1 exec unshare --net $UNSHARE bash "$0" "$@"
fi
# A new namespace's loopback is down. This is SIOCSIFFLAGS, with IFF_UP and IFF_RUNNING.
python3 -c "
import socket, fcntl, struct
fcntl.ioctl(socket.socket(), 0x8914, struct.pack('16sH14x', b'lo', 0x41))" || exit 77

B=${B:-$PWD/target/debug/bulkhead}
EXAMPLES=$PWD/examples
SCENARIOS=$PWD/verify/scenarios
TERMS='{"reserve": 900000, "max_transit": 48}'
OFFER='{"linehaul": 500, "fuel": 1, "transit": 9}'
STATUS=0
declare -A pids has_folder wipes

# kill_children PID...: the number of a child that has ended may be another program's by now.
kill_children() {
    local pid
    for pid in "$@"; do
        if grep -qsx "PPid:.$$" "/proc/$pid/status"; then kill -9 "$pid"; fi
    done 2>/dev/null
}

# Ends the processes in `pids`, and unmounts what MOUNTED lists.
finish() {
    kill_children "${pids[@]}"
    wait 2>/dev/null
    [ -z "$SITE" ] || forget_witnesses "$SITE"
    cd /
    for mounted in $MOUNTED; do umount "$mounted"; done
    if [ -n "$KEEP" ]; then echo "kept $SITE"; else rm -rf "$SITE"; fi
}
trap finish EXIT

# forget_witnesses FOLDER: after this, the next start of each stopped node under that folder counts as a reboot.
forget_witnesses() {
    grep -lsF "$(realpath "$1")/" /dev/shm/bulkhead-witness-* | xargs -r rm -f
}

# bug MESSAGE: reports a broken promise. The scenario ends with `exit $STATUS`.
bug() {
    echo "BUG: $*"
    STATUS=1
}

# eventually SECONDS COMMAND...
eventually() {
    local end=$((SECONDS + $1))
    until "${@:2}" >/dev/null 2>&1; do
        if [ $SECONDS -ge $end ]; then
            echo "line ${BASH_LINENO[-2]}: not within $1 s: ${*:2}" >&2
            return 1
        fi
        sleep 0.2
    done
}

# Makes the keys and the configuration in a new folder, and moves there.
site() {
    SITE=$(mktemp -d)
    cd "$SITE" || exit 2
    export BULKHEAD_CLUSTER=$PWD/cluster.toml BULKHEAD_HEAVY_THREADS=4 BULKHEAD_LIGHT_THREADS=2
    local words=() admin
    admin=$($B keygen --out admin.key)
    for n in {0..6}; do
        words+=(--operator 127.0.0.1 --key "$($B keygen --out operator-$n/identity.key)" --admin "$admin")
    done
    $B configure . --port 24000 ${MEMORY:+--memory $MEMORY} ${DISK:+--disk $DISK} "${words[@]}" &>/dev/null
}

# folder OPERATOR NODE OPTION...: runs `bulkhead folder`. NODE is `control`, or a worker's index.
folder() {
    local index=()
    [ "$2" = control ] || index=(--index "$2")
    "$B" folder --config "operator-$1/operator.toml" "${index[@]}" "${@:3}" >/dev/null
    has_folder[$1.$2]=1
}

# wipe OPERATOR NODE: gives a node that is stopped a new folder, in place of the one that it has. That one must have taken its seat.
wipe() {
    local name=control
    [ "$2" = control ] || name=worker-$2
    rm -rf "operator-$1/$name"/*
    wipes[$1.$2]=$((${wipes[$1.$2]:-0} + 1))
    folder "$1" "$2" --replaces "${wipes[$1.$2]}"
}

# start OPERATOR NODE OPTION...: a node's first start makes its folder. WRAP goes before the command.
start() {
    [ -n "${has_folder[$1.$2]}" ] || folder "$1" "$2"
    local role=(control)
    [ "$2" = control ] || role=(worker --index "$2")
    $WRAP "$B" "${role[@]}" --config "operator-$1/operator.toml" "${@:3}" 2>>"operator-$1/$2.log" &
    pids[$1.$2]=$!
}

# stop OPERATOR.NODE
stop() {
    kill_children "${pids[$1]}"
    wait "${pids[$1]}" 2>/dev/null
    unset "pids[$1]"
}

up() {
    for n in {0..6}; do
        start $n control
        start $n 0
    done
    eventually 60 $B status
}

# all_serve [WORKERS]
all_serve() {
    [ "$($B status | grep -c 'serving \([1-9]\) of \1 shards')" = "${1:-7}" ]
}

# admit DEPLOYMENT PARTY...: each party gets a folder of its name.
admit() {
    local keys=() party
    for party in "${@:2}"; do
        keys+=("$party=$($B bidder $party init --cluster cluster.toml --deployment $1)")
    done
    $B admin admit $1 "${keys[@]}"
}

# Deploys `lane`, with one auction in each of the first rounds: 100 miles in round 0, and 2,000 in the others.
lane() {
    $B admin deploy --any-network "$EXAMPLES/lane.bh" "$@" &>/dev/null
    admit lane shipper-0 carrier-0 carrier-1 >/dev/null
    {
        echo round,auction,shipper,miles
        echo 0,0,shipper-0,100
        for round in {1..9}; do echo $round,0,shipper-0,2000; done
    } >auctions.csv
    $B admin list lane auctions.csv >/dev/null
    eventually 60 all_serve
}

# peak_mib PID
peak_mib() {
    awk '/VmHWM/{print int($2/1024)}' /proc/$1/status 2>/dev/null
}
