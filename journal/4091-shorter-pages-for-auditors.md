# Shorter pages for auditors

The protocol's pages had 27,200 words, and the threat model with `SECURITY.md` 6,100. Each mend had added a case to a rule, until many rules could be read only beside their code.

| option | verdict |
| --- | --- |
| Tighten the sentences | They were too dense already |
| Drop whole rules | The code cites nearly all of their labels |
| **Keep every rule, with the conditions that safety rests on** | Chosen. Timers, sizes and special cases stay in the modules, which each section names |

- The table of some 80 messages and their costs is gone. It was counted by hand, and nothing checked it. The four principles and each sender's allowance remain. It is `docs/protocol/messages.md` at aa7379d8.
- The threat model's bounds on cheating at the close, on retired keys and on floods went to `docs/protocol/cheaters.md`. Users get one line on each.
- The arguments were hardly cut, since each step is needed.
- The protocol's own terms are one table of 18. Any other is defined in the one section that uses it.
- `verify/docs.py` saw only labels of one digit, and so missed rules such as G10 and Q12.

The price is that an auditor who wants a constant must now open the module.
