# An output from before its recipient's admission is lost (finding 122, open)

## How it shows
A rule addresses a private output to a party that is not admitted yet. The party is admitted later, and asks only after that round's seeds have been erased. It gets the
public results, and an error for its own output.

## The cause
Output keys are [agreed with a party's identity key](351-an-award-lost-with-the-folder.md). No key of this party was known when the output was made, so its pad came from the seeds alone.

## The mend to try
None has been tried yet. Operators could keep, for good, what makes the output keys of such parties and nothing else, or hand those keys over at the admission. Neither may open a bid.

## The test
`a_party_reads_an_output_from_before_its_admission_after_the_erasure` in `client` is expected to fail.
