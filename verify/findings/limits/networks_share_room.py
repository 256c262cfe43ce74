# Open: THE BUG SHOWS
# Long: it takes three minutes
"""Once 128 shippers have filled their networks, no other can have over 128 carriers in all of its own.

Each of 128 shippers makes 8 networks of 4,096 carriers, as docs/loads.md allows. One more then makes its first, of 200.
With --control 127 do. It needs about 3 GiB of memory, and takes one to three minutes.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, CannotStage, Rig, main, say

FULL = 127 if CONTROL else 128


def play():
    with Rig() as rig:
        carriers = [f"carrier-{it}" for it in range(4096)]
        shippers = rig.deploy("examples/freight.bh", [f"shipper-{it}" for it in range(FULL + 1)], unused=carriers)

        def fill(shipper):
            shipper.start()
            codes = [shipper.ask("PUT", f"networks/list-{it}", carriers)[0] for it in range(8)]
            rig.kill(shipper.name)
            return codes

        codes = collections.Counter(code for own in ThreadPoolExecutor(8).map(fill, shippers[:FULL]) for code in own)
        say(f"answers to {FULL} shippers:", dict(codes))
        if set(codes) != {200}:
            raise CannotStage("a network was not made")
        return shippers[FULL].start().tell("PUT", "networks/first", carriers[:200])[0] != 200


main(play)
