# 1727: A shipper's agent did not start once its folder had another name

**Found by** an independent test of the mends.

**How it showed.** It exited at every start, and so it did after one changed byte in its list of references. That came with the mend of 1401.

**Cause.** The file's checksum covered the name of the user's own folder, and the file that was made anew was refused too.

**Mend.** The list has a subfolder of its own, and is made anew properly.

**Tests.** `a_new_folder_knows_what_the_ledger_has_forgotten`, which failed before, and `so_does_the_command` (cli).
