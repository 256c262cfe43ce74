# Input that could be read in two ways

Trials with files and requests as people send them gave three kinds of wrong bid, and several needless refusals.

## A file names its round or its loads

An old file bid on whatever had its numbers in a later round ([1404](bugs/1404-an-old-file-of-bids.md)). Samples of the last 200 files caught copies, but not on another folder, not after an edit, and never a withdrawal. They are deleted, with the page's guess from a file's date. 4760f03e has both.

| option | against it |
| --- | --- |
| Demand `round` in every row | It refuses files that name their loads, as the manual has advised |
| Take any parameter as naming a load | A column `equipment` or `shipper` alone agrees with many other loads |
| Demand that the cells fit just one listed auction | It needs the whole listing, and says nothing of the round in which the file was made |
| **Demand `round`, or a parameter that is text, a date or a number** | One such cell can agree by chance. A whole file of them hardly can, and one row that differs refuses the file |

A withdrawal without its round is now compared with its load. With the round it is not, so that a bid on the wrong load can be taken back by the same rows.

## A unit counts wherever it is said (2102)

`All rates in CAD` was refused above the headings, and passed over below them. `Rate Type` = `Per Mile` bid $2.15 for a whole trip. The cause was that each place had its own check, or none. Now `table::units` reads all text that is passed over: titles, remarks, headings and cells.

| option | against it |
| --- | --- |
| Refuse every unknown column | Real sheets are full of them, and the manual promises to pass them over |
| Use the titles' list of words in every cell | It refuses "2 days early" and "detention $50 per hour" |
| **In free text, look for a currency, "in UNIT", or a rate that no other amount precedes** | A list of words is never complete |

Under a heading that announces units, such as `Ccy` or `Rate Type`, the list is turned round: only a cell that is known to change nothing is taken. A unit in the heading of a column of amounts is that column's own.

## JSON is read in one place (2103, 2140)

A key that was given twice took its last value. `json_text::parse` refuses it, and the agent passes every body through that before its route, so no route can forget. CSV cells, the command line and `workload.json` use it too.
The same pass gives `24.0` as `24`, and composes accents. Doing that in the reader of values would have left out `auction`, `slot` and every other number of the API. It costs one more parse of each request.

An exponent in a cell is taken if all digits before the point are written, as in `1.850E+03`. `1.85E+03` is still refused, since a spreadsheet writes 1,854 so.

A webhook's certificate from `openssl req -x509` is marked as an authority, and the TLS library lets none be a server. A verifier of our own could accept it. We kept the library's, and the failure now says how to make the certificate.

## The API's description (2141)

Widening `reference` to strings overwrote its `null`. A dry run's answer had no schema. A tuple had `"items": false`, which is valid, but stops a common generator.
