# Output keys with one key pair for each seed

A party's 15 output keys took 1.4 to 2.9 ms in each epoch. The HPKE library made each seed's key pair again for each party, and multiplied with a ladder that has no vector code.

The sender's side of RFC 9180 is now written out. The key pairs are made once, the party's point is decompressed once, the products are taken in Edwards form, and they share one inversion.

| one party, 200 tries on a busy machine, in the test profile | best | median |
| --- | --- | --- |
| the library | 1.39 ms | 1.73 ms |
| now | 0.50 ms | 0.56 ms |

The golden vectors are unchanged. A test compares the two for keys of prime, mixed and small order, and the recipient still uses the library.

We did not build a table of the party's point for all 15 scalars. It was estimated at 0.4 ms, and would be constant-time curve code of our own.
