# The registrar skipped mailed applications in silence (finding 1366)

**How it showed.** An independent test of inputs found it. Of four applications in a mailbox, the two in base64 were passed over with exit code 0. Quoted-printable and HTML ones were called damaged.

**Cause.** The command searched the file's raw text.

**Mend.** The library `mail-parser` splits a mailbox and decodes every part, forwarded mails too. A warning names each mail or attachment without an application. A part in base64 that belongs to no mail, as when mails are pasted together, fails the command.

**Cost.** Two more crates: `mail-parser` and its `hashify`.

**Test.** `an_application_is_read_however_a_mail_encodes_it` (cli).
