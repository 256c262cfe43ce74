# Open: are gone with no event
"""The shipper's line fails during an upload, which is answered 202. The round closes before the line is back. The new load then
vanishes from the list, the change is forgotten, and neither the feed nor the webhook has `posting.refused`.

Control: the line is back before the close.
"""

import time

from lib import CONTROL, Receiver, lane_load, lane_offer, main, say, until


def case(x):
    shipper, carrier = x.bare("shipper-0"), x.bare("carrier-0")
    receiver = Receiver()
    shipper.must("PUT", "webhook", {"url": receiver.url})
    shipper.must("PUT", "loads/PO-0?first_round=2&last_round=9", lane_load(100))
    rows = [{"reference": f"PO-{it}"} | lane_load(222, reserve=40000) for it in range(100)]
    # Only the upload itself has packets of this size, so the line fails just then.
    x.nft(f"add chain inet t large {{ type filter hook output priority 0; }}; add rule inet t large meta skgid {shipper.gid} meta length > 1000 drop")
    shipper.must("POST", "loads?first_round=2&last_round=9&replace=true", rows, codes=(202,))
    shipper.cut()
    x.nft("flush chain inet t large")
    say("its list has", shipper.get("loads?unchecked=true")["counts"])
    if CONTROL:
        shipper.heal()
        until("it is saved", lambda: (it := shipper.get("loads/PO-1")) and not it["pending"])
    x.close(carrier)
    carrier.auctions(1)
    if not CONTROL:
        shipper.heal()
    until("the shipper is back", lambda: shipper.window() == (1, 0))
    x.close(shipper, carrier)
    carrier.must("PUT", f"rounds/2/bids/offers/{carrier.auctions(2)[0]['auction']}/0", lane_offer(50000))
    x.close(shipper, carrier)
    shipper.await_results(2)
    time.sleep(2)
    loads = shipper.get("loads")
    say(
        "its list has",
        loads["counts"],
        "and the webhook has got",
        [(it["type"], it["data"]["reference"], it["data"]["parameters"]["miles"]) for _, it in receiver.heard],
    )
    say("round 0 shows", shipper.get("rounds/0/loads")[1])
    return len(loads["loads"]) < 100 and "posting.refused" not in receiver.types() and "99 loads and one change were answered 202, and are gone with no event"


main(case, "examples/lane.bh", "--members", 1)
