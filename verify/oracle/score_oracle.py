#!/usr/bin/env python3
"""The rule of examples/business/score.bh in the clear. It plays a workload that was made for `lane`.

score_oracle.py WORKLOAD            prints the right results
score_oracle.py WORKLOAD RESULTS    compares RESULTS with them; exits 1 on any difference
"""
import json
import sys
from pathlib import Path

import oracle

CENTS_AN_HOUR = 250
CENTS_A_LATE_HOUR = 2_000


def score(auction, terms, offers):
    if not terms:
        return {"winner": None}, {}
    [terms] = terms
    for offer in offers:
        offer.time = offer.transit * CENTS_AN_HOUR + max(offer.transit - terms.max_transit, 0) * CENTS_A_LATE_HOUR
        offer.score = min(offer.linehaul + offer.fuel * int(auction.miles) + offer.time, oracle.U32_MAX)
    eligible = [offer for offer in offers if offer.score <= terms.reserve]
    if not eligible:
        return {"winner": None}, {}
    best = min(eligible, key=lambda offer: (offer.score, offer.transit))
    second = min((offer.score for offer in eligible if offer.party != best.party), default=terms.reserve)
    deal = {"price": second - best.time, "transit": best.transit}
    return {"winner": best.party}, {best.party: deal, auction.shipper: deal}


if __name__ == "__main__":
    oracle.RULES["lane"] = oracle.RULES["score"] = score, ["terms", "offers"]
    match sys.argv[1:]:
        case [folder]:
            for result in oracle.results(Path(folder)):
                print(json.dumps(result, separators=(",", ":")))
        case [folder, path]:
            sys.exit(oracle.compare(oracle.results(Path(folder)), path))
        case _:
            sys.exit(__doc__)
