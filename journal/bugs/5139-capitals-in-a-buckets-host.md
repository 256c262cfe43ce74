# A bucket whose host has a capital letter takes no record (open)

**Found** by an independent test of the cold store, against rclone's S3 server.

**How it showed.** With the endpoint `http://Store.Test:9000`, every write got `SignatureDoesNotMatch`, and no record moved to the bucket. Six endpoints in lower case worked. The last release did the same. Each was run once.

**Cause**, likely but not confirmed. The host is signed in lower case, and sent as it was typed.

**Proposed mend**, not tried. Put the endpoint's host in lower case once, in `crates/cold-store/src/real/bucket.rs`, before it is either signed or sent.

**Test.** None yet.
