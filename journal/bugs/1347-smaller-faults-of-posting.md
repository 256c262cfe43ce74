# Smaller faults of the posting side

**Found by** an independent test of the page.

**How it showed.** In the seven ways below.

**Cause.** The page knew nothing of loads outside their own tab, nor of a round's second window.

**Mend.** Each has its own.

| fault | now |
| --- | --- |
| An unsold posting could not become a load, and a file was refused only after its preview | It can, with `repost`. The preview is a true dry run |
| The form suggested a waiting load's reference | It asks for the highest load too |
| "Posting 500 is saved" outlasted its cancellation | It goes with it |
| While a round confirmed, the next one's rows said *Open* | They say *Listed*, and offer no amendment yet |
| *Only where I got something* listed dropped loads | After the answers, only the winner counts |
| A file over the quota had all its rows called wrong | The answer gives the quota, the room, and the first row beyond it |
| The upload's button named a round for loads | It says *Post until they are awarded* |

**Test.** `crates/agent/browser/postings.test.js`.
