#!/usr/bin/env bash
# Quotas are admitted for `memory_mib`. So a worker must get no folder on a machine that has less, nor two workers each most of one machine.
. "$(dirname "$0")/lib.sh"
SITE=$(mktemp -d)
cd "$SITE" || exit 2
admin=$($B keygen --out admin.key)
for n in {0..6}; do
    words+=(--operator 192.0.2.1$n --key "$($B keygen --out operator-$n/identity.key)" --admin "$admin")
done
$B configure . --port 24000 --workers-per-host 2 "${words[@]}" &>/dev/null || exit 2
state() { sed -i "s/^memory_mib = .*/memory_mib = $1/; s/^disk_mib = .*/disk_mib = 1/" operator-0/operator.toml; }
gets_folder() { $B folder --config operator-0/operator.toml --index "$1" >/dev/null 2>refusal.txt; }

state 1073741824
gets_folder 0 && bug "a worker got a folder for 1 PiB of memory"
real_mib=$(sed -n 's/.* has \([0-9]*\) MiB of memory .*`memory_mib` is 1073741824.*/\1/p' refusal.txt)
[ -n "$real_mib" ] || { bug "the refusal does not help: $(cat refusal.txt)"; exit $STATUS; }
state $((real_mib * 3 / 4))
gets_folder 0 || bug "a machine that has the memory got no folder: $(cat refusal.txt)"
gets_folder 1 && bug "two workers were each promised most of one machine"
exit $STATUS
