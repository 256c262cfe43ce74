# A folder's own name was not synced

**How it showed.** An independent check traced the commands' system calls. It saw no sync of `bidder.toml`, nor of the folder above a new data folder or a bidder's folder.
A power cut soon after could take the settings, or the whole folder with its key and its synced journals. Nobody saw that happen.

**Cause.** A journal syncs its file and the two folders above it. The commands that made those folders synced nothing higher up, and wrote their small files plainly.

**Mend.** `bulkhead folder`, `bidder init` and `keygen` sync the name of every folder that they make. A bidder's settings and its last listing are written to a draft,
synced and renamed. `configure` and `up` sync the cluster's and the operators' files.

**Test.** `verify/scenarios/synced_files.sh` notes each sync that those commands make.

**Cost.** A few flushes in commands that run once, and two in `bidder auctions`.
