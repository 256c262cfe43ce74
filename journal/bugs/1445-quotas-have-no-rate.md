# A dense rush had timely bids refused (finding 1445)

**How it showed.** In the benchmark, a rush of more sheets than a worker can check left bids unsaved that were within their quotas.

**Cause.** A quota bounds a round's sheets, and not how late they may come.

**Mend.** A sheet is in time if it was read before the close, and its signature is [verified afterwards](../2202-commit-first-and-check-afterwards.md).

**Test.** `the_workers_take_all_that_the_quotas_allow_however_fast_it_comes`, in the lab, was expected to fail, and now wants every sheet saved.
Three tests beside it had required that overload refuses sheets. They now require that it refuses none, and that the last verdict takes over 2 s, which shows the overload.
