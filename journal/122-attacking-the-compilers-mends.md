# Attacking the compiler's mends

An independent attack reran the demonstrations that led to journals 103 to 109 and 115, and then wrote about sixty new programs
against the mends. Operators, `check`, `explain` and `eval` were unchanged. Only the client was patched, to send bits of its own.

## What held

- **A dishonest client.** On real processes the forged bids of `spoof`, `floor` and `ballot` each counted as an honest bid
  would, and in the cheater's own name. `claimed` refused a party. It left the sender, the slot and a parameter with the committee,
  and also anything that follows an `endorse` or reads another party's input.
- **State keys.** Seven rounds with two stages ran on five shards and two workers, with twelve keys that came and went, and with
  aborts. All 42 results equalled `eval`'s, and the balances equalled those of a separate script. Seven programs tried to name a
  party outside the key, by an alias, a choice, an inferred label, `trust`, or an owner that is kept in state. All were refused.
- **Sway.** `explain` missed no input, slot or presence in any program that was tried.

The validator was not attacked beyond its own tests.

## What broke

**Open bids got past `open-endorse` in seven ways.** Each was a flow that the rule did not follow.

| detour | mend |
| --- | --- |
| The sum waits a round in state, and is endorsed then | State is followed |
| Two endorsed coins meet only in the next round | The same |
| The bids are labelled `{read: nobody}` and declassified | Secrets are followed |
| Each bid is capped by a secret, and the lowest wins | The same. `battleship` now says that its shots are open |
| `group_by` ranks the bids, since groups come by rising key | Keys are followed, as a sort's are |
| The numbers become ranges, whose rows are counted | Lengths that a bid decides are followed |
| One `endorse` says `read: all`, and a second adds the trust | Only an `endorse` that does both accepts the bids as open |

We first thought of keeping the exception for values in which a secret has a part. But a secret that is multiplied by zero has
a part too, so it went. The rule also refused safe programs that had compiled before it, such as each party's total of its
own open bids. It now knows the lists in which a row holds only one party's bids.

**`explain` named the wrong recipient.** A variable may be called `sender`. With `let sender = if .. { Alice } else { shipper };`
every bid went to that party, and `explain` said "is sent to the bid's sender". The code told keywords from names by comparing
strings. Three more sentences were true only to one who knew the source:

- "the bid's sender", for the senders of another input;
- "the row's own party", for a row that the program had addressed to a rival;
- "shipper, in earlier rounds", where the key is a lane and that was another shipper.

Nor did it say that an open input is seen before the close.

**The footprint was too low in two ways**, so admission could let in an auction beyond the budget. A loop was taken to grow at a
steady rate after two turns, though a list that began long could be overtaken later: 100 rows were promised for 1,444, and the gap
grows with the square of the bids. The guess is now tested on the last turn. And a bound on a sum survived a cast through a signed
type: 255 rows were promised for 4,095.

## What is left

- An open bid that only decides whether another is output does not count as meeting it.
- `open-endorse` refuses a published total of open bids, though nothing may hang on it. The author has to say that they are open.
- The footprint counts the largest step, and not all the lists that are alive at once. That was read, and not measured.
