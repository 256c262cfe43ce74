# A cheater's burst of long answers was decoded faster than it was read (finding 192)

## How it showed
The test of [finding 105](405-a-long-answer-for-every-shard.md) failed once [an unrelated mend](484-a-worker-that-nobody-reaches.md) had given it another schedule. Its developer then had the cheater answer for all 32 shards at once, and the
simulation held 633 MiB where it otherwise holds 112 MiB.

## The cause
A bidder's connection decoded every frame that had arrived, before any other task ran. Each answer then waited, decoded, for its own shard's task to drop it.

## The mend
After a frame of over 256 KiB the connection lets other tasks run. That is no hard bound: it relies on the scheduler to give the readers their turn.

## What it cost
One more turn of the scheduler for each such frame.

## The test
`nor_by_sending_them_faster_than_they_are_read` (client) fails without the mend.
