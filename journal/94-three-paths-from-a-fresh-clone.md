# Three paths, from a fresh clone

An independent trial followed the documents as an author, a bidder and an operator would, at commit 51b1d8c, and then
made the slips that people make. Every documented step but one worked as written: the tutorial, the language server,
curl, the Python script, the page in Chromium, Ctrl-C, SIGTERM, and the runbook's drill (37 s). The trouble was all
beside the path. The systemd units and the three editors were not run.

## Stumbles that cost something
| what happened | now |
| --- | --- |
| `bidder upload` of a file with only the column `auction` **withdrew every bid in it**, and said "saved". The agent refused the same file | There were three CSV readers. One is left, `workload::table`, with the agent's rules |
| `generate --out bids`, copied from the examples' page, **replaced the tutorial's hand-written bids** | It refuses a folder that holds a workload |
| `admin list` with a gap in its numbers hung. Its motion stayed approved, to be enacted if the gap was ever filled | It is refused before anything is approved |
| For the tutorial's leak, the compiler advised `{read: shipper}`. Following that, it advised `{read: winner & best.sender}` | It names all the output's recipients as the author wrote them: `{read: shipper \| winner}`. Our snapshots had no such case |
| A bid from the wrong party was left out of `eval` and `run` without a word | A warning names the first, and counts them |

## Stumbles that cost time
- `explain --html haul.bh`, as the tutorial suggested, took the program for the page's name.
- `--admin-key` was refused after `admin deploy`, where the runbook leads one to put it. It and `--cluster` now go
  anywhere, or in the environment.
- Errors named the wrong line after a blank one, and in a workload with CRLF. Spaces after commas were refused.
- `admin close --stage 3` hung, `admin` waited for the others in silence, and `demo --serve` ignored `--cluster`.
- A control node logged nothing until the ceremony was over, so one that had been given another operator's key looked
  well. It now says who it is.
- `status` said of an open round that it "is closed by hand". `evidence` had no `--json`.
- Many arguments had no help. A test now asks for it.
- CI ran neither the drill, nor "Bidding by hand", nor the commands on the examples' page. It does now.

## Whoever takes the agent's port
Once the agent is killed, another user can listen on its port. The token that they are sent is dead, but the next bid
is not, and [the first design](85-the-bidders-agent.md) left it at that. Weighed on paper:

| option | |
| --- | --- |
| a second process that removes `agent.url` | dies in the same `kill` or power cut, and races the next start |
| `agent.url` as a link into `/proc` | Linux only, and no help to a script that has read it already |
| a Unix socket in the bidder's folder | **taken, for programs.** Nobody else can bind there, and it needs no token. The guide's examples use it |
| a second secret, which only answers carry | **taken, for the page.** It asks for the status before each bid, and sends nothing unless the answer has that secret |

What is left: a program that uses the port is as exposed as before. So is a page that is reloaded from the stranger, or
whose agent dies between the status and the bid.
