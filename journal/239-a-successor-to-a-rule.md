# A successor to a rule

To change a rule, the administrators deployed it anew and admitted every party again by its key. Each party had to hear of it some other way, and to point its folder at a rule that it had not been shown.

| option | against it |
| --- | --- |
| change the program within a deployment, from some round on | every part that assumes one program for a deployment would have to ask which; a party that does nothing would be bidding under the new rule |
| a successor shares its predecessor's table of admissions | roles may be numbered otherwise, and quotas that fill one rule's capacity need not fit another's |
| only the command line copies the admissions | nobody is told, and a key that is revoked while the motion waits for approvals gets in |
| one motion links two deployments and admits a list, which the ledger checks against the old one | the list must fit in a motion: about 20,000 parties |

We took the last. Workers compute nothing new.

- **Pad keys** are derived for a deployment, so none carries over, and no sheet of one version counts in the other.
- **Quotas** go through the same check as any admission. The command keeps a chosen quota, and works a default out again.
- **A revocation** follows the key into later versions. An administrator who revokes a stolen key should not have to know that it was copied.
- **Persistent state** does not carry over. Its parties agreed to what the old rule releases of it, and some of them may never accept the new one.
- **Standing bids** stop. They were prices under other terms of secrecy.
- **A false successor** needs three operators. It rides in the calendar and is believed as a retirement is, so there is no new message. It is final, so cheaters cannot side with a slow operator to take it back.

Acceptance is a file in the party's folder and not an entry in the log. Only the party's agent can sign its bids, so the operators have nothing to enforce.

## Two traps

Rounds count from 0 again. A colleague's open page, or a script, could bid in "round 1, auction 5" of a rule that it has never seen. So a request can name its deployment, the page always does, and the request
keeps to that version while it runs. For the same reason the id `500-0` of the stream of results would have skipped a successor's first 500 rounds. Ids now name the deployment.

The notice compares what `explain` says of each release. A change deep in a function can leave those sentences as they were. So the notice never says that nothing has changed, and has the diff of the source.
