# Files lost what they said of who may see a load

**Found by** three independent tests: of access, of files, and of the shipper's page.

**How it showed.** A file of carriers to remove had one number in another column, and that carrier stayed in. `Do Not Use` in a column `status` was invited. A file of headings emptied a network. A column `Private` or `offer to`, or `network` under a rule without networks, got a note, and the load went to all. The page's preview did not say who would see a load.

**Cause.** The reader's rules for unknown columns and remarks were written for prices. A list of parties also threw its notes away.

**Mend.** In a list of parties every row counts, and only columns that say who a party is are passed over. A list of bad words was rejected here, since a column such as `Insurance OK` can have any name. A file of loads has too many harmless columns for that, so it refuses headings, cells and titles that speak of an audience. A heading in another language is still only noted.

The preview counts the loads for each audience. An empty cell still leaves a reference its network, or a slip would open a private load. The page's menu has an entry that opens it.

**Open, with no test.** A later independent test showed that the lists of words err both ways. `Marketplace: No`, `Publish: No`, a note `Private load for Acme` and a title `PRIVATE - do not post` go to all, a row `# MC 2` is invited, and a row of sums called `Week 2` can be taken for a load.
Harmless columns such as `Carrier Notes`, `Dock Access` and `Approved By` are refused. We left those words in the list, since without them `Carrier` or `Access` would open a load to all, and a `#` before the heading ends the refusal.

**Tests.** `audiences.rs` in `language`, and `networks.test.js`.
