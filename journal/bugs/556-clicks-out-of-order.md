# A bid from the page was signed after the withdrawal that followed it (finding 256)

**How it showed.** An independent tester attacked the mend of [220](520-an-upload-that-was-overtaken.md). While the agent was paused, the page amended a bid and then withdrew it. The amendment won in 11 auctions of 12, and in all 12 if the withdrawal came through `agent.sock`.

**Cause.** Before each change the page asks for a serial. A paused agent answered those questions in any order. And a page's change got its position only after that round trip.

**Mend.** A page asks one such question at a time, so its serials rise with its clicks. Each change also names its page, and the last answer that the page had at the click. It gets 409 if another page's or program's request has come since and been signed in one of its slots.

**Test.** `a bid that is held up does not outrank its later withdrawal`, by the page and by a program, in the browser tests. Both failed before. In the tester's script the withdrawn bid now won in none of 12, either way.

**Cost.** A click gets 409 if a program used its slot after the page last heard the agent, even though the click was later. A program's earlier request still outranks a click if the agent accepts its connection only after the page's two round trips. That was later shown and mended ([269](569-a-click-overtook-a-backlog.md)). Findings [270](570-a-complaint-that-nobody-saw.md) and [271](571-a-stalled-question.md) also followed from this mend.
