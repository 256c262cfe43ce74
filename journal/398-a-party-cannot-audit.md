# A party cannot audit a running deployment (finding 98, open)

## How it shows
The documents promise that anyone can fetch the public record and check it. Only `bulkhead run` writes a record that `bulkhead audit` can read.

## The cause
Only an administrator can read the log, and only a party can read the shards' records. Nobody in a real cluster holds both kinds of key.

## The mend to try
None has been tried yet. A gateway must pass on a party's questions about the log, at a price. The work that was [set aside](300-what-was-set-aside.md) did so, and found that
a question must leave the control node's queue when its asker hangs up.

## The test
`verify/scenarios/98-a-party-audits.sh` is expected to fail.
