# A rule with 25,000 parties could get no successor (finding 1954)

**How it showed.** An independent test of the operator's tools found it. `admin succeed` failed with "it is larger than 1000000 bytes".

**Cause.** It put all parties into one motion.

**Mend.** It carries over 10,000 at a time, once it has checked that all fit. Parties that share a number go in one motion. Each motion is worked out from the ledger anew, so a late administrator arrives at the others' next one, and a command that was cut short can be run again.

**Cost.** The command reads the ledger once for each motion. The link holds from the first motion on.

**Test.** `more_parties_are_carried_over_than_fit_one_motion` (cli), with 26,000.
