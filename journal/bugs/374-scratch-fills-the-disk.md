# Scratch files took the disk that the record needs (finding 74)

## How it showed
64 members of `netting` sent under 1% of their default quotas. With disks of 20 MiB, every worker stopped with `No space left` when it stored the record, and did the same after each start.

## The cause
All that a worker sends is kept for laggards until the window is stored. Nothing priced that, and no operator could say how large its disk is.

## The mend
An operator states `disk_mib`, and approves no capacity that needs more. `deploy` and `limit` cut the capacity down to what `--disk` pays for (`deployment::disk`), so the ledger's old checks of quotas
and listings now bound the disk too. A rule for which the disk has no room at all is refused, with the figure. A worker warns at its start if its disk has less room than it states.

The price covers three rounds that are being computed, five that have sheets, six quotas of every party, and the products that are made ahead. The bytes of the gates come from `Engine::traffic_price`:
3.5 times those of the shallowest narrow circuits, since a motion can move a deployment to wide gates after its quotas are fixed. That factor is measured, and not proved.
With a factor of 4, the dearest example took 0.6 of its price on a network of 5 s, and 0.23 at 60 ms.

We did not cap the scratch file. If three honest operators have run ahead with two cheaters, who then stop, the other two can finish the window only from what those three have kept.

A disk that was smaller than its operator stated still filled up, which was [finding 161](461-a-disk-smaller-than-stated.md). On a full disk, a worker [stops at once](451-a-full-disk.md).

## The tests
- `verify/scenarios/74-scratch-fills-the-disk.sh`, in which the operators now state their 20 MiB.
- `quotas_that_could_fill_the_disk_are_refused_until_it_is_raised` in `cli`, and `a_capacity_for_a_larger_disk_is_not_approved` in `control`.
- `no_example_sends_more_than_its_price_on_any_network` and its twin for random programs, in `engine`.
- `verify/history/memory.py` now measures the disk too. [Its runs](394-the-largest-rounds.md).

## The cost
- The default is 4 TiB, far above any usual round. Quotas are not pooled: those of Tidewater's 640 parties under `market` add up to some 30 times its burst, and the price is for all of them in three rounds.
- Dear rules get smaller default quotas. At 8 GiB a member of `netting` had 400,000 bids, and now has about 7,500. A shipper of `market` among 600 had 109,000, and has about 77,000.
- `Capacity`, `Program` and `Status` have new fields, and the operator's file has a new key.
