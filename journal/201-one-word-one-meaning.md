# One word, one meaning

## The problem
The code had grown a private dialect. A reader who knew MPC or BFT could not search it for the words of those fields, and the same word
often meant several things. We listed every top-level type outside the tests: 224 names were defined more than once. Most of those are harmless,
such as `Error` and `Config`. But `Pace`, `Seat`, `Claim`, `Line` and `Place` each named unrelated things, and "sealed" meant both signed and encrypted.

## What we chose
The [glossary](../docs/glossary.md) takes the field's word wherever there is one: incarnation for life, availability ack for hold, triple for prepared product.

- **Sheet, book, window, receipt, shard and motion stay.** They are short, and the nearest words of the field (batch, log, epoch) already mean other things here.
- **Round stays with the auctions**, although in MPC it means a round of communication. It is in options and JSON keys, which never change. The other is an exchange.
- **Carry, stock, seat and rush stay**, and are marked as our own. We found no word of the field that says the same.
- **A type may share its name with another if both mean the same kind of thing**, each within its module, as `Message` and `Error` do.
- **Older journal entries are not rewritten.** The glossary's last table translates their words.

## What a trial of the renames showed
Replacing text cannot tell the types of one name apart. So the trial marked each definition as deprecated, and took its uses from the compiler's warnings.
Words inside longer names, and words in prose, were replaced as text. Four things needed more care than we had expected:

- Five JSON keys and five `--patience` options took their names from fields. Each needs an attribute that keeps the old name.
- A local variable can be renamed to a name that its function already has, and then hides that one without any error. The trial checks each function for this.
- "Life", "hold", "place" and "clear" are also plain English, as in "a sign of life". Prose is changed only in listed phrases or outside listed exceptions.
- The planted bugs, and the script that builds other releases, quote the source. They have to be renamed along with it.
