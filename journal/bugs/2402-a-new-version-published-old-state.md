# A new version of a rule published a party's secret state

Under `budget`, a buyer deposited a sum that only it may read. The administrators began a version that differs in one line, `declassify balance to {read: all}`.
The buyer accepted nothing, and every carrier got the sum. While each version was a deployment of its own, no state crossed, so this could not be.

State went on if its type, key and mechanism agreed. Nothing looked at what the new version *releases*.

| option | verdict |
| --- | --- |
| Drop all secret state | Every new version would lose the deposits |
| Ask the state's owner | State has none. It mixes many parties' bids |
| Demand the same computation behind each release | Nearly any change of an auction changes what a budget is compared with |
| Demand the same releases, as `explain` lists them | Chosen |

Each release that depends on the variable must have an old one's expression, type and recipient, or go to somebody who was told the variable itself. `explain` follows a value through other state too.
A version can still change what a released name is worked out from. That takes five operators' approval of its source, and three can read every bid anyway.
