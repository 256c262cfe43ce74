# A bidder's folder that others could use (finding 133)

**How it showed.** An independent check ran `bidder init` on a folder that was there already, with mode 777. Other users could list it and read `bidder.toml`. They could also replace that file, with its
operators' keys, or the agent's socket, and so get the bids.

**Cause.** Only a folder that `init` made itself was private.

**Mend.** `init` and every later use shut other users out of the folder. They refuse one that is another user's or is shared, as `/tmp` is, and one that holds a file of another user, which could be a key that this user knows.

**Test.** `other_users_are_shut_out_of_a_folder_that_was_there_before`, in `crates/cli/tests/cluster/agent.rs`, fails without the mend.

**Cost.** Each command lists the folder once. Root can no longer use another user's folder.
