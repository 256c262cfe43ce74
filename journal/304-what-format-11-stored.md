# Keeping what format 11 stored

Postings and the shuffle raise the format to 12, and what users stored must open in every later release. The migration cannot be tested against folders that new code wrote, and CI cannot afford to build the
old release, which takes 25 CPU-minutes. So 5a4d5fe7 wrote a small cluster before any byte changed, and [`verify/formats`](../verify/formats/README.md) keeps it with its script.

It is kept twice, at 174 kB each. A migration may want the rules retired first, and only the old release can do that. But retiring lets the seeds of the secret state be erased in time, and an operator may also come
with a cluster that was simply stopped. The old release then cleared the open round too, so the results that must follow from the old state are known without trusting the new code.

One carrier of each rule has read no result. Its private outputs can be had only through the old seeds and its identity key, which is the case that a migration is most likely to lose.
