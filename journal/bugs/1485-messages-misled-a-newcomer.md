# Messages misled a newcomer

**Found by** a model's trial from the README alone ([journal 1245](../1245-a-newcomers-trial.md)), and an independent check of changing shards.

**Cause.** Each message was written where the fault is noticed, without regard to what the user had typed.

| how it showed | mend |
| --- | --- |
| `test` on a folder said "Is a directory", and gave syntax errors for a `.test.toml` | Every command that reads a rule says which file to name |
| A rule for four operators was declined without advice | The refusal gives the line to write |
| `unwrap_or` got no hint | It suggests `or` |
| An agent that awaited admission printed nothing | It logs that once |
| `admin shards` advised `--disk` or `--memory`, which it lacks | It says that they are options of `admin limit` |
| *To confirm* had an empty column *With* | The column is *Trading with*, and is there only if some party has a profile |
| `demo --serve` blamed the options for another build's folder | It names that cause too |

**Tests.** `advice` in `cli`, and "confirming and dropping" in the browser. The demo's wording has no test.
