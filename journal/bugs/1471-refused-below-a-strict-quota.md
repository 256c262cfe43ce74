# A party is refused below its strict quota (finding 1471, open)

**How it showed.** A review of the documents and the journal listed it. Under a strict quota, a party can be refused below it after lost disks or colliding uploads.

**Cause.** What a process has drawn counts whether or not it arrived, since a cheater could hold it.

**Mend.** None has been tried yet.

**Test.** `bids_that_were_lost_with_a_disk_take_nothing_from_a_strict_quota`, in `client`, is expected to fail.
After two quotas were signed and lost with their disks, the operators show no sheet, and one bid is refused. Crashes and colliding uploads have no such test.
