# Carrying format 11 over

**The problem.** Format 12 refused the folders of 5a4d5fe7, and what users stored must open whole. [Journal 304](304-what-format-11-stored.md) kept a cluster of that release. It was simply stopped, with
saved bids in an open round, secret state, and private outputs that nobody had read.

## What was chosen
**A new genesis for signatures, and the old one's id for masks.** The seeds stay with their holders. Carries, outputs, early output keys and pad keys then open as they did, and the product
needed one accessor, `Roster::origin`.

| option | why not |
| --- | --- |
| New seeds, and 15 carry keys for the last window (the first design) | It carries only the state. Unread outputs and open bids would each need a mechanism of their own, and so it had to retire every rule first. Retiring lets the state's seeds be erased. |
| The old id for signatures too | Old seals, votes and heads would count in the new log. Each old window would have two certified heads. |
| Publish the difference of the old pad and a new one, seed by seed | It is 21 times the size of the ciphertexts, takes another exchange, and cannot sign for a bidder. |

**An old sheet keeps its digest.** One field of the header holds the two things that format 11 signed and format 12 does not have. Its id, pad and signature then hold, and no code of the intake, the shuffle
or the audit knows of it. A list of carried sheets in the ledger would have grown with the bids, and a bidder could not have checked it. To have bidders bid again loses the bids of those who are away.

**A window that was closing is refused, not carried.** It may have been agreed on disks that nobody shows, and then its output pads are spent. To carry it means finding the highest notarized chain in
Simplex's own journal. The old release finishes it in seconds, and no cheater can forge the seal that causes the refusal.

**The fence is at signing.** Both other places were thought through. At the report, the refusal above would come too late to go back. At the finish, every operator would have to check its own books, and one that
was away with an unsaved sheet could never join. An operator may sign several plans, or cheaters who report and then do not sign would lock the honest ones on a plan that a latecomer must refuse. It joins only one.

**The old compiler runs once more.** The old log has only a source and a hash, and 5a4d5fe7 has no command that writes a compiled program. Today's compiler need not lay out bids and state alike, and
the hash covers positions in the library's text. A copy of the old language and compiler would dwarf the converter. So a script builds a dozen lines against the old source, and the hash checks what they write.

**The old ledger's rules are copied, cut down to what decides motions and agreement.** A log can hold entries that had no effect. Today's ledger counts quotas and moves differently, so it cannot tell which.

**No first start is special.** A flag that says "never used" would be in every backup. The nodes start as after a power cut.

Root keys were left out, since nothing here would use them. Seeds are carried and no ceremony is held, so finding 229 stays open.

## Traps that were met
- The first run on real processes served the old results and then stood still. The old release's witness was still in shared memory, and refuted the new journals. A witness's name now has the format.
- The first plan left the sheets out of old records. A bidder whose sheet had no fate yet would have been told that it was late, although it had counted. They are regrouped by party instead.
- A bidder's last read head does not link to the new ones, which it would have reported as a fork.
- The agent compiled a rule's source to explain it, and so would not have started on one that uses a word reserved since.
- A proof of an old award would have waited for ever for its voucher. It is refused.

The model was written after the first draft of the code, and found nothing in it. It finds a broken promise without each of its four safeguards.
With two sheets it found the same, but took two minutes, so CI searches it with one.
