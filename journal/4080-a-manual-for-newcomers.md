# A manual for newcomers

## The problem

Each mend had added a sentence to the users' pages, and each call for a shorter manual had made those sentences denser. The result was true, and could not be read: "An idle agent contests no command of another device." The glossary had 242 terms. No page showed one auction from start to end.

## The options

| option | result |
| --- | --- |
| Shorten the sentences again | Not tried. That is how the pages came to be as they were |
| Move the cases to a second, long manual | Not tried. A fact would have two owners, and nobody would keep the second true |
| Keep what a reader must decide or do, and give each case to the place where it is met | Chosen |

We sorted each sentence by asking what happens to a reader who does not know it.

- If the product would refuse and say why, the sentence went. Most of the compiler's conditions and the API's 409s are of that kind.
- If a program may rely on it, it went into the route's OpenAPI description or the command's help.
- If the reader would lose a load or a secret in silence, it stayed, often in bold: a cancelled load can still be awarded, silence drops an offer, a fleet holds for one round, and an empty row withdraws.
- If it explains a mechanism, it is for the protocol's pages.

## The numbers

Words by `wc -w`.

| part | before | budget | after |
| --- | --- | --- | --- |
| concepts and glossary | 4,268 | 1,900 | 1,553 |
| trading | 9,104 | 5,000 | 4,485 |
| the API and webhooks | 4,653 | 3,000 | 2,552 |
| writing rules | 12,136 | 9,000 | 8,377 |
| limits | 2,568 | 1,300 | 1,056 |

The grammar (about 450 words) and the definitions of a report (about 200) moved beside their code, and about 1,000 words went into OpenAPI and the help. These are not counted.

The first drafts of the trading and rule pages came out over 1,000 words under their budgets. They had lost facts that no message would tell, such as how a type that the author did not write grows. Those went back in.

## What following the guides showed

- The limits said that a load needs a running agent, runs in every second round and cannot be changed. None of that was true any more.
- `bidder withdraw-all` and `upload` fail without `--round` in a folder that has not listed the auctions. The guides did not say so.
- The board's two demos shared one folder. Whoever tried the shipper first came back as a carrier with 2,000 made-up bids.
- The page said of a reference "Only you see it". Operators see it too.

## What is left

One word still has two meanings where the product prints it: `explain` counts "exchanges" of messages, and the compiler calls a struct a "record" and a revealed value a "release". The pages say so where the reader meets them.
No newcomer has read the result. The cold read was its author's.
