# Output keys only for likely recipients

## The problem
A party's output keys take 0.56 ms to derive. Every worker derived those of every admitted party in each epoch. For 500,000 parties that is 280 s a worker, and 56 minutes for an operator with 12.

## Options
The figures are worked out for a national round, for one operator, and not measured.

| option | before the close | after it |
| --- | --- | --- |
| derive on the spot | nothing | 2 s in each shard, for about 3,800 recipients |
| each clearing shard derives for its own bidders | 240 s in the first round, and 670 s in an epoch | nothing |
| the same for named parties and heavy bidders only | about 25 s a round | 0.2 s in each shard, for the small winners |
| **the party's intake shard derives, and passes the keys on** | 56 s in an epoch, and 10 MB a round from each worker to its siblings | nothing |
| pads from the seeds alone, with the keys wrapped after delivery | nothing | nothing. But the wrapped keys must then be agreed on and kept, and a party that is away depends on that |

The fourth was built. A party's first sheet for a clearing shard in a window, or its name among an auction's parameters, sends its keys there. They are sent again in each window, so a sibling that restarts needs no protocol to catch up.
The clearing derives whatever it lacks, and logs `output-keys-late`. Siblings hold the same seeds, so nobody learns anything.

In runs of 3,028 parties with 1 and with 12 shards, no worker logged that.

## What failed
A party that was named was at first not sent again for its sheet. But a listing can come before the party's admission, or before the sibling has opened the window, and those keys were then all late.
