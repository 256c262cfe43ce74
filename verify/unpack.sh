#!/usr/bin/env bash
# Checks and unpacks a package as docs/install.md says, away from the checkout, and sees that it has what an operator needs.
# Usage: verify/unpack.sh PACKAGE.tar.gz
set -euo pipefail
checks=$(dirname "$(realpath "$0")")
away=$(mktemp -d)
trap 'rm -rf "$away"' EXIT
cp "$1" "$1.sha256" "$away"
cd "$away"

sha256sum --check ./*.sha256
tar -xzf ./*.tar.gz
cd bulkhead-*/
"$checks/docs.py" .
./bulkhead explain examples/lane.bh >/dev/null
./bulkhead-lab --help >/dev/null
ls docs/monitoring/{prometheus.yml,alerts.yml,dashboard.json}
for unit in docs/systemd/bulkhead-{control,worker@}.service; do
    # The unit's command gets as far as looking for the operator's file.
    read -ra words < <(sed -n 's|^ExecStart=/usr/local/bin/||p' "$unit" | sed 's|%i|0|; s|/etc/|absent/|')
    { "./${words[@]}" 2>&1 || true; } | grep "cannot read absent/"
done
"$checks/services.sh" .
