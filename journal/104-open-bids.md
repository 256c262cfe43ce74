# Open bids that are endorsed as if they were sealed

## The problem

An input that all may read travels in the clear. The central program takes a stage's bids at one stroke, but an operator's
friend can see the others and send last. An independent check summed open numbers to draw a lot, and the checker accepted it.
Transparent endorsement does not help: it asks that the sender *can* read what it vouches for, and here the sender reads too much.

## What was weighed

| option | why not, or why |
| --- | --- |
| Refuse every `endorse` of an open input | Refuses `guessing_game` and `battleship`, and any rule with a shipper's public terms |
| Seal open inputs silently until the close | The label would no longer say how a bid travels, and lengths would wait for an opening |
| **Refuse where open bids of different parties meet in one value** | Keeps every example. An open outcry says so in its `endorse` |

The way to say so needed no new syntax: `endorse bids to {read: all, trust: all}`.

Only `read: all` counts as open. An input that `1 operator` may read still travels in shares.

## What it changed

The first version refused some of our own accepted test programs. Most deserved it: an open `tender` or `lane`, and a fee that is one
party's open number less another's. They now say that they are open. One only grouped bids by an open key, which gives
a bidder no more than its choice of an auction does, so keys of `group_by` are not followed.

## What it leaves

This is how the first version stood. An [independent attack](122-attacking-the-compilers-mends.md) then got past it in seven ways,
and the rule now follows groups too, and lets a sender's own bids meet.

One party's open input beside sealed bids is taken for an announcement, so a lot that is drawn from Alice's open number and
Bob's sealed one is Bob's to choose. The checker cannot tell that from public terms and sealed offers. `docs/labels.md` says so.

The rule errs the other way too. It takes any sum over the rows of an open input for a meeting, even within one sender's own.
