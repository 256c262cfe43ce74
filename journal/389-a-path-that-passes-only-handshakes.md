# A path that passes only QUIC's handshake stops results (finding 89, open)

## How it shows
A filter passes the first packets of each QUIC connection and nothing after them. No round gets a result, though TCP works.

## The cause
A link moves once the handshake is over, and dies when QUIC times out. Nothing remembers that, so the next link moves again at once.

## The mend to try
None has been tried yet. Keep links to that peer and address on TCP for a time that doubles, and move only once a full packet of data has been acknowledged.
The caller cannot go by its own timeout: the listener's may come first, or the link may be given up for silence before either.

## The test
`a_path_that_passes_only_handshakes_is_left_for_tcp` in `host/tests/quic.rs` is expected to fail.
