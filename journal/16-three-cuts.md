# Selection as three minimum cuts

## The problem

Viaduct hands selection to an SMT solver, and reports 0.5 to 2.9 s for it. Every operator and every client of ours
recompiles a deployed program to check its hash, so compiling has to be quick and give the same answer everywhere.

## The design

Our places are ordered: giver, committee, recipient. And within the committee a value turns from clear to shared
for nothing, and back only at a `declassify`. So the choice falls into three cuts, each solved exactly: what a
giver computes, what a recipient computes, and what is opened. Labels are edges that cannot be cut. We did not
try a solver. Three cuts in turn need not be the best joint choice, and we have not measured by how much.

The cut is written here, in about a hundred lines, because it needs a limit on effort that still leaves a valid
answer. A property test compares it with trying every cut.

Two rules are not about cost:

- A giver never computes a *public* value. It would save almost nothing, and a cheater could then send any bits.
- Nobody branches. Both arms are computed, so the knowledge of choice that projection in ChoRus and its kin must
  arrange never comes up, and projection is a filter on places. We took nothing else from them.

## Figures

Estimates by `bulkhead explain`, for 2,000 auctions of 200 bids:

| rule | ANDs, selected | ANDs, `--naive` | exchanges, selected | exchanges, `--naive` |
| --- | --- | --- | --- | --- |
| lane | 52.0 million | 446.6 million | 104 | 174 |
| capacity | 402.1 million | 402.1 million | 898 | 899 |
| market | 387.3 million | 387.3 million | 785 | 786 |
| tender | 0 | 0 | 1 | 1 |

So selection is worth 8.6 times on `lane`, not the hundredfold that the brief fears, and nothing on the other
three. The baseline is kinder than a naive compiler would be: it still groups by public senders, and keeps
clear what only feeds a public output. Against a count on 100 generated auctions, the estimate of ANDs was 28% high
for `lane` and within 4% for `capacity` and `market`.

`cargo bench -p bulkhead-compiler`, medians of 21 on a shared machine with a load of 60 on 32 cores: `lane` 1.7 ms,
`tender` 0.5 ms, `market` 16 ms, `capacity` 18 ms, and Viaduct's twelve programs 0.7 to 6.4 ms. That is from source
to role programs. Viaduct's figures are its own, from another machine.

## What went wrong

A program of 40,000 statements that fed 60 private outputs had not compiled after 20 s: each recipient got a copy of
all of it. Limits on the source had not limited the copies. With a limit on both, it takes 1.7 s in a debug build.

## Not done

A commitment is opened in its own stage, as that stage starts. That keeps "a bad opening drops the bid" simple,
since nothing has used the bid yet. One that is opened a stage later would need its nonce carried, and a rule for
a bid that turns out bad after it has counted.
