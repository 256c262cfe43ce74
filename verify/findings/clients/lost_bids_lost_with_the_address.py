# Open: the receiver never heard of the lost bid
"""A carrier's receiver is down while a round is decided in which it wins one load and loses another. It comes back on another
port, as haul.py does, and sets the webhook again. It gets the award, and never `bids.lost`, though the agent ran throughout.

Control: it comes back on the same port, and sets the same webhook again.
"""

import http.server
import json
import threading
import time

from lib import CONTROL, lane_load, lane_offer, main, say, until


def case(x):
    shipper, carrier = x.bare("shipper-0"), x.bare("carrier-0")
    heard = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            heard.append(json.loads(self.rfile.read(int(self.headers["content-length"])))["type"])
            self.send_response_only(204)
            self.end_headers()

    def start(port):
        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        carrier.must("PUT", "webhook", {"url": f"http://127.0.0.1:{port}/", "lost_bids": True})
        return server

    server = start(8801)
    shipper.must("POST", "loads", [{"reference": "A"} | lane_load(100), {"reference": "B"} | lane_load(200, reserve=100)])
    x.close(shipper, carrier)
    carrier.auctions(1)
    carrier.must("POST", "rounds/1/bids/offers", [{"auction": it, "value": lane_offer(50000)} for it in (0, 1)])
    server.shutdown()
    server.server_close()
    x.close(shipper, carrier)
    carrier.await_results(1)
    time.sleep(1)
    start(8801 if CONTROL else 8802)
    until("the award comes", lambda: "award.made" in heard)
    x.close(shipper, carrier)
    time.sleep(8)
    say(heard)
    return "bids.lost" not in heard and "the receiver never heard of the lost bid"


main(case, "examples/lane.bh", "--members", 1)
