# A constant that became a secret

`declassify offers.sort_by(|offer| offer.price)` was refused as a leak, with a hint to write the `declassify` that was there.

Every list has a column of flags, which is all ones if no filter has been at it. A secret sort moved that column too, so its
label became as secret as the keys. Lowering knew that it still held only ones, and so put the constant in place of each of
its rows. The `declassify` was then left with nothing to release, and the secret column went to the output untouched.

We could have released the column in spite of the constant. We leave it out of the sort instead: a column of one constant is
the same in any order. That also covers a constant field, and the sort that closes a filter's gaps.

Our own random programs could not find this. They keep only the statements that the checker accepts, so a false refusal looks
like a leak that was caught. The two new cases in `foiled.attacks` must compile, and must show nothing but their outputs.
