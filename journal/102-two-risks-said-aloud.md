# Two risks, said aloud

## The grace period
After a power cut nobody can vouch for anybody's disk, so nodes wait a while and then trust their own. That was on unless an operator
found a key in its file, and nothing showed that it had happened.

`configure` now has `--grace on` and `--grace off`, and prints what the chosen one risks. `status` shows the setting, and each process that
has gone on by it, with the time. The control node keeps that on its disk, since the next restart would otherwise hide it.

We kept `on` as the default. With `off`, every power cut stops the exchange until operators edit their files, and they would then take the
same risk by hand. With `on`, harm needs a restored backup that no peer can expose, and two other faults besides.

A worker that takes over the disk of a sibling which is still running goes on by the same path, with no wait. That disk is known to be
current, so it is not shown as a use.

A test of the time to come back from a power cut then failed by 0.15 s. The end of the grace period was noticed only at the next pulse, and
three of seven nodes had just missed one. The node now wakes when it ends.

## The order of steps inside Simplex
[Journal 41](41-three-flushes.md) turned Simplex's own flushes off. That is safe only if Simplex writes a vote, and then sends it, before
it lets out any certificate that includes it. Only the journal and one comment said so.

The tests that we had cut the power and ask the peers what the disk forgot. They watch from outside, where a lucky flush can hide a wrong
order. The new test runs three real engines and looks at each output in the engine's own task, at the moment that it leaves. It requires that
the vote's signature is in the store already, and in nothing that was sent before. With Simplex changed to send before it syncs, it fails. We did
not plant the other mistake, a certificate that leaves before its vote. It sees only the paths that it drives, so the threat
model still asks whoever raises the pin to read Simplex's voter again.
