# Two versions gave out one name, and no succession passed again (finding 1363)

**How it showed.** An independent test of governance found it. Both registrars had given out `carrier-100001`, and every later `admin succeed` was declined whole.

**Cause.** Each registrar counted by itself, and a succession knew no other name for a party than its old one.

**Mend.** Linked versions now share their numbers, and `admin admit` refuses a name that another version has for another key. Versions can still clash before they are linked, and some have. So a succession gives a party whose name is taken a new number, and prints it.
It does the same where two accounts would share a number in different roles, which would make a rule drop an honest bid as a broker's own. The ledger checks those numbers again when it enacts the motion.

**What else we looked at.** Numbers for the whole cluster would rule out every clash, but each rule's accounts are documented to begin at 100,000. Leaving the party out would break the promise that `succeed` admits all.

**Cost.** Such a party has another name in the successor. A new version can no longer be used to give a bare party's name to another key.

**Test.** `a_succession_gives_no_two_accounts_one_number` (protocol), and `a_party_whose_name_is_taken_in_the_successor_gets_another` (cli).
