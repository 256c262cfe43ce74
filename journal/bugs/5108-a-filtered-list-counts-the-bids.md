# The size of a filtered list shows how many bids there were (open)

**Found by** an independent test of secrecy and access.

**How it showed.** A shipper was told only the offers within its reserve, `[500]` each time. With 1, 2 and 4 dearer offers its proof had 5,049, 5,159 and 5,379 bytes.

**Cause.** A filter on shares leaves a list with all its slots, and blanks some. The output has a slot for each bid, and the compiler takes the number of bids for public.

**Why it is open.** The proof cannot hide it. The recipient is sent the ciphertext, whose length is the count, and a result's hash covers those bytes. That leaves three ways, none of which was built:

| way | what stands against it |
| --- | --- |
| Cut the blank slots off | The operators would learn how many rows passed the filter, which the rule releases only to the shipper |
| Pad to the most bids that an auction can have | It changes the bytes of results, so it raises `Compiled::VERSION`, and every rule must be deployed anew. Each such output grows to the deployment's bound |
| Have the compiler refuse such a list without a bound | It needs no new format, and is the likely mend. But the labels must first say who may learn a length. Today they do not, which is also why a loop's length can leak |

**Test.** `the_size_of_a_filtered_list_does_not_count_the_bids` in `client` is expected to fail.
