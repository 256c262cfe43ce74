# Silence, or an open input, can steer a release without an endorsement (finding 1434)

**Mended** by [finishing the third attempt](../2362-silence-pins-and-tables.md). What follows is how it stood before.

**How it showed.** The documents admitted it. The compiler trusts who has bid, and accepts a lot that is drawn from one party's open input and from sealed bids.

**Why it is not mended.** If presence were untrusted, every rule would need to endorse it, and the previous release's rules would be refused. The lot could be refused by itself.

**A second, independent reading** finds both true gaps in P55, though each result is the central program's and each release is one that its labels allow. We built both mends, and kept neither.

| commit | rule | of the 45 examples that stand alone |
| --- | --- | --- |
| 7a49b5c8 | Whether a single input was given is as untrusted as its value | 28 are refused, `lane` among them |
| 3cc376c4 | An open input may not meet another party's sealed one of its stage | `vetted` is refused, as any rule with a harmless announcement would be. So is `guessing_game`, rightly: an operator can show Bob the first guess |

`guessing_game` now seals that guess.

**A third attempt** (da9df883) lets any `endorse` of an input cover its presence, and has an announcement say that it is one, with `endorse .. to {read: all, trust: all}`. It refuses both rules of the tests, and spares deployed ones.
It is unfinished. It also refuses `private_load`, which only answers each carrier that asks, and the `endorse` that it demands for a count draws the warning `unused-endorse`. The previous release's `vetted` would need an edit too.

Left to try: finish that, by telling a list's slots from its length.

**Test.** `silence_steers_no_release_without_an_endorsement` and `no_lot_is_drawn_from_an_open_input_and_a_sealed_one` (compiler) are expected to fail.
