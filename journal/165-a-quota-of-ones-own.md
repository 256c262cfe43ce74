# A quota of one's own

## The problem

An independent attack had 14 shippers withdraw their terms again and again, within their quotas. An honest carrier's 45,000 bids were then
all refused, and it was told that the window had closed. The cause was our own choice in [journal 115](115-no-round-is-too-large.md): every party
had a quota of 640 MiB, those added up to 400 GiB, and so they shared a pool whose largest users were refused first. The largest user is the
busiest honest carrier. The same attack found that `--quota 640` meant bytes, that no motion could change it, and that admitting members of
`netting` one at a time refused the 21st, since each took half of the slots that were left.

## What we did

The pool is gone. A quota is bids, sheets and slots. The ledger lets a round's quotas add up to the deployment's capacity at most, and an operator
approves no capacity that its memory does not pay for. Intake looks at one party's count and nothing else.

A motion changes quotas from the first round that is not open, and a sheet is judged by its own round's. Otherwise a book that was honestly
filled would be too long for its peers to follow. Room that a motion or a revocation frees is therefore not there in the open rounds, and a
newcomer that needs it starts after them, and is told so.

Operators answer every sheet outside the agreed set with `Late`, also from a stored record, which does not know why. So the client notes an
objection of three operators on its own disk, and gives that as the reason.

## Defaults

Journal 115 said that quotas which add up cannot fit Tidewater. They can, once a bid costs disk and not memory ([journal 166](166-memory-is-a-ceiling.md)).
The hard part is that `admit` does not know how many parties will follow. All of these were weighed on paper only:

| default | why not |
| --- | --- |
| Half of what is left | That was the bug |
| The deployment states each role's size | Any one default fails `market`, where 40 carriers and 600 shippers give the same kind of input |
| The first to come get more | A carrier's quota would follow from the order of a list |
| The ledger divides the capacity by itself | Every change of the defaults would be a change of protocol |

We chose equal shares for the roles, each cut for at least 64 members, and cut anew by an ordinary motion when the role outgrows that. A test admits
150 members one at a time and all at once, and gets the same quotas. Under `lane`, a carrier gets 400,000 bids in 5,333 sheets, and a shipper 10,000 in 333.

## Wrong guesses

- The first price, eight times all of a bid's fields, left `tender`'s busiest carrier 239,674 bids where it sends 262,799. We blamed a second stage, which
  `tender` does not have. Half of its bid is a commitment in the clear, which now counts twice and not eight times.
- `deploy` asks the operators for their memory, and got zero from those that were still in the ceremony. The first run on real processes found that.

## What it costs

A large carrier that sends one bid a sheet no longer fits the default, and needs `admin limit --sheets`. Four members of `netting` get 31 slots each by
default, since room is kept for 64. Quotas add up to several times a real round, so the largest round that they allow may not fit its window, and `admit` warns of that.

The price of a bid took its results to be like its fields, and auctions were free. [Journal 199](199-what-a-round-can-take.md) prices both.
