# A list of awards, colleagues' tokens, and numbers that keep their digits

A trial of the page as a new user found that awards could be seen only round by round, that only one person at one machine could use an agent, and that the API's 64-bit
numbers were rounded by any plain JavaScript client. Every bid's `version` is one: it is the time in microseconds times 4,096, about 2⁶².

## What an award is

| option | against it |
| --- | --- |
| an output called `winner` | an auction rule in Rust |
| a mark in the language | every rule must change, for the sake of one list |
| every result that concerns the party | a carrier loses most of its bids |
| by types: an output names the party, or it gets something that is not zero | a rule that tells losers their rank has those listed too |

We took the last, since its mistakes hide no award that an output gives the party. It goes by the shape and not by the JSON, or a shipper could put `carrier-3` into a string and so into that carrier's list.

Results have no time. The moment of fetching would give a week's awards one date after a week away, so we take the scheduled close where the schedule covers it.

The list has its own folder, with a file for each window that brought an award. Deriving it from the archive would need no second copy, but two versions of a rule have results
at once, and their order would then differ after a restart. A stream could not resume. The file is written before the results and named for its window, so a crash between the two repeats nothing.
We chose the stream over a webhook, which needs a queue, retries, a signing key, and an agent that dials out.

## Where a lasting token counts

The owner's token is new at each start, because another user can take the plain port while the agent is down. Our first plan took colleagues' tokens on that port too. But an open page
sends its token four times a second, so whoever took the port would have had a token that works for good. So they count only over TLS, and the owner's counts only on the owner's machine.

Read-only goes by the HTTP method, so a route that is added later is closed from the start. A revocation also ends streams and requests that are under way. Otherwise a dismissed colleague could keep
an open stream, or hold back a request's body and bid with it later.

## Digits

| option | against it |
| --- | --- |
| every 64-bit field is always a string | `"reference": "17"`; and either the language's JSON changes for the oracle and all commands, or each route must convert by shape |
| a string only beyond 2⁵³ − 1, in one layer over all answers | the type is "integer or string" |

We took the second: no route can forget it. The union is honest, and the generated client's compiler refuses to use such a field as a number, which the test checks.
