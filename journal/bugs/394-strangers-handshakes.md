# Strangers' handshakes took a worker's memory (part of finding 94)

## How it showed
A stranger with no key left 4,000 TLS handshakes unfinished, each 64 KB into its first message. An idle worker went from 24 MiB to 286 MiB, in no budget.

## The cause
TLS gathers a handshake message of up to 64 KiB, and 4,096 strangers may be waiting.

## The mend
A handshake may read 4 KiB, on either side (`host::real::handshake`).

## The test
`verify/scenarios/94-strangers-handshakes.sh`.

The other parts of this finding are in [their own entry](394-the-largest-rounds.md).
