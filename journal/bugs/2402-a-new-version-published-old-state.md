# A new version of a rule published a party's secret state

Under `budget`, a buyer deposited a sum that only it may read. The administrators began a version that differs in one line, `declassify balance to {read: all}`.
The buyer accepted nothing, and every carrier got the sum. While each version was a deployment of its own, no state crossed, so this could not be.

State went on if its type, key and mechanism agreed. Nothing looked at what the new version *releases*.

| option | verdict |
| --- | --- |
| Drop all secret state | Every new version would lose the deposits |
| Ask the state's owner | State has none. It mixes many parties' bids |
| Demand the same releases, as `explain` lists them | Built in f428aa5c, and lost. A version can keep `declassify best.sender`, and choose `best` by one bit of the balance |
| Demand the same program | Chosen. No release ever carried secret state into another program, so users lose nothing |

Public state goes on wherever its type and key agree. To hand a secret to a changed program would take the consent of all who fed it, or a proof that its releases tell no more.
