#!/usr/bin/env bash
# Runs a package's docs/install-services.sh for one of four operators, in namespaces of its own. It needs root.
# Usage: verify/services.sh UNPACKED_PACKAGE
# A stand-in for systemctl runs each unit's command as its user, so this does not try the units' other settings.
set -euo pipefail
package=$(realpath "$1")
if [ -z "${SCRATCH_OF_SERVICES:-}" ]; then
    unshare --mount --net --pid --fork true 2>/dev/null || { echo "The services are not tried, since that needs namespaces."; exit 0; }
    scratch=$(mktemp -d)
    trap 'rmdir "$scratch"' EXIT
    SCRATCH_OF_SERVICES=$scratch unshare --mount --net --pid --fork --kill-child --mount-proc "$0" "$package"
    exit
fi

# Nothing that is written or started from here on outlasts this script.
mount -t tmpfs scratch "$SCRATCH_OF_SERVICES"
cd "$SCRATCH_OF_SERVICES"
for folder in /etc /usr/local /var/lib; do
    mkdir -p "upper$folder" "work$folder"
    mount -t overlay overlay -o "lowerdir=$folder,upperdir=$PWD/upper$folder,workdir=$PWD/work$folder" $folder
done
for folder in /run /var/log /dev/shm; do mount -t tmpfs scratch $folder; done
mkdir -p /run/systemd/system /etc/systemd/system /etc/sysctl.d stand-ins
ip link set lo up
ln -s /bin/true stand-ins/sysctl
cat >stand-ins/systemctl <<'END'
#!/usr/bin/env bash
[ "$1" = restart ] || [ "$1" = stop ] || exit 0
for unit in "${@:2}"; do
    if [ -f "/run/$unit.pid" ]; then
        kill "$(<"/run/$unit.pid")"
        flock "/run/$unit.pid" rm "/run/$unit.pid"
    fi
    [ "$1" = restart ] || continue
    read -ra words < <(sed -n "s/%i/${unit#*@}/; s/^ExecStart=//p" "/etc/systemd/system/${unit/@*/@}.service")
    {
        flock 9
        setpriv --reuid bulkhead --regid bulkhead --clear-groups "${words[@]}" &>>"/run/$unit.log" &
        echo $! >&9
    } 9>"/run/$unit.pid"
done
END
chmod +x stand-ins/systemctl
PATH=$PWD/stand-ins:$package:$PATH

# await_folders N: operator 0 is ready, with both its nodes on their folders of that number.
await_folders() {
    local deadline=$((SECONDS + 120))
    until bulkhead status --cluster op-0/cluster.toml &>status.txt && grep "control #$1, 127.0.0.1:7001 #$1" status.txt; do
        [ $SECONDS -lt $deadline ] || { tail status.txt /run/*.log; exit 1; }
        sleep 0.3
    done
}

for n in {0..3}; do bulkhead operator init op-$n --host 127.0.0.1 --port 70${n}0 >/dev/null; done
for n in {0..3}; do bulkhead operator join op-$n op-*/*.card --operators 4 >/dev/null; done
for n in {1..3}; do bulkhead operator start op-$n/server 2>/dev/null & done
cp -r op-0/server .
for _ in first repeated; do
    "$package/docs/install-services.sh" server
    await_folders 1
done
systemctl stop bulkhead-control bulkhead-worker@0
rm -r /var/lib/bulkhead/*
"$package/docs/install-services.sh" server --replaces 1
await_folders 2
