# Finding 114: fields before `..` were not compared as they were written

**How it showed.** `min_by(|row| { days: row.days, price: row.price, ..row })` went by price, and `{ d: 5, p: 0, ..a } < { d: 4, p: 1, ..a }` held.

**Cause.** A field that is replaced keeps its place in the base. The mend of 50 noted only the fields that `..` adds.

**Mend.** Lowering also notes replaced fields that are written in another order than the base has them. Such records cannot be ordered, as in 50.
A single replaced field still keeps its place, and the reference now says so.

**Test.** A case of `records_whose_fields_have_no_one_order_are_not_ordered`, in the language's `expressions`.

**Cost.** Such a rule must compare a tuple.
