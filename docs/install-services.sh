#!/usr/bin/env bash
# Runs this host's nodes as systemd services, in the place of `bulkhead operator start`. Run it as root.
# Usage: docs/install-services.sh SERVER [--host HOST] [--replaces NUMBER]
# Run it again to apply a changed file in SERVER, or a new release. That restarts the nodes.
set -euo pipefail
fail() { echo "error: $1" >&2; exit 1; }
docs=$(dirname "$(realpath "$0")")
server=${1:?name the folder "server" that bulkhead operator init has made}
settings=/etc/bulkhead/operator
data=/var/lib/bulkhead

[ "$(id -u)" = 0 ] || fail "run this as root"
[ -d /run/systemd/system ] || fail "this host does not run systemd. Use \`bulkhead operator start\`"
program=$docs/../bulkhead
[ -x "$program" ] || program=$(command -v bulkhead) || fail "run the copy of this script that is in the package, or put bulkhead on root's PATH"
for file in operator.toml identity.key cluster.toml; do
    [ -f "$server/$file" ] || fail "there is no $server/$file. Copy the folder here after \`bulkhead operator join\`"
done
# New folders would leave those behind, with the bids in them.
[ ! -e "$server/control" ] && ! compgen -G "$server/worker-*" >/dev/null ||
    fail "nodes have run in $server. Stop them, and move their folders to $data"

id bulkhead &>/dev/null || useradd --system --user-group bulkhead
[ "$program" -ef /usr/local/bin/bulkhead ] || install "$program" /usr/local/bin/bulkhead
install -d -m 755 $settings
install -d -o bulkhead -g bulkhead -m 700 $data
install -o bulkhead -m 400 "$server/identity.key" $settings
[ ! -f "$server/s3.toml" ] || install -o bulkhead -m 400 "$server/s3.toml" $settings
install -m 644 "$server/cluster.toml" $settings
sed -E "s#^folder = \"(control|worker-[0-9]+)\"#folder = \"$data/\1\"#" "$server/operator.toml" |
    install -m 644 --backup=simple /dev/stdin $settings/operator.toml
[ ! -f "$server/first-start" ] || mv "$server/first-start" $settings
commands=$(/usr/local/bin/bulkhead operator start $settings --prepare "${@:2}")
chown -R bulkhead: $data

printf 'net.core.%s_max = 4194304\n' rmem wmem >/etc/sysctl.d/bulkhead.conf
sysctl --quiet --load /etc/sysctl.d/bulkhead.conf
install -m 644 "$docs"/systemd/*.service /etc/systemd/system/
mapfile -t units < <(sed -E 's/^bulkhead control .*/bulkhead-control/; s/^bulkhead worker --index ([0-9]+) .*/bulkhead-worker@\1/' <<<"$commands")
systemctl daemon-reload
systemctl enable "${units[@]}"
systemctl restart "${units[@]}"
echo "Started ${units[*]}. \`journalctl -u 'bulkhead-*'\` shows their logs."
