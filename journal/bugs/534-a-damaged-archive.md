# A damaged file in an agent's archive was believed (finding 234)

**How it showed.** An independent tester flipped one bit of a round's archived results. In a digit, the agent gave a price of 700 for one of 600, under the true head and its five signers.
In the syntax, it answered 500 for that round for good, and its stream of results broke off there.

**Cause.** The archive was plain JSON without a checksum, and only a missing file was fetched again. The archived bids were read in the same way.
A developer found a sibling: one bit in `listed.toml` could change the round that `bulkhead bidder` had last shown, and so put a bid into the next round's auction of the same number.

**Mend.** Each file has its BLAKE3 hash and its name in a file beside it, so the JSON stays as other programs know it. A file that does not match, or cannot be read, counts as missing:
results are fetched and verified again, and bids are listed again from the journal and the operators. A crash between the two writes has the same effect.
The digest in `listed.toml` now covers the round, and a note that does not match is no note.

**Tests.** `a_damaged_file_counts_as_missing`, in `agent`, and `a_flipped_bit_does_not_put_a_bid_into_the_round_after_the_one_that_was_listed`, in `cli`, fail without the mend. The tester's case now gives the true price both times.

**Cost.** Twice the files and syncs for each archived round. What an earlier release archived has no checksum, so it is made anew when it is first asked for, which needs the operators.
