# The gaps between auctions counted each shipper's private loads

**Found by** an independent test of secrecy and access.

**How it showed.** A carrier in no network saw the auctions 0, 5 and 7 of three shippers. So the first had four private loads, and the second one.

**Cause.** New loads got their ids by poster and reference, and auctions are numbered by id.

**Mend.** From protocol 15 on, a listing's private loads get their ids first, in the order of a hash of their rows, and the open ones follow as before. The hash is for carriers that are in some networks: by poster, the gap between two invitations would count the loads of the shippers between.

Private loads go first, and not last, since either shows only their total. A rule that gives out trucks in the order of auctions, as `freight` does, then serves a shipper's own network first. Among one shipper's private loads of one round, the order is no longer that of their references.

**Test.** `the_gaps_between_loads_count_no_posters_private_ones` in `protocol`.

**Left.** A second reader found two checks weaker. The client's test of networks no longer has private and open loads in turn, and the lab's oracle takes the order of ids from the product's `Turn::of`.
