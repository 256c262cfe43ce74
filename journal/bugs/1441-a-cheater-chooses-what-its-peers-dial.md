# A cheating operator chooses the addresses that its peers dial (finding 1441, open)

**How it showed.** The documents admitted it. It can aim their TLS handshakes anywhere.

**Why it is not mended.** Nothing follows a handshake with another key than the operator's, so no bid or result is at stake. Operators move workers without their peers' help, so limiting the addresses takes a new setting. It was not built.

**Test.** None. It has not been reproduced.
