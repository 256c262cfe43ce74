#!/bin/bash
# Shows that a change to the code has changed nothing that the nodes do.
#
#   fingerprints.sh         compares 200 simulated runs with fingerprints.txt
#   fingerprints.sh --pin   writes that file anew, after a change that is meant to alter behaviour
#
# A run's fingerprint covers every step of every task, and every byte that is sent. The circuits' hash is in those bytes,
# and any edit to their code changes it. So this builds a copy of the tree in which that hash is a constant. The product has no such switch.
set -euo pipefail
cd "$(dirname "$0")/../.."
pinned=verify/golden/fingerprints.txt
seeds=7100000..7100200
copy=target/fingerprints

rm -rf $copy/tree
mkdir -p $copy/tree
# The files get the present time, or Cargo would take what it built from another commit for up to date.
git ls-files -z --cached --others --exclude-standard | tar --null --ignore-failed-read -cf - -T - | tar --touch -xf - -C $copy/tree
source=$copy/tree/crates/deployment/src/release.rs
sed -i 's/Digest::of("circuits", .*/let _ = (tokens, transcripts(version)); Digest([7; 32])/' $source
grep -qF 'Digest([7; 32])' $source

cargo build --quiet --release --locked --manifest-path $copy/tree/Cargo.toml --target-dir $copy --workspace --bin bulkhead-lab
$copy/release/bulkhead-lab simulate --seeds $seeds --fingerprints | grep '^fingerprint' | sort >$copy/fingerprints.txt
if [ "${1:-}" = --pin ]; then
    cp $copy/fingerprints.txt $pinned
else
    diff $pinned $copy/fingerprints.txt
    echo "all $(wc -l <$pinned) fingerprints are as they were pinned"
fi
