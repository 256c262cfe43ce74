# Finding 93: `fmt` wrote a file that `check` refused

**How it showed.** `fmt` indented an accepted file beyond 256 KiB and wrote it back. Then neither `check` nor `fmt` would read it.

**Cause.** Only the text before formatting was parsed.

**Mend.** The formatted text is parsed too. If it is refused, the file stays as it was.

**Test.** `a_formatted_program_is_still_a_program`, in the language's `format`.

**Cost.** One more parse. Such a file cannot be formatted.
