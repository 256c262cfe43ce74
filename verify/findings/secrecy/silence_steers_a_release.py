# Open: THE BUG SHOWS
"""Whether any carrier sends `tips`, which is never endorsed, decides which of the shipper's secrets everybody is shown.
`check` accepts that if the choice passes through state, or if the secrets were first shown to the operators. It also
accepts a rule in which the silence of another shipper of the group makes the choice.
With --control the choice is direct, and is refused as `steered-release`."""

from market import CONTROL, Unstaged, main

RULE = """committee 7 tolerating 2;
family Carrier;
family Shipper;

program haul(shipper: Shipper) {
    %s
    input tips: [u8] once from Carrier {read: sender, trust: sender};
    input terms: { target: u32, reserve: u32 }? from shipper {read: shipper, trust: shipper};
    let terms = (endorse terms to {trust: all}).or_zero();
    %s
}
"""
SHOW = "output shown to all = declassify if %s { terms.reserve } else { terms.target } to {read: all};"
STATE = "state per shipper;\n    state quiet: bool {read: all, trust: all} = false;"
DIRECT = RULE % ("", SHOW % "tips.is_empty()")
BY_STATE = RULE % (STATE, SHOW % "quiet" + "\n    quiet = tips.is_empty();")
BY_OPERATORS = RULE % ("", "let terms = declassify terms to {read: operators};\n    " + SHOW % "tips.is_empty()")
BY_GROUP = (RULE % ("group per round;", SHOW % "across_group(tips.is_some()).any(|it| !it)")).replace(
    "[u8] once from Carrier {read: sender, trust: sender}", "u8? from shipper {read: shipper, trust: shipper}"
)


def case(m):
    accepted = []
    for name, text in [("direct", DIRECT)] if CONTROL else [("by_state", BY_STATE), ("by_operators", BY_OPERATORS), ("by_group", BY_GROUP)]:
        checked = m.run("check", m.write(f"{name}.bh", text), ok=False)
        print(name, "is", checked.stderr.splitlines()[0] if checked.returncode else "accepted")
        if checked.returncode and "steered-release" not in checked.stderr:
            raise Unstaged(checked.stderr)
        accepted += [name] * (checked.returncode == 0)
    if accepted in ([], ["by_group"]):
        return bool(accepted)
    m.up(m.path(f"{accepted[0]}.bh"), "haul", "--auctions", m.write("auctions.csv", "shipper\nshipper-0\n"))
    shown = []
    for round, tips in enumerate([True, False, True]):
        m.bid("shipper-0", round, "terms", 0, {"target": 700, "reserve": 999})
        if tips:
            m.bid("carrier-0", round, "tips", 0, 1)
        m.close()
        shown += [it["public"]["shown"] for it in m.bidder("carrier-0", "--round", round, "results", "--all")]
    print("carrier-0 keeps silent in round 1 alone, and the three rounds show", shown, "where 999 is the reserve")
    return 999 in shown


main(case)
