# Leads in the language, the compiler and the engine

The mends of 37, 57, 91 to 93, 113 and 114 were attacked by someone who had not written them. That found [128](bugs/428-a-loop-chose-a-literals-type.md),
[129](bugs/429-names-that-look-like-an-item.md), [130](bugs/430-a-recipient-was-sent-dropped-bids.md) and two more ways of [91](bugs/391-the-budget-for-time.md). These leads were ruled out.

- **The order that `sort_by` gives to empty slots** follows what they hold. No party sees it: a list is compacted and blanked before it leaves, and `prices.sort().count()`
  and its kin send the same bytes whatever was dropped (`no_recipient_is_sent_a_dropped_bid`). It decides which draw a row gets, but every draw is uniform and secret.
- **Another source that exhausts `check` (92).** 20 files with long labels, senders, paths, types, claims, errors and 25 stages were accepted or refused in under 2 s and 440 MB.
  `explain` took at most 560 MB on the five largest that were accepted.
- **Another way to reorder a record (114).** 20 expressions, through optionals, nested records, assignments, loops, sorts and groups, were refused or gave what the reference says.
  `{ price: adjusted, ..offer }` still goes by `sender` first, as a replaced field keeps its place. The reference says so.
- **A keyword as the name of a field, after a long comment (113).** The parser refuses it. Prose can still read as a statement that lacks its `;`, such as `output price to all`, which no
  accepted program has.
- **Another quick fix that names a reader (57).** 21 slips were put to the language server. None in a label or among recipients got a fix. A misspelt role after `from`, or a
  variable that a label names later, still gets one, as any name does: the label itself stays as it was written.
- **Another file that `fmt` spoils (93).** Of 300 examples with their indentation gone, comments near column 80, CRLF or a size near the limit, none was accepted before `fmt` and
  refused after it.
- **`Footprint::result_bytes` a few bytes too low.** It held for the outputs and carries of 2,894 random programs, stage by stage and in all. By reading, it leaves out a carry's key
  and lengths, and counts state once for all stages. Each auction is priced 8 KiB higher than that, and 512 bytes for each parameter, and no record is refused by it.
