# A second look at the random programs

The test in [17](17-attacking-the-checker.md) had been changed four times by those whom it checked. Each change was
reviewed afresh, to see whether it was still as strict.

| change | verdict |
| --- | --- |
| a public input counts as released in an aborted auction too | right: its label says so, and it travels in the clear |
| a commitment's hash does not count as seen | right in intent, and too lax |
| 100 programs, where there had been 150 | weaker; it is 150 again |
| the generator also writes `reverse` and `zip` | as strict |

**The hash.** The test overlooked a bid's whole clear part if the compiler said that it was a commitment. We zeroed the
nonce in the engine, so that anyone could guess a bid from its hash, and the test passed. It now overlooks that part
only if it is one hash long and changes throughout with the nonce. With the nonce zeroed it fails.

**The generator.** Two more choices change the program that each seed gives, which could have hidden a failure. With the
old choices, 150 programs pass both properties, and fail only the demand that `Length` is reached, which is why the two
were added. They make 490 changes of secrets that leave a view alone, against 479 now.

One run of 2,500 programs then passed both properties, with 7,769 such changes.

It still cannot find what [91](91-programs-written-to-get-through.md) found: its bidders all follow their programs.
