#!/usr/bin/env bash
# Operator 3 drains a worker and stops it. Its control node then goes back to a backup from before that, and its other worker restarts, while two
# other operators' workers are down. The shard must stay with the worker that has it, or the five clear nothing.
. "$(dirname "$0")/lib.sh"
site
up || exit 2
lane || exit 2
drained=$(grep -A3 '^\[\[workers\]\]' operator-3/operator.toml | sed -n 's/^address = "\(.*\)"/\1/p')
printf '\n[[workers]]\naddress = "127.0.0.1:24990"\nfolder = "worker-1"\n' >>operator-3/operator.toml
start 3 1
is_seated() { grep -q 'the worker has started' operator-3/1.log; }
eventually 60 is_seated || exit 2
kill -STOP "${pids[3.control]}"
cp -a operator-3/control backup
kill -CONT "${pids[3.control]}"
$B drain "$drained" --admin-key 3=admin.key &>/dev/null || exit 2
has_the_shard() { $B status | grep -q '127.0.0.1:24990.*serving 1 of 1 shards'; }
eventually 60 has_the_shard || exit 2

for node in 3.0 3.1 3.control; do stop $node; done
# Whether the log shows a whole backup to be old is a matter of chance. So only the vault goes back, which nothing ever shows.
rm -r operator-3/control/*vault-* || exit 2
mv backup/*vault-* operator-3/control/ || exit 2
forget_witnesses operator-3/control
stop 5.0
stop 6.0
start 3 control
start 3 1
eventually 60 has_the_shard || bug "the shard has gone back to the worker that was drained"
exit $STATUS
