# Open: THE BUG SHOWS
"""In a group, one shipper's open number meets another shipper's sealed one, so the other can fit its number to it and fix
the lot. `check` accepts the rule. With --control the sealed numbers come from carriers, and it is refused as `open-endorse`."""

from market import CONTROL, Unstaged, main

RULE = """committee 7 tolerating 2;
family Carrier;
family Shipper;

program draw(shipper: Shipper) {
    group per round;
    input open: u8? from shipper {read: all, trust: shipper};
    input sealed: %s;
    let (open, sealed) = endorse (open, sealed) to {trust: all};
    let lot = open.or_zero() ^ across_group(%s).fold(0 as u8, |lot, it| lot ^ it);
    output lot to all = declassify lot to {read: all};
}
"""
OF_SHIPPERS = RULE % ("u8? from shipper {read: shipper, trust: shipper}", "sealed.or_zero()")
OF_CARRIERS = RULE % ("[u8] once from Carrier {read: sender, trust: sender}", "sealed.first().or_zero().value")


def case(m):
    checked = m.run("check", m.write("draw.bh", OF_CARRIERS if CONTROL else OF_SHIPPERS), ok=False)
    print((checked.stderr or checked.stdout).splitlines()[0])
    if checked.returncode and "open-endorse" not in checked.stderr:
        raise Unstaged(checked.stderr)
    return checked.returncode == 0


main(case)
