# A webhook or a bucket whose first address was dead was never reached

**Found** by an independent test, which looked for bugs that other projects have reported.

**How it showed.** A name had two IPv4 addresses, and the first dropped packets. The agent delivered no event in 150 s, and a node moved nothing to its bucket.

**Cause.** The HTTP client tries a family's addresses in turn, and the kernel tries the first for 127 s. Our own time limit ended the call first, and the next call began again.

**Mend.** Both clients have a limit for connecting, which the library shares out among the addresses: 15 s for a webhook, and 20 s for a bucket. Each new connection still waits out the dead address's share.

**Tests.** `a_name_whose_first_address_drops_packets_is_reached_at_its_next` in `cold-store`, and `webhook-dead-first-address.py`.
