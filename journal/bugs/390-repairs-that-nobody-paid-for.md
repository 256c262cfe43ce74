# Repairs that nobody paid for (finding 90)

## How it showed
With 8,193 stretches beyond a gap, each further packet of a peer cost 2 to 3 ms of a light thread, and none of it counted against the link's share.

## The cause
`Reassembly::repair` decoded the block, `add_piece` refused the outcome, and the parity stayed to be decoded again. The receiver charged only repairs that succeeded.

## The mend
Parity whose outcome is refused is dropped, and every try is charged.

## The test
`parity_whose_repair_is_refused_is_not_decoded_again` in `host`. It covers the first half. No test covers the charge.
