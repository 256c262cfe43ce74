# Leads on the bidder's side

- **A new schedule does not reset a shard's overtime.** It was real, and is [finding 107](bugs/407-overtime-outlived-its-schedule.md).
- **All bidders share one queue of questions about stored windows.** Each asker has had its own room since [finding 81](bugs/381-old-rounds-jammed-the-reader.md).
- **A new process believes an old calendar.** It was real, and is [finding 134](bugs/434-a-new-process-believed-an-old-close.md).
- **The agent's page still uses a port.** That gave findings [135](bugs/435-a-squatter-left-code-in-the-browser.md) and [136](bugs/436-a-reloaded-page.md).
- **Nothing tests how `results` reports an output that it cannot read.** There are [no such outputs any more](bugs/422-an-output-from-before-the-admission.md).
