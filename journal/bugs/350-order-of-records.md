# Finding 50: one record was both below and above another

**How it showed.** For `{ price: 1, days: 2 }` and `{ days: 1, price: 2 }`, both `a < b` and `a > b` held.

**Cause.** The two have one type, and the fields were compared in the order of whichever came first. The same silent change of order happens in an array, an `if`,
an assignment and a declared type. And `{ total, ..offer }` puts `total` last, so `min()` went by sender.

**Mend.** Lowering notes each set of fields whose order it has changed, or to which `..` has added one. Records with such a set cannot be ordered, sorted or grouped by,
and the error says to compare a tuple. `==` works as before. Refusing only operands that differ would have left `[a, b].min()` unequal to `[b, a].min()`.

**Test.** `records_whose_fields_have_no_one_order_are_not_ordered`, in the language's `expressions`.

**Cost.** The refusal goes by the set of fields, so it also meets a record that was itself never reordered. No example is refused.
