# A cheating operator chooses the addresses that its peers dial (finding 1441, open)

**How it showed.** The documents admitted it. It can aim their TLS handshakes anywhere.

**Why it is not mended.** Nothing follows a handshake with another key than the operator's, so no bid or result is at stake. Operators move workers without their peers' help, so limiting the addresses takes a new setting. It was not built.

**A second, independent reading** finds a true bug within the model, which breaks no promise. It concerns only workers, since a bidder dials nothing but the gateways in its cluster file.
Refusing private addresses where routes are announced would not end it, since a host name can resolve to any, and operators may share a private network. Each operator would have to list the networks that its peers may use, which a firewall does today.

**No mend exists without such a list.** Only a handshake tells whether an address is a peer's. Until then, a cheater that names a stranger's machine looks like an honest operator that has moved a worker there, and that one must be dialled.

**Test.** `a_cheater_cannot_choose_any_address_for_its_peers_to_dial` (control) is expected to fail.
