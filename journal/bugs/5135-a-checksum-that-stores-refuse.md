# A bucket that refused the newer checksum took no record

**Found** by an independent test, which looked for bugs that other projects have reported. It used a mock, and no real store was tried.

**How it showed.** Every write was answered with 400, so no record left the disk.

**Cause.** A bucket with Object Lock wants a checksum, so every write had `x-amz-checksum-sha256`. Some stores that speak S3 refuse that header.

**Mend.** Writes have `Content-MD5`, which Object Lock takes too. The library cannot add it, and the signature must cover it. So we add it, and then call the library's signer ourselves. A setting would have left the default broken for somebody.

**Tests.** `so_does_one_that_knows_none_of_the_newer_checksums`. `a_locked_bucket_takes_our_writes` used to require the newer header, and now requires the right MD5 under the signature.
