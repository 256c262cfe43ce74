# Silence, or an open input, could steer a release without an endorsement (finding 1434)

**How it showed.** The documents admitted it. The compiler trusted who had bid, and accepted a lot that is drawn from one party's open input and from sealed bids. A second, independent reading found both true gaps in P55.

**Cause.** Presence has the label `{read: all, trust: all}`, and an open input was held only against other open ones.

**Mend.** `labels::silence` refuses a rule in which the presence, count or slots of an input that is never endorsed steer the release of another's secret. Any `endorse` of the input accepts its senders' silence too.
A plain `endorse` is refused for an open input that meets another party's sealed bid of its stage. The author seals it, or writes `endorse .. to {read: all, trust: all}`.
`guessing_game` now seals its first guess, which an operator could have shown to Bob.

**What failed.**

| idea | outcome |
| --- | --- |
| Presence is as untrusted as the value (7a49b5c8) | 28 of 45 examples were refused, `lane` among them. An `endorse` leaves no trace on presence in the core form, and to give it one would change every hash |
| Any row of an unendorsed list steers what is done for that row | It refused `private_load`, which only answers each carrier that asks. A private release for each row is now allowed |
| Tell a lot from an announcement by its operations | Not built. `if hers { his } else { !his }` is a lot, and has the form of a filter |

**Cost.** Some rules that the previous release took need one more `endorse`, or `read: all` in one, before they are deployed again. Its `vetted` and `guessing_game` are among them. A rule that is deployed runs on, and its agents still explain it.

**Tests.** `choices` (compiler). Its first two were expected to fail.
