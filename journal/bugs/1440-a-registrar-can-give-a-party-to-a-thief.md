# A registrar can give a bare key's party to a thief (finding 1440, outside the model)

**How it showed.** The documents admitted it. Nor does anything check a company's name or carrier number.

**Why it is not mended.** A bare key is all that the cluster knows of its party, so its thief and its owner sign alike. Who is who is what the registrar is trusted for.

**A second, independent reading** agrees. The ledger wants the bare key's own signature, so a registrar alone takes over no party. The reading did find a way to abuse an adoption, which [is mended](1361-an-account-got-a-second-number.md).

**Test.** None. It has not been reproduced.
