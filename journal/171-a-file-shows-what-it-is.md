# A file shows what it is

## The problem
A comment inside `claimed(..)` was printed as it stood. With escape codes it drew an honest report in a terminal, and hid the real one. And a lone
carriage return did not end a comment, so `cat` showed a price floor that the compiler never read.

## The options
- **Filter at each place that prints source:** the report, two pages, errors, and whatever comes next. That leaves `cat`, editors and code review, where people also judge a rule.
- **End a comment at such a character.** The dead floor would then be in force, but an old file would change its meaning in silence, and a list of
  characters that end a comment is a list that can miss one.
- **Refuse the file.** This was chosen. It holds only printable ASCII, tabs, LF, CRLF, and what Rust's `escape_debug` leaves as it is, less five
  characters that Unicode calls letters or symbols and screens leave blank. The language has no strings, and names are ASCII, so only comments are affected.

Errors are the one place that prints a refused file. They show `?` for each byte of such a character, and the message gives its code point.
Claims are printed without their comments, as other expressions already were.

## What it costs, and what is left
- Combining marks are refused, since they can strike text through or cover the line above. So a comment cannot be in Hindi or Thai. Precomposed accents, Cyrillic and Chinese are fine.
- The table of printable characters is the toolchain's. A character that a later Unicode assigns is accepted by a later build only.
- A long comment needs no special character: padded with spaces, its end wraps and looks like a line of code. Both pages now set comments apart, and
  `explain`'s wraps long lines so that nothing hides beyond its edge. For a plain terminal we have no mend, and the report does not depend on it.
