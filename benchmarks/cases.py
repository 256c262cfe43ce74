"""The benchmark's cases: a rule, its traffic, and the network and faults that it is played under."""
from dataclasses import dataclass

WINDOW = "--window 60"
APART = f"{WINDOW} --rtt-ms 60 --mbit 1000"
VERY_FAR = f"{WINDOW} --rtt-ms 2000 --mbit 1000 --patience 3600"
# "Two faulty" is the worst of these four.
FAULTS = {
    "dead": "--fault kill:leader@0 --fault kill:3",
    "slow": "--fault slow:0 --fault slow:1",
    "lying": "--fault lie:0 --fault lie:4",
    "stalled": "--fault stall:leader@0 --fault kill:3",
}
BURSTS = {"5x-bids": "--bids 1000", "5x-auctions": "--auctions 10000"}
# Region with one dimension at Nation's size, or with more skew.
STRETCHES = {
    "parties": "--parties 10 --crowd 60000",
    "auctions": "--auctions 10",
    "bids": "--bids 11",
    "whale": "--whale 300000",
    "late": "--late 0.6",
    "burst": "--rounds 2 --burst 5",
}
RULES = ["lane", "capacity", "market", "tender"]
# Only gates of two inputs, as shallow as they are best made for 60 ms at 1 Gbit/s. This network has as many bits in
# flight as that one, but its round trip is too short for the cost model to choose wide gates.
NARROW = "--for-rtt-ms 1 --for-mbit 60000"


@dataclass(frozen=True)
class Case:
    rule: str
    # Arguments of `bulkhead-lab run`, or None for the central program alone.
    options: str | None
    # Arguments of generate.py.
    traffic: str = ""
    # A run counts only if every bid that was due so long before the close is saved.
    margin_ms: int = 250
    # One carrier sends so many of its bids at one moment of the closing rush.
    sheet_bids: int = 0
    # Nobody bids until shortly before the close.
    is_idle: bool = False
    # The traffic is that of nation.py, and not of generate.py.
    is_national: bool = False

    def option(self, name):
        words = (self.options or "").split()
        return words[words.index(name) + 1] if name in words else None


def all_cases():
    cases = {"60ms-healthy": Case("lane", f"{APART} --real-quotas")}
    for fault, options in FAULTS.items():
        cases[f"60ms-{fault}"] = Case("lane", f"{APART} --real-quotas {options}")
    # This leader sends its vote but not its block, which may keep the others waiting longer than silence does.
    cases["60ms-mute"] = Case("lane", f"{APART} --fault mute-leader:leader@-1 --fault kill:3")
    # Two cheaters flood one kind of message in each of seven rounds. What they add is the difference between these.
    seven_rounds = "--window 20 --rtt-ms 60 --mbit 1000"
    cases["60ms-7-rounds"] = Case("lane", seven_rounds, "--rounds 7")
    cases["60ms-7-rounds-overload"] = Case("lane", f"{seven_rounds} --fault overload:0 --fault overload:1", "--rounds 7")
    # These see the six later kinds too.
    cases["60ms-13-rounds"] = Case("lane", seven_rounds, "--rounds 13")
    cases["60ms-13-rounds-overload"] = Case("lane", f"{seven_rounds} --fault overload:0 --fault overload:1", "--rounds 13")
    for burst, traffic in BURSTS.items():
        for fault, options in FAULTS.items():
            cases[f"60ms-{burst}-{fault}"] = Case("lane", f"{APART} --cold {options}", traffic)
    for rule in RULES[1:]:
        cases[f"60ms-{rule}-healthy"] = Case(rule, APART)
        for fault, options in FAULTS.items():
            cases[f"60ms-{rule}-{fault}"] = Case(rule, f"{APART} {options}")
    for rule in RULES:
        # A bid that is still on its way at the close cannot be saved, so the margin grows by the delay.
        cases[f"1s-{rule}"] = Case(rule, VERY_FAR, margin_ms=1_250)
    # A round that is cleared as one, on one machine too.
    for fault, options in FAULTS.items():
        cases[f"60ms-fleet-{fault}"] = Case("fleet", f"{APART} {options}")
        cases[f"fleet-{fault}"] = Case("fleet", f"{WINDOW} {options}")
        cases[f"60ms-freight-{fault}"] = Case("freight", f"{APART} {options}")
    cases["60ms-freight-200-carriers-dead"] = Case("freight", f"{APART} {FAULTS['dead']}", "--members 200")
    cases["60ms-sheet"] = Case("lane", APART, sheet_bids=45_000)
    cases["60ms-chosen-lying"] = Case("lane", f"{APART} {FAULTS['lying']} --choose-versions")
    # 10,000 parties, 5,000 auctions and a million bids.
    region = f"{WINDOW} --rtt-ms 60 --mbit 10000 --choose-versions --follow miles --real-quotas"
    for fault, options in FAULTS.items():
        cases[f"region-{fault}"] = Case("lane", f"{region} {options}", "--scale 0.1", is_national=True)
    for name, scale in {"tenth": 0.01, "third": 0.033}.items():
        cases[f"region-{name}"] = Case("lane", f"{region} {FAULTS['lying']}", f"--scale {scale}", is_national=True)
    # A worker of a third operator is lost in the rush, while two operators are down. The close then moves.
    spare = f"{region} --workers 4 --spares 1 --fault kill:5@-30 --fault kill:6@-30"
    for fault, options in {"dead": "kill:0.1@-1", "paused": "pause:0.1@-1+40"}.items():
        cases[f"region-worker-{fault}"] = Case("lane", f"{spare} --fault {options}", "--scale 0.1", is_national=True)
    for name, traffic in STRETCHES.items():
        cases[f"region-{name}"] = Case("lane", f"{region} {FAULTS['dead']}", f"--scale 0.1 {traffic}", is_national=True)

    # What wide gates and the processor's instructions buy, and what they cost.
    cases["60ms-narrow-dead"] = Case("lane", f"{APART} {NARROW} {FAULTS['dead']}")
    for kernels in ["avx2", "portable"]:
        cases[f"60ms-{kernels}-dead"] = Case("lane", f"{APART} --kernels {kernels} {FAULTS['dead']}")
        cases[f"60ms-narrow-{kernels}-dead"] = Case("lane", f"{APART} {NARROW} --kernels {kernels} {FAULTS['dead']}")
    cases["60ms-naive"] = Case("lane", "--naive --rtt-ms 60 --mbit 1000")

    # On one machine, with no delay.
    cases["healthy"] = Case("lane", WINDOW)
    for fault, options in FAULTS.items():
        cases[fault] = Case("lane", f"{WINDOW} {options}")
    for fault in ["dead", "slow", "lying"]:
        cases[f"5x-bids-{fault}"] = Case("lane", f"{WINDOW} --cold {FAULTS[fault]}", BURSTS["5x-bids"])
    return cases | {
        "5x-auctions-dead": Case("lane", f"{WINDOW} --cold {FAULTS['dead']}", BURSTS["5x-auctions"]),
        "sheet": Case("lane", WINDOW, sheet_bids=45_000),
        "600s": Case("lane", "--window 600"),
        "600s-for-60ms": Case("lane", "--window 600 --for-rtt-ms 60"),
        "idle": Case("lane", "--window 200", "--bids 5", is_idle=True),
        "flat-out": Case("lane", ""),
        "singly": Case("lane", "--window 200 --singly"),
        "capacity": Case("capacity", WINDOW),
        "market": Case("market", WINDOW),
        "score": Case("business/score", WINDOW),
        "20-rounds": Case("lane", "--window 10", "--rounds 20"),
        "naive": Case("lane", "--naive"),
        "clear": Case("lane", None),
    }


CASES = all_cases()
