# A tab that missed a refounding showed void loads

**Found by** a reading of the page's code, in an independent test.

**How it showed.** A tab slept through a refounding, and the reopened round had as many auctions. It went on showing the void ones, so a bid went to another load.

**Cause.** The page told listings apart by their auctions' numbers, and clusters not at all.

**Mend.** The status counts the cluster's refoundings, and the page loads anew when that changes. Each of its requests names the count that it has seen, and gets 412 under another. A program can do the same with `If-Refoundings`.

A program that sends no such header, and does not list the auctions again after `void_from_round`, can still bid by the old numbers. The agent cannot tell which listing it went by.

**Test.** "A tab that has slept through a refounding shows the reopened round's loads" in `crates/agent/browser/absences.test.js`.
