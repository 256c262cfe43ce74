# A repeated read told a stranger each bid's number of digits (finding 262)

**How it showed.** An independent tester relayed the page's requests for two seconds, without the key, and kept them. After each later bid it sent one again. The answer grew by a byte for each digit of the price.

**Cause.** The mend of [136](436-a-reloaded-page.md) padded only requests, and refused a repeat only of a change.

**Mend.** Answers are padded to 4 KiB too. A read is answered once: the agent remembers the last 4,096, and refuses any whose serial is no later than that of one which it has forgotten.

**Test.** `an answer's length tells no digits, and a repeated read learns nothing` in the browser tests, which failed before. It does not reach the 4,096th read. In the tester's script every answer now has 4,124 bytes.

**Cost.** Each answer has at least 4 KiB. The status can still be asked for again, and a read that a relay has withheld can be brought once. A relay still sees lengths to within 4 KiB.
