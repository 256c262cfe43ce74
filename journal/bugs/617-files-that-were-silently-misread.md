# Files that were silently misread (findings 316 to 321)

**How it showed.** An independent check uploaded files as dispatchers keep them. `Fuel %` of 28.5 became $28.50 a mile. A row with `withdraw` TRUE was saved as a live bid. Terms under `Reserve Price` were left out. An open quote in a column of notes
swallowed two rows, and the answer was "saved". One Windows apostrophe turned `Montréal` into `MontrÃ©al`. Meanwhile a first column `#`, `$ 1,500.00`, a title and `4 Mar 2027` were refused, and workloads took only one exact form.

**Cause.** [Entry 237](../237-a-board-from-types-alone.md) made the reader forgiving by dropping what it did not understand: signs in a heading, unknown columns, and bytes that were not UTF-8. Each drop was a guess that nobody was told of.

## The rule now

Whatever is not read is empty, a comment, refused, or named in a note. Bids, postings, listings and workloads share one reader.

| unknown columns | against it |
| --- | --- |
| Refuse all, as before entry 237 | Every real sheet has notes or a load number |
| Pass over all but near misses of a name | `Reserve Price` is no near miss, and `Budget` is not even alike |
| Pass over all, and say so | A program does not read notes, and the bid is saved by then |
| **Refuse one whose heading or cells suggest that it matters, and name the rest in a note** | Two short lists of English words, which cannot be complete. A note covers what they miss |

A column matters if it shares a word with one that is missing, has a word such as `cancel` or `currency`, has a cell such as `void`, or holds amounts while the terms are missing. A heading that begins with `#` is the way out, and also mends the
column of row numbers. `withdraw` is now obeyed in every file of bids.

**Headings.** A heading is a name and a rest. The rest must be nothing, the field's unit or an order of dates. So no list of foreign units is needed: `%`, `cents` and `€/mile` all fail alike.

**The header** is the line, and the delimiter, that name the most columns. Counting delimiters in the first line was fooled by a title. A line above it that looks like a row is refused, since sorting a sheet can put the header in the middle.

**Quotes.** Looking for a quote that never closes misses `"hot load` followed by `6" pipe`, which is valid CSV with the right number of cells. Refusing every line break would refuse notes of two lines. A cell is refused if it has a line break and as
many delimiters as a row needs. A long note of several lines can be refused wrongly, with a message that says why.

**Encoding** is one call, `str::from_utf8`. UTF-16 and Windows-1252 were read before and are now refused, with the line and "save the file as CSV UTF-8". `encoding_rs` is gone.

**Numbers.** A mark before exactly three digits has two readings. We first meant to refuse all those between semicolons. But then a rate of three places could not be written at all, since the advice, "write a point", was refused in its turn.
Now the decimal reading is taken if the other does not fit the type, and never the reverse: `42.500` hours is not 42,500. The refusal spells out both. An exponent is refused, since a spreadsheet drops digits when it writes one.

## Checks

A generator of variants rewrote one file each of bids, postings, a workload's bids and its auctions: 71, 75, 60 and 58 variants. None was misread. Besides exponents, it found pasted text refused without a cause: accents apart from their letters, and spaces that do not break.
Both are now read as they look, and any other unseen character is named by its number.

Reading a workload of 412,000 rows took 0.40 to 0.54 s of processor time in a development build, on a busy machine. The earlier reader's release build took 0.26 to 0.34 s. We did not compare like builds. Both gave the same results.
