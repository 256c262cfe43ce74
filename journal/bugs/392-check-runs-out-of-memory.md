# Finding 92: `check` ran out of memory on a small file

**How it showed.** A name of 100,000 letters, or an output with 100,000 recipients, took over 3 GB.

**Cause.** Every scalar got a copy of its name, and every recipient a copy of the output's columns and of its label. None of that counted as work.

**Mend.** A name has at most 128 characters. The names of scalars, the text of released types, and each recipient's columns and label count towards the limit on work.

Beside that, the 64th input was refused, because the reserved name `auctions` took a place.

**Tests.** `names_and_recipients_are_not_copied_without_bound` and `a_program_may_have_64_inputs_and_no_more`, in the language's `hostile`.

**Cost.** A program that was very near the limit on work may now be beyond it.
