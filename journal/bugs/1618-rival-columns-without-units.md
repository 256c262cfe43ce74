# 1618: Under a rule without units, a revised price was passed over

**Found by** an independent test of the clients.

**How it showed.** Under `lane`, files with a column `Revised linehaul` or a title `CAD` were saved at the old price, with a note. The manual says that they are refused.

**Cause.** Both checks looked only at fields that have a unit.

**Mend.** Any number of the program's can have a rival column, and a currency in a title is refused under any rule. A title that says `cents` still passes where the rule names no unit, since it may well be right.

**Test.** `a_rule_without_units_refuses_a_rival_column_and_a_currency_too` (language), which failed before.
