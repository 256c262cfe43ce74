#!/usr/bin/env bash
# Installs Bulkhead in each way that docs/install.md gives, and runs the demo with it, away from the checkout.
# Usage: verify/installs.sh PACKAGE.tar.gz
set -euo pipefail
repo=$(cd "$(dirname "$0")/.." && pwd)
package=$(realpath "$1")
away=$(mktemp -d)
trap 'rm -rf "$away"' EXIT
cd "$away"

tar -xzf "$package"
bulkhead-*/bulkhead demo

# Newcomers leave out --locked, and this is the way that can break without any change of ours.
cargo install --quiet --git "file://$repo" --rev "$(git -C "$repo" rev-parse HEAD)" bulkhead --root from-git
from-git/bin/bulkhead demo
