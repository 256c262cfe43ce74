# A registrar can give a bare key's party to a thief (finding 1440, open)

**How it showed.** The documents admitted it. Nor does anything check a company's name or carrier number.

**Why it is not mended.** A bare key is all that the cluster knows of its party, so its thief and its owner sign alike. Who is who is what the registrar is trusted for.

**Test.** None. It has not been reproduced.
