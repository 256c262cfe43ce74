#!/usr/bin/env bash
# Packs a release archive, and writes its checksum beside it. `make package` calls it.
# Usage: .ci/package.sh BINARIES OUT     Both are folders, from the top of the checkout. OUT is emptied first.
set -euo pipefail
cd "$(dirname "$0")/.."
name=bulkhead-$("$1/bulkhead" --version | head -n 1 | cut -d ' ' -f 2)-$(rustc --print host-tuple)
rm -rf "$2"
mkdir -p "$2/$name"
cp -R "$1"/bulkhead{,-lab} README.md CHANGELOG.md SECURITY.md LICENSE docs examples "$2/$name"
.ci/unlink.py "$2/$name"
cd "$2"
# Unpacked by root, the files must not belong to whoever has the builder's user id.
tar --sort=name --owner=0 --group=0 -czf "$name.tar.gz" "$name"
rm -r "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
