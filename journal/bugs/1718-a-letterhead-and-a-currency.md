# 1718: A letterhead was refused, and a revised price behind its currency was not

**Found by** an independent test of the mends.

**How it showed.** After the mend of 1305, an address of two lines above the names counted as rows. `Revised linehaul` with `USD 900` got only a note.

**Cause.** The commas of all its lines were added up. An amount had to begin with a digit or a sign.

**Mend.** Above the names, a cell is suspect only if one of its lines is as wide as the table. A rival column may have capitals before its number.

**Test.** `a_letterhead_is_taken_and_a_revised_price_behind_its_currency_is_not` (language), which failed before.
