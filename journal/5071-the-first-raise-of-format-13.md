# The first raise of format 13

**The problem.** A cluster starts on its format's first protocol, 14, and the mended rules are 15. A new cluster raises itself when all seven have logged their release, or three seconds after five have. A rule that was deployed in between would open its first rounds under the old rules.

| option | why not, or why |
| --- | --- |
| Start new clusters on 15 | The genesis has no field for it, and its bytes are pinned. An old log would replay under the wrong rules |
| Have the ledger refuse a first rule under 14 | The last release accepts one, so the two would part |
| Have nodes wait for the raise without end | Founders on the last release may never raise it |
| **Have nodes hold their approval of the first rule for up to 15 s** | Chosen. Nobody can be admitted before there is a rule. The timer decides no safety: after it the cluster is as one that is being upgraded |

A cluster that is migrated from format 12 has logged releases already, so it is raised once all seven run this release, or by `admin release`.

**Test.** `a_new_cluster_is_on_the_newest_protocol_before_it_has_a_rule`. `one_operator_keeps_no_new_cluster_on_an_old_protocol` used to wait until all seven had the first rule. The seventh now stops before that, so it waits for six. Its assertions are unchanged.
