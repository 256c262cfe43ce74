# Setting an operator up in five commands

## The problem

From an unpacked package to a running operator took 21 commands: three `keygen`, one `configure` with 28 options and 21 pasted keys, a copy, 12 lines
to install the services and make the folders, and the variables and `status`. One operator wrote everybody's files, and each had to check 21 keys by eye.
TigerBeetle takes three commands, but its replicas trust each other.

## What must stay

- Each operator makes its own keys. The administrator's key and the root key never reach a server.
- Each operator knows that the cluster's file has the right keys.
- No node makes its folder, since an empty one may be a disk that failed to mount.

## The options

| option | commands | verdict |
| --- | --- | --- |
| `configure` makes every key | 3 | It is what trials use. Whoever runs it can read every bid |
| The nodes find each other, and trust the first key that they hear | 2 | Whoever is on the path at that moment gets a seat. Comparing afterwards would do, but the seeds are made by then, and it needs a new handshake |
| One command on the server makes the keys and starts | 3 | The root key and the administrator's key lie on the server |
| Signed cards, a folder for the server, and one fingerprint | 5 | Chosen |

The five are `operator init`, `operator join`, a copy, `operator start` and `status`. Nothing that nodes send, sign or store has changed.

- **A card** has an operator's public keys and addresses, under its own signature. So a card that is changed on its way is refused, and nobody can hand an operator
  its own card back with another root key. The signature does not say whose key it is.
- **The fingerprint** does. Each operator builds the cluster's file itself, from cards sorted by address, and its own card is always in it. If all seven have one fingerprint,
  every key has been confirmed by its owner. Whoever swaps cards picks both files, so a collision is enough: hence 192 bits.
- **Seven cards are demanded** unless `--operators 4` is given. Going by their number would found a cluster of four when three mails are late.
- **`first-start`** is a file that lets `start` make the folders once. A note written after the first start would do the same for new operators, but an older configuration has no
  such note, and would get new folders on a disk that had not mounted. A flag would end up in service files.
- **`admin.key` beside `server`** speaks for that operator alone. Before, a key without a number stood for all seven, and separate administrators had to set a variable.

`configure`, `keygen`, `folder`, `control` and `worker` stay, since trials, benchmarks and other supervisors use them.

## Services

One unit that runs `operator start` was the shorter design. But the control node would lose its own CPU weight, and the procedures that restart one node would need another way.
So `docs/install-services.sh` installs the two units, and asks `operator start --prepare` which nodes the host has. `verify/services.sh` runs it in namespaces with a stand-in for
`systemctl`. It has not run under systemd.

## What went wrong

- `start --replaces` first made folders only where there were none. A test started a new machine without the option, as a hurried operator would. Its control folder was retired, as it
  should be, but repeating the command with the option then did nothing. It now also takes a folder that was retired by the number named, or a lower one.
  So an old machine that has the option in a script still cannot take its place back.
- A first mend also took folders that had never joined the cluster, to save the worker a second try. But a worker's number can be lower than its control node's, and it would then wait for a folder that never was.
  Without that, a newcomer had to give the command twice. So `start` now makes the same choice again whenever a node ends as replaced.
- That test also expected the error to name the latest number. A new node reads the log from its start, and names the first number that retires it. So the advice can take two tries.
- The parser's error for a wrong card quotes the file's first line. With `join ours ours/*` that is the root key. The error now gives only the line's number.

## The lab's commands

`load`, `merge` and the slices moved to `bulkhead-lab`: 1,000 lines. The players did not. `bulkhead run` needs them once a workload has more parties than one process has open files,
and `cargo install` brings no `bulkhead-lab`. So the hidden `player` stays in both programs.

## The manual

The runbook and the deployment page went from 11,300 words to under 6,000. Most of the cut was tables that repeated what a message already says, and accounts of how a node repairs itself.
The three lines of `status` that gave no advice now do. A test runs the runbook's rehearsal as it is printed.
