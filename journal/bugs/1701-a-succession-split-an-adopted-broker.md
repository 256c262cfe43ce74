# A succession renamed half of a broker, which then won its own load (finding 1701)

**How it showed.** An independent test of protocol 13 and the rolling upgrade found it. A broker's bare keys `carrier-123456` and `shipper-123456` had each got an account with `--keep-party`. `admin succeed`, into an empty version, made the second `shipper-100000`. The mend of 1361 and 1363 had brought this in.

**Cause.** `number_holder` took any number from a registrar's first on for an account's own, before it asked about adoption. So the two passed for strangers who shared a registrar's number.

**Mend.** It first asks whether the party has the number under which its account took over a bare key, in any version. The ledger shows that: such a party has one more former key than its keyring has earlier secrets.

**What else we looked at.** Swapping the two tests is shorter, but it trusts the keyring's `adopted_seed`, which any account can fill in. It would also split an adopted account that a registrar has numbered in another rule.

**Cost.** A lookup in each version for each party of a succession.

**Test.** `adopted_parties_keep_a_number_that_is_above_the_registrars_first` (cli).
