# Reading it as a newcomer

The two paths in ARCHITECTURE.md were followed by their modules' documentation, with the code of the main steps. Both
run forward, and every crate depends only on those before it in the tables. What slowed the reader was words.

- *Window*, *shard*, *sheet* and *life* were used before anything said what they are. ARCHITECTURE.md now does.
- A `Desk` was three things on one bid's way: what a client has signed (now `Register`), who is taking bids (now
  `Seat`, as in the control node), and the worker's loop, which keeps the name. In the client, a `carrier` was the
  courier and `carriers` were sheets.

## Dead code
The compiler does not warn of an unused `pub` item. A search by name found 2. Marking all 2,810 public functions,
constants and fields `#[deprecated]` in a copy, and listing those that drew no warning, found 6 more, with names like
`clear` and `line`. All 8 are gone, and so are three dependencies that nothing used.

One was `Interface::admits_parameters`, a check that a listing's words are well formed. It could have been called before
a control node approves a listing, at the price of compiling the program there again. But a node approves only what its
own administrator hands it, and `admin list` makes the words from the program's types, so the check could not fail.

## Said twice
A search for repeated lines found next to nothing: signatures of traits, and `experiments/`. What was repeated had been
written differently each time, and [had come to behave differently](94-three-paths-from-a-fresh-clone.md): three CSV
readers, three ways to lock a folder, three to reach a cluster as its administrator. Each is now one.

## Left as it is
| by hand | why |
| --- | --- |
| the minimum cut | it must stop after so many steps, with a cut that is still correct |
| the worker's `Latest` | Tokio's `watch` wakes in an order that no seed can replay |
| Merkle trees | about 90 lines, and their form is part of what is signed |
| the page of metrics | 30 lines write a snapshot. A library's registry would want the values kept a second time |

`Shape` still means three things: the type of a bid, the layout of a computation's triples, and whether a circuit is small
or shallow. They rarely meet in one file.
