# Finding 57: a quick fix let everyone read

**How it showed.** For `{read: call}`, meant as `caller`, the editor offered `{read: all}`.

**Cause.** The fix took the nearest known name, and the library has a function `all`. The nearest name could as well have been that of another party.

**Mend.** No spelling is corrected in a label, or in the recipients of an output.

**Test.** `no_quick_fix_guesses_who_may_read`, in the language server's `editing`.

**Cost.** Such a slip is mended by hand. The error still gives its suggestion.
