# What a release is, and who can sway it

**The problem.** The checker accepts any release that is written down, so `explain` is a bidder's only defence against an unfair
rule. An independent check wrote three that it described as harmless. They are now in `crates/compiler/tests/misleading/`.
- One publishes eight bids with their senders, in a variable called `winner`. The report said "Everyone may learn `winner`", as for the honest rule.
- In one the shipper picks whose price it learns, by the slot that it bids in.
- In one any carrier has the shipper blamed, by sending anything at all.

Also, an author who did what the checker's hints said got a steered release accepted, and was never told what had been given up.

**What a release is.** Names are the author's, so the report now adds what the author cannot choose: the type and the size, beside the whole expression.
The core form has only scalars, so lowering notes the source's type on the first scalar of each `declassify`. The size is
*not* taken from that type. It is summed over the statements, because one `declassify` of a `u32` in an unrolled loop releases eight of them.
Comments are dropped from the expression: on one line, a comment could pass for code.

**Who sways it.** There were two ways to find out.
- *Read it off the trust labels.* Nothing new to build, and useless. Every accepted output is trusted, since `endorse` erases who had
  a say, and labels take senders and slots as trusted from the start. Two of the three programs use exactly that.
- *A dependence graph of its own*, which ignores labels. We built this: `explain::influence`.

A list has two nodes in it, one for its contents and one for its lengths. With one node, anything that looks at a list's length would
be said to depend on what is bid. Aborts form a chain, and an output hangs on every abort up to the end of its stage, since a later abort takes
it back. Lasting state hangs on all of them.

We did not make the checker refuse the last two programs. An auction has to depend on who takes part, and `lane` breaks ties by slot.

**How we know that it is true.** On random programs a test changes one thing (a field, a slot, one bid's presence, an equivocation, a parameter,
the random word), in this round or the one before, and runs the central interpreter. Whatever changes an output or an abort must be listed.
On 1,500 programs, 76,250 changed outputs and 3,735 changed aborts were all listed.

To see that the test can fail, we took eight edges out of the graph, one at a time, and ran the usual 150 programs. It caught seven, six of
them within 13 programs, and a sort's keys only at the 112th. It missed "the keys of a `group_by` decide the groups' lengths". Probably the
library never reads such a length without the contents too, which have the same edge. The edge stays.

**What it does not do.** It lists too much at times: slots, for a sum that no order can change. It says that a party can sway a result, and not how far.

**Hints.** Each hint that suggests `endorse` or `declassify` ends in "That lets ...", with the party and the power. Where there is a way
that gives nothing away, that now comes first. The test of refusals fails on any such hint without that sentence.
