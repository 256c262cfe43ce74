# A mail that was pasted after a multipart one was skipped in silence (finding 1705)

**How it showed.** An independent test of protocol 13 and the rolling upgrade found it. In a file from `cat *.eml`, `review` showed the first application alone, with exit code 0, if the second was in HTML or was cut short.

**Cause.** The parser stops at a multipart mail's closing delimiter. The search of the raw text, from the mend of 1366, kept only whole applications.

**Mend.** The text is cut after each closing delimiter, and what follows is read as a mail of its own. One without an application gets a warning.

**What else we looked at.** Keeping the raw text's damaged finds would call every application in HTML damaged, beside its decoded self.

**Cost.** Each mail is parsed twice or three times. A footer after the closing delimiter gets a warning too.

**Test.** `no_mail_that_is_pasted_after_a_multipart_one_is_skipped_in_silence` (cli).
