#!/usr/bin/env bash
# Fails if a file of tests is in no program. Cargo does not look for them where a crate has `tests/main.rs`.
set -euo pipefail
cd "$(dirname "$0")/.."

status=0
for main in crates/*/tests/main.rs verify/models/tests/main.rs; do
  folder=${main%/main.rs}
  for file in "$folder"/*.rs "$folder"/*/mod.rs "$folder"/*/main.rs; do
    [ -f "$file" ] && [ "$file" != "$main" ] || continue
    name=${file#"$folder"/}
    name=${name%%[./]*}
    if ! grep -qx "mod $name;" "$main" && ! grep -qx "name = \"$name\"" "$folder/../Cargo.toml"; then
      echo "$file never runs: add \`mod $name;\` to $main"
      status=1
    fi
  done
done
exit $status
