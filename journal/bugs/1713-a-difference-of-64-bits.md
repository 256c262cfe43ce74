# 1713: A difference of 64 bits still wrapped

**Found by** an independent test of the mends.

**How it showed.** A variable that had gathered 60.00, less 100.00, was 184467440737095476.16.

**Cause.** Where no type holds all differences, the fallback was the type without a sign.

**Mend.** It is the one with a sign, which is right for all differences below 2⁶³ steps.

**Test.** `a_difference_of_64_bits_has_a_sign_too` (language), which failed before.
