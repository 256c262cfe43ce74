# 364. Two cheaters outran an operator that had restarted (finding 64)

## How it showed
An honest operator was stopped for 2 s. Two cheaters kept the log turning with entries of nine bytes, and finalized one view in seven. The operator fell ever further
behind, so it never announced itself, and with the cheaters' workers silent no result arrived.

## Cause
Nothing limited how fast cheaters made the log grow, and catching up took a round trip for each block. Frames were filled by weight, and 31 short entries can weigh a
whole frame. Of a lot that did not fit, a node got the last block, and then asked for one parent after another.

## Mend
- [The allowances](363-the-logs-bytes-were-free.md) hold cheaters to 4 MB at once and 340 bytes a second, with consensus epochs included.
- Frames are filled by bytes, counted as they lie in memory, so that they also pass the bound on decoded lists.
- `WantAncestors` is answered with a frameful of blocks, from memory or from the archive.

So a round trip brings a megabyte or more, whatever the blocks are like. We did not add requests in parallel, since one at a time is thousands of times faster than cheaters are.

## Tests
- `lab/tests/log/outrun.rs` has the demonstration at each distance, the local network included.
- `consensus/tests/simulated/growth.rs` counts round trips with no allowance to help: for short and heavy blocks, for a long lot, and for blocks of real bytes.

On real processes, 60 ms away and with the `outrun` cheaters, the restarted operator was ready and level when it was first asked, after 15 s.

## What it cost
Two more kinds of message between logs.
