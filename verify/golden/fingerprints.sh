#!/bin/bash
# Shows that a change to the code has changed nothing that the nodes do. `make fingerprints` builds what the first two need.
#
#   fingerprints.sh --check [JOBS]        compares 200 simulated runs with fingerprints.txt
#   fingerprints.sh --pin [JOBS]          writes that file anew, after a change that is meant to alter behaviour
#   fingerprints.sh --fixed-hash [JOBS]   prints them for a build in which the circuits' hash is a constant
#
# A run's fingerprint covers every step of every task, and every byte that is sent. It depends on neither the processor nor the
# build's profile. The circuits' hash is in those bytes, and any edit to their code changes it. The product has no switch to fix it.
set -euo pipefail
export LC_ALL=C
cd "$(dirname "$0")/../.."
pinned=verify/golden/fingerprints.txt
seeds=7100000..7100200
jobs=${2:-$(nproc)}

fingerprints() {
    "$1" simulate --seeds $seeds --jobs "$jobs" --fingerprints | grep '^fingerprint' | sort
}

case ${1:---check} in
--check)
    found=$(fingerprints target/debug/bulkhead-lab)
    diff $pinned - <<<"$found" || { echo "The nodes behave otherwise. If that is meant, run: make fingerprints PIN=1"; exit 1; }
    echo "all $(wc -l <$pinned) fingerprints are as they were pinned"
    ;;
--pin)
    found=$(fingerprints target/debug/bulkhead-lab)
    echo "$found" >$pinned
    ;;
--fixed-hash)
    copy=target/fingerprints
    rm -rf $copy/tree
    mkdir -p $copy/tree
    # The files get the present time, or Cargo would take what it built from another commit for up to date.
    git ls-files -z --cached --others --exclude-standard | tar --null --ignore-failed-read -cf - -T - | tar --touch -xf - -C $copy/tree
    source=$copy/tree/crates/deployment/src/release.rs
    sed -i 's/Digest::of("circuits", .*/let _ = (tokens, transcripts(version)); Digest([7; 32])/' $source
    grep -qF 'Digest([7; 32])' $source
    cargo build --quiet --release --locked --manifest-path $copy/tree/Cargo.toml --target-dir $copy --workspace --bin bulkhead-lab
    fingerprints $copy/release/bulkhead-lab
    ;;
*)
    echo "usage: $0 --check|--pin|--fixed-hash [JOBS]" >&2
    exit 2
    ;;
esac
