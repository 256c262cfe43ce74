#!/usr/bin/env bash
# Compiles a format-11 cluster's rules with the compiler of that time, for `bulkhead refound plan`.
# Usage: compile-rules.sh CHECKOUT [EXCHANGE]
#   CHECKOUT has the source of the release that the cluster ran. It is left as it is.
#   EXCHANGE is the folder to which `bulkhead refound report` has written the rules. Without it, this only builds.
# Nobody has to trust the outcome: each operator checks it against the hash in the old log.
set -euo pipefail
[ $# -ge 1 ] || { sed -n '2,5s/^# //p' "$0" >&2; exit 2; }
checkout=$(realpath "$1")
exchange=${2:+$(realpath "$2")}
work=${BUILD_FOLDER:-$(dirname "$(realpath "$0")")/../../../target/format-11}

mkdir -p "$work/crates/compiler/examples"
tar -C "$checkout" --exclude=target --exclude=node_modules -c Cargo.toml Cargo.lock rust-toolchain.toml crates verify/models |
    tar -C "$work" -x --no-same-permissions
chmod -R u+w "$work"
cat >"$work/crates/compiler/examples/export.rs" <<'RUST'
use bulkhead_primitives::codec;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for rule in std::env::args().skip(1) {
        let (source, options): (String, Vec<u8>) = codec::decode(&std::fs::read(&rule)?)?;
        let compiled = bulkhead_compiler::compile(&source, codec::decode(&options)?);
        let compiled = compiled.map_err(|_| format!("{rule} does not compile"))?;
        let file = std::path::Path::new(&rule).with_extension("compiled");
        std::fs::write(&file, codec::encode(&compiled))?;
        println!("{}", file.display());
    }
    Ok(())
}
RUST
cd "$work"
shopt -s nullglob
cargo run --quiet --locked --target-dir target --config 'profile.dev.debug=false' --config 'profile.dev.opt-level=0' \
    --config 'profile.dev.package."*".opt-level=0' -p bulkhead-compiler --example export -- ${exchange:+"$exchange"/*.rule}
