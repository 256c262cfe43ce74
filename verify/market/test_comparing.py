"""The comparison finds each planted error, and none in a true account."""

import unittest

from comparing import Orders, Standing, View, broken_orders, differing_keys, untruths
from exchange import Auction, Deal

DEAL = Deal(Auction("lane", 3, 0), "shipper-0", 1005, "carrier-0")
AWARD = {"deployment": "lane", "round": 3, "auction": 0, "reference": 1005, "parameters": {"shipper": "shipper-0", "miles": 1005}}
AWARD["outputs"] = {"winner": "carrier-0"}
LOAD = {"reference": 1005, "state": "awarded", "run": {"round": 3, "auction": 0}}
MADE = {"type": "award.made", "key": "a", "data": AWARD}
ENDED = {"type": "load.awarded", "key": "b", "data": LOAD}
SHIPPER = View("shipper-0", "lane", [AWARD], [MADE, ENDED], [LOAD], [])
STANDING = {"terms": {"limits": {"miles": {"min": 1000}}}, "won": 1}
CARRIER = View("carrier-0", "lane", [AWARD], [MADE], [], [STANDING])


class Comparing(unittest.TestCase):
    def test_the_truth_passes(self):
        orders = Orders({Standing("carrier-0", "lane", 1): 1}, {1006: "it was cancelled"})
        found = [*untruths(SHIPPER, {DEAL}), *untruths(CARRIER, {DEAL}), *broken_orders(orders, {DEAL}), *differing_keys([SHIPPER, SHIPPER])]
        self.assertEqual(found, [])

    def test_each_untruth_of_a_folder_is_found(self):
        planted = {
            "its awards lack": SHIPPER._replace(awards=[]),
            "its awards wrongly have": SHIPPER._replace(awards=[AWARD, AWARD]),
            "its events lack": SHIPPER._replace(events=[ENDED]),
            "its events wrongly have": SHIPPER._replace(events=[MADE, MADE, ENDED]),
            "has the reference None": SHIPPER._replace(awards=[AWARD | {"reference": None}]),
            "is waiting, and the record": SHIPPER._replace(loads=[LOAD | {"state": "waiting"}]),
            "names the run": SHIPPER._replace(loads=[LOAD | {"run": {"round": 1, "auction": 0}}]),
            "its events are []": SHIPPER._replace(events=[MADE]),
            "counts 0 wins": CARRIER._replace(standing_bids=[STANDING | {"won": 0}]),
        }
        for words, view in planted.items():
            with self.subTest(words):
                [found] = untruths(view, {DEAL})
                self.assertIn(words, found)
        self.assertEqual(len(list(differing_keys([CARRIER, CARRIER._replace(events=[MADE | {"key": "c"}])]))), 1)

    def test_each_broken_order_is_found(self):
        orders = Orders({Standing("carrier-0", "lane", 1): 1}, {1005: "it was cancelled"})
        twice, ended, capped = broken_orders(orders, {DEAL, DEAL._replace(auction=Auction("lane", 5, 0))})
        self.assertIn("awarded 2 times", twice)
        self.assertIn("though it was cancelled", ended)
        self.assertIn("has won 2, with a cap of 1", capped)
