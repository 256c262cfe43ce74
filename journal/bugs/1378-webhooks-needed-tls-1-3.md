# Webhooks never reached a receiver that has only TLS 1.2

**Found by** an independent test.

**How it showed.** Each delivery failed in the handshake.

**Cause.** The TLS library was built without TLS 1.2.

**Mend.** It is built with it, for webhooks and for cold stores, which had the same fault. Links between nodes and the colleagues' port still name TLS 1.3 alone.

**Test.** `a_webhook_reaches_a_receiver_that_has_only_tls_1_2` in `crates/cli/tests/cluster/agent/awards.rs`, which fails with 8ac24a05.
