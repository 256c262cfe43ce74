# 98: A party could not audit a running deployment

**How it showed.** The documents promise that anyone can fetch the public record and check it. Only `bulkhead run` wrote a record that `bulkhead audit` could read.

**Cause.** Only an administrator could read the log, and only a party could read the shards' records. Nobody in a real cluster holds both kinds of key.

**Mend.** `bulkhead bidder DIR audit` fetches the log through the gateways and checks the record one window at a time. With `--out` it also writes the folder.

- A gateway keeps one question for each party, and parties take turns. It asks its control node one at a time, on a link of its own, since seals would wait in the feed
  behind old blocks. It goes on with a question whose asker has hung up: the work that was [set aside](../300-what-was-set-aside.md) dropped it, and so let one party fill a control node with links.
- A control node reads for one gateway at a time, and then rests 15 times as long, and 25 ms at least. A question leaves its queue when its link closes.
- The reader used to go on until five operators had nothing more. A party whose turn comes seldom would never get there while the log grows. Now each answer says where the operator's
  log ends, and the reader stops once it has as much as five first stated. One of those is an honest signer of every head that was published before. Administrators read in the same way.
- If five do not answer within `--patience`, the command fails, and says that the log may be cut short.

**Tests.** The scenario `98-a-party-audits.sh`, and `lab/tests/log/party_audit.rs`. In the latter, two gateways keep silent, cut the log short, or promise more and give forgeries.
And 640 parties flood two gateways of one operator: they get 40 answers a second in all, and an audit that needs that operator takes 16 s. The planted bug is `log-cut-short`.

**Cost.** A new kind of link, and one more request and reply for a bidder. The administrator's requests about the log have a new form. Each megabyte costs a handshake.
Every audit starts at the genesis, and all seven operators send it the log.
