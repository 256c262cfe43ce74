# A standing bid for trucks was left out

**Found by** an independent test of the agent.

**How it showed.** Standing bids for one truck and for offers were both limited to loads from Virginia. When a load from Texas was auction 0, no trucks were stated, and the carrier won three loads.

**Cause.** A group's input is sent to the group's first auction, and the limits were tested against that auction alone.

**Mend.** It is stated in each group that has a followed auction within its limits. It goes first in its sheet, so a short quota cuts the offers and never the trucks. The preview counts the same auctions.

**Test.** `trucks_are_stated_although_another_lanes_load_comes_first` (cli).
