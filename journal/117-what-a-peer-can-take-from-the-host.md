# What a peer can take from the host

**The problem.** An independent attack had one operator announce ever new host names. Each lookup blocked one of Tokio's 512 blocking
threads, and every flush needed one too. After 30 s of it a bid took 120 s. The simulator could never have shown this, since it replaces the
whole host. So we went through what else the real host shares among peers: threads, file descriptors and buffers.

## Name lookups
With a resolver that hangs, injected in a test, 800 names left 512 lookups running and the disk never answered again.

| option | |
| --- | --- |
| numeric addresses only | would break `configure`, which takes host names |
| a resolver in async Rust | can be cancelled, but is a large dependency that does not follow `nsswitch.conf`. Not tried |
| one semaphore for all lookups | protects the disk, but the cheater then starves every other operator's names |
| a thread for each lookup, eight for each peer (kept) | we dial only operators, so a node has at most 56 |

A lookup keeps its place until the resolver returns, not until its caller gives up: dropping the caller was the whole attack. Lookups of
one name are shared. Otherwise the 64 links to one dead worker of an honest operator, in the second test, take all of that operator's places.
The disk has a pool of its own besides, so that the next thing that blocks cannot reach it either.

The control node also takes only four changes of address a second from a peer. It passed on all of 1,000 in ten seconds before. The rest
count as lost, which an honest peer mends with its next pulse.

## File descriptors
Every listener had limits for each key, but they added up to more than a process has: 4,096 handshakes, and 4,096 ungreeted links for each of six
operators. The monitor and the agent had none, and no timeout. And a disk error, which running out of descriptors was, stops a node.

Refusing callers at a cap would protect the disk and hand the flooder the port. So links get three quarters of the descriptors, and at
that cap a new caller displaces an old one: the class with the most (strangers, bidders or nodes), in it the key with the most, and of that
the oldest. A displaced socket is closed under its user, since a link to a peer that does not read lingers for two seconds, and a link that is
sleeping off its debt does not notice a shutdown. Opening a file waits for a descriptor, in case something else has taken them.

**Our wrong guess** was that a finished handshake earns a place among the bidders. Anybody can make keys, so strangers with one link each tied
with honest bidders and pushed them out by age. We saw that while working out the flood test's numbers. Now the listener, which knows who is admitted, says
whom it recognises.

The test starts a real cluster with 256 descriptors for each process, stops two operators, and aims 2,723 callers at the third's gateway, control port and
two monitors, and at an agent: stalled handshakes, strangers, one operator, one bidder that never reads, and frames over the limit. Two bids, the close and the
result go through, in 12 s for the whole test, and in 15 s when it is held to two busy cores. With the cap taken out the processes run out of
descriptors, and after two minutes there are still callers that have never got in, so the test does not even come to its bids.

## What held
A peer that never reads costs a bounded queue, and one that stalls in a handshake or a frame keeps nobody else waiting. Both now have a test on
real sockets, and neither needed a mend.

## What is left
A newcomer is a stranger until its handshake ends. Whoever can open as many connections as strangers may have (4,096) within that round trip
displaces it. Telling strangers apart by source address would help, but tests on loopback could not show it, and we left that to a firewall.
