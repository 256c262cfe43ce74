# An impostor on the colleagues' port gets a token (finding 1438, open)

**How it showed.** The documents admitted it. The agent signs its own certificate by default, and a colleague may pass the browser's warning without comparing the fingerprint. A stranger's 512 connections can also keep new colleagues out.

**Why it is not mended.** A browser cannot be told a fingerprint by a link, and an impostor serves its own page, which reads the token. Refusing to listen without `--certificate` would be safe, but ends the documented command, and a small office has no authority to sign for its address. Nothing was built, for the connections either.

**Test.** None. It has not been reproduced.
