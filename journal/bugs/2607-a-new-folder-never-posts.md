# 2607. After the migration, a new folder can refuse every posting

**Seen.** In `formats::twelve`, a new folder of a shipper answers a posting with 503: "the agent has yet to read the rounds from before the upgrade".
With eight copies of the test side by side, four answered rightly within half a second. The other four gave 503 six times in a row, over two minutes. Nothing is sent, so no load is awarded twice.

**Cause.** Not known. The wait is in `running_elsewhere`, for the rounds from before loads or for the reader of the rule's other version.

**Test.** None is expected to fail, since it is a race. That test accepts this one answer beside the refusal that it wants, and must stop doing so once this is mended.
