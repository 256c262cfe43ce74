# A new folder posted what had been awarded or cancelled

**Found by** a review of the documented limits.

**How it showed.** A file of loads was sent to a new or restored folder, five or more rounds after its loads had ended. The agent took it, and an awarded load could go to a second carrier.

**Cause.** The guard read the folder's own archive, and the four listings that the ledger remembers. It took a round that it had not seen for one without postings.

**Mend.** `postings::history` reads every round since the party's admission, under every version of the rule, from the listings that the client makes again from the records. It keeps one fate for each reference: its first award, or else the last that became of it. The agent, the phone and `bidder` share it. No new posting is taken until it has been read.
A file of loads is refused for an awarded, cancelled or running reference. A posting by hand needs `reaward` or `revive`, which `repost` does not imply.

**Other ways.** All were weighed on paper. The list of awards has no cancellations, and `bidder` has no such list. To wait for the results of every closed round would let late results stop all posting, so a request waits only for those of its own references. A set of references in the ledger would grow for ever.

**What went wrong.** The file was first kept in the bidder's folder itself, whose name its checksums then covered. A copy under another name took it for damaged, emptied it, and stopped on the empty file. `verify/history/confirming.py` found that. It has a folder of its own now.

**Cost.** A new folder, and an upgraded one, asks once about each past round that its archive lacks, and answers 503 until then. A program that uses an awarded reference again needs a new flag. The agent holds every awarded and cancelled reference in memory.

**Test.** `loads::references::a_new_folder_knows_what_the_ledger_has_forgotten` (cli).
