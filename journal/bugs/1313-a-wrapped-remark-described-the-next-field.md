# 1313: The tail of a wrapped remark described the next field

**Found by** an independent test of the language.

**How it showed.** Carriers were told that `linehaul` is "in cents (for each mile)", which was the end of a comment behind `fuel`.

**Cause.** `break_comment` kept `///` on the lines that it added. Behind code that marker means nothing, and at the start of a line it describes what follows.

**Mend.** A comment behind code is wrapped with `//`. A rule that is deployed already keeps its wrapped source, and needs a new version to lose the wrong description.

**Test.** `wrapping_a_comment_changes_no_description` (language), which failed before the mend.
