# Seeds that the check of orders fails

**Open.** Nothing below is mended, and no cause has a test of its own yet.

## Who found it
The [random check of orders](../5050-a-random-check-of-orders.md) fails on 20 of 1,000 new seeds. This entry is from reading their traces and the code. Nothing was run again, so each cause is an inference, and no mend has been tried.

A seed does not fix its run exactly. A second run of the thousand failed on 1045, whose trace was not read, and passed on 1687. So these seeds are not marked as expected to fail, and `make long` fails until they are mended. The seeds of `make ci` passed in 24 runs of 24.

`BULKHEAD_ORDER_SEEDS` reruns one seed:

```sh
BULKHEAD_ORDER_SEEDS=1687 cargo test -p bulkhead-agent --lib tests::random_orders::long::part_00
```

| cause | what is wrong | seeds |
| --- | --- | --- |
| 1. Terms are planned on an old listing | the product | 1149, 1278, 1418, 1517, 1687 |
| 2. A name is destroyed with a journal that has no sheets | the product | 1136, 1163, 1681, 1959, 1968 |
| 3. `withdraw-all` names no loads if its calendar is behind | the product | 1198, 1618 |
| 4. `withdraw-all` brings the posted terms back | the product | 1625 |
| 5. A slow `withdraw-all` takes later terms, and its 412 names no load | the product, and perhaps the model too | 1072 |
| 6. Another device does not know an order that was signed again | the product | 1581 |
| 7. Contested terms count in one input only | the model | 1287, 1523 |
| 8. A repeat tells of a race that its first answer could not see | the model | 1632 |
| 9. A late cancellation is signed again after a later request | the model | 1966 |
| 10. A repeated cancellation rightly gets 409 | the model | 1312 |

**No trace shows a load that was awarded twice, awarded after a saved cancellation, or shown to the wrong carriers.** But a trace ends at its first breach, and seed 1418 ends with an awarded load tendered again, which could lead to a second award. That is under "A lead" below. Two loads were awarded on terms other than the last that were given, in 1418 and 1287.

## The product's causes

### 1. Terms are planned on an old listing
A device comes back from a cut with new terms that have waited, while a change of the same load waits for the next listing. The terms get 200, and what follows is one of three things.

- The open auction runs on the old terms (1149, 1278, 1517). In the first two, a note speaks of the round before. In 1517 there is no note.
- The load had been awarded on the old terms before the answer, which does not say so (1418).
- The load had expired, and the other device had tendered it again and got 200. The new row outranks that posting, and the ledger refuses it, since its poster had not read the end. **A saved posting is lost, and the load does not run** (1687). The owner should get only the event `posting.refused`.

The cut has used up `LISTING_PATIENCE`, so `learn` in `driver/ordering.rs` goes on without the open round's listing. `await_auction_of` should then wait for it. But `plan_in` asks it about the first round of the load as `Loads::get` shows it, which is the waiting row's. That is a later round or none, so nothing waits. The planner sees no open auction, and signs a row alone.

**Proposed mend.** Plan terms only on the open round's listing, and answer 503 if that does not come. At the least, decide by the listed load as well as the waiting row. For every kind of row, wait for the listing if another folder's row has a higher `seen` than ours would have.

### 2. A name is destroyed with a journal that has no sheets
A named request that signs nothing is known as a repeat in the next round, and not in the one after. Four rounds are promised. `keep_name` writes the name to the round's journal, and `JournalWriter::close` destroys the journals of earlier rounds that have no sheets.

In four seeds a repeated file is judged anew, and gets 409 or an answer without `repeat`. Nothing changes. Seed 1163 is worse. The first request cancelled a load that had already ended, and **its repeat cancels the load that was tendered since.** It gets 202, though the same repeat had got 409 a round earlier.

**Proposed mend.** Keep a journal that has a `Named` record for `NEWS_ROUNDS` rounds, also after a restart.

### 3. `withdraw-all` names no loads if its calendar is behind
A `withdraw-all` waits through a cut, while the other device changes a load's terms. It then withdraws those, and gets 200 without the note that names the load. The auction runs with no reserve, and nobody is told. Neither auction awarded its load, but a rule that takes a missing reserve for no limit could award at any price.

`Bidder::withdraw_all` skips `restore_loads` unless its calendar has that very round open. A device may sign for the round after its calendar's. In both seeds it answers requests of the earlier round only after the withdrawal, so its calendar was probably behind. `find_undone` is silent too if the device is out of touch, or lacks the round's listing.

**Proposed mend.** Wait for the round's calendar and listing before looking for what was undone. If they do not come, give the note that the agent could not look.

### 4. `withdraw-all` brings the posted terms back
A device that is cut off from three operators signs `withdraw-all` without having seen the other's new terms. Its floor takes back the amendment, and `sign_notice` puts no withdrawal beside it for a slot that it does not know. The auction runs on the terms of the posting, which the owner had replaced. This is the open case of [5007](5007-taking-back-took-the-terms-along.md), but here the answer is 200, and its note says that the terms are withdrawn.

**Proposed mend.** Have the restoration sign a withdrawal for each of another device's terms that lies below the floor and has none. That makes the note true.

### 5. A slow `withdraw-all` takes later terms, and its 412 names no load
The body of a `withdraw-all` comes 172 ms late. Meanwhile its own device and then the other give new terms, and both get 200. The withdrawal gets 412, and the auction runs with no terms.

Terms take their turn under `SlotId::Load`, which does not overlap `SlotId::Round`, so the withdrawal is not refused as overtaken. It restores only its own folder's last word, and the last word was the other's. The 412 has no notes, so the owner does not learn which load was hit.

The model puts the withdrawal before both changes, since its connection came first. The other device's change overlapped it, so that may be too strict. The trace does not settle this.

**Proposed mend.** Refuse a `withdraw-all` as overtaken if a later request has signed terms in its round. Carry the notes in a 412 too.

### 6. Another device does not know an order that was signed again
A named `PUT` is too late for its window, is signed again in the next, and gets 200. The other device changes the load, and then repeats that `PUT` in the same round. The repeat is signed as new, and undoes the change. It gets 200 without `repeat`.

The second signing is marked with the name from `Asked::after`, and `signed_elsewhere` looks only for the plain name. The trace does not show the first signing. It is inferred from the request just before, which was refused as late.

**Proposed mend.** Mark the sheets with the plain name, and use the derived one only in the folder's own journal.

## The model's causes
A change to the model must leave it as strict elsewhere, and be checked by somebody who did not write it.

### 7. Contested terms count in one input only
One device saves a reserve. The other gives both terms and gets 412, which says that a rival's bid in the same slot stands. The auction runs with the first one's reserve and the second one's transit, as that answer allows. In 1287 the load is awarded on this pair, which nobody gave as a whole. The model lets a contested change count only for both inputs or for neither.

**Proposed mend.** Let each input of a contested change be outranked by itself, but only by a rival's word for that input. The manual should say that terms can mix after a 412.

### 8. A repeat tells of a race that its first answer could not see
Two devices change one load within a millisecond, and both get 200, which is a known limit. A repeat of the loser on the other device gets 412, which is true. The model wants a saved request's repeat to be called saved.

**Proposed mend.** Allow 412 for the repeat if `is_race` holds for the first request.

### 9. A late cancellation is signed again after a later request
A cancellation waits through a cut, misses its window and is signed again in round 2. Its 202 names the open auction of round 2, and the load ends after that, unawarded. Meanwhile a later file on the same device has passed over the load, and was answered in round 1. The model keeps one device's requests in order, so it wants the cancellation to count in round 1.

**Proposed mend.** Do not order a request after an earlier one of its device for a load that its answer has passed over.

### 10. A repeated cancellation rightly gets 409
One device cancels under a name, and then posts the load again. The other repeats the cancellation, and gets 202. In the next round it repeats it again and gets 409, since the load has been posted again. That is the documented answer. The trace cuts the 202 short, but it must have said `repeat`. The model then forgets that this device knows the name, and takes the third request for a new cancellation.

**Proposed mend.** Count a name as known to a device that has answered with `repeat`. The 202 is misleading too, since it shows a live load with `cancel_requested` false. `answer_repeat` could call `check_still_cancelled` in the first request's own round as well.

## A lead
In seed 1418, a file with `again=3` is sent while load 3 is live. It waits behind another request, the load is awarded, and the file is then taken with 202 and `"new":1`. Its sender cannot have known of the award. The trace ends before a second auction. The model allows this unless an answer had advised the id, so it is not one of the 20 breaches. Seed 1632 has the same pattern for a cancelled load.

**Proposed mend.** Let `again` name only a load that had ended when the request arrived. This should be reproduced first, since it is the one path here to a second carrier.
