# The colleagues' port: one stranger kept the others out, and an impostor can get a token (finding 1438)

**How it showed.** The documents admitted both. A second, independent reading found the first a true bug, and that no mend of ours can end the second.

## The connections, which are mended
**Cause.** A new connection displaced the oldest that had shown no token, whoever had made it. So 512 from one machine ended every colleague's handshake.

**Mend.** The address that has the most loses its oldest. It costs a count of at most 512 for each connection while the port is full. The last 256 addresses that have shown a token to this process each keep six more.
Until its handshake has ended, a colleague at a new address looks like any stranger. So one who has 512 addresses, or shares the colleague's, is then for a firewall.

**Test.** `one_machines_connections_keep_no_other_machine_out` and `no_number_of_addresses_keeps_a_colleague_from_coming_back` (agent). `no_number_of_addresses_keeps_out_a_colleague_at_a_new_one` is expected to fail.

## The certificate, which stays
The agent signs its own certificate by default, and a colleague may pass the browser's warning without comparing the fingerprint.

A browser that has been told of no certificate sees the agent and an impostor alike, and runs the page of whichever answers. That page reads all that the link holds. So neither a fingerprint in the link, a key exchange in the page nor a link that works once can help: the impostor uses it first.
The only safe default is to refuse without `--certificate`, which ends the documented command, and leaves the warning in place for any certificate that an office signs itself. A program that follows the manual checks the certificate, and is safe.
