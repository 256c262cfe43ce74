# 145: One operator could stop the renewal of seeds

**How it showed.** The ceremony took all seven operators. One that spoilt it, or was gone, kept the old seeds in use and on every disk for good, which breaks promise 46.
Whoever later got three operators' disks could read every bid since then. The documents listed it as a limit.

**Cause.** Every holder of a seed had to contribute to it, and every operator had to sign.

**Mend.** A ceremony now has *participants*, who must be five at least. Any five have three of each seed's holders. So an honest holder has each seed, and
the seed that two cheaters lack is made by honest operators alone. The others fetch theirs afterwards, as after a lost disk.

All seven are tried first. After ten minutes a node also runs a ceremony with each of the 15 sets of five that it is in. One set has no faulty member, and the log takes
the first outcome. The timer decides only what is tried. An attempt is void only if one of its own participants restarts, so a cheater cannot stop it in that way either.
The vault keeps the seeds of each attempt that the node has signed, until the log has chosen.

**Tests.** `lab/tests/log/renewal.rs` clears rounds under new seeds beside two cheaters, and with two operators that missed the ceremony in the place of two that made it.
`new_seeds_take_five_different_participants_who_have_all_signed` in `protocol` has the planted bug `seeds-of-four`.

**Cost.** The `Epoch` entry and the vault have a new format. While the wait for all seven is over and no outcome is logged, a node sends each peer 11 messages a heartbeat and not one.
A seed that five have made is on three disks until the others have fetched it. That is enough for two faults, with nothing to spare. The first ceremony still takes all seven.

It was found by a developer, while working through the leads in the log.
