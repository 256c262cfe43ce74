# One sheet for an operator that is not ready

## The problem
Under overload workers answer `NotReady`, and the client took that as a reason to send the sheet again sooner: after 50 ms, then 100, and so on. It did so for every pending sheet, which is one of the causes of finding 304.

## Options
| option | |
| --- | --- |
| Send once on a link, and repeat only on a new link, a refusal or a move | Not built. A link that stays up can still lose a sheet: a full queue drops it, and so does a gateway's relay. Workers would first have to report every drop |
| Treat `NotReady` as silence | Not built. No worker says when it is ready again, so a sheet could wait 8 s after a restart that moves no close |
| **Hurry only the latest sheet, for each operator and window** | The others follow as soon as that operator gives any other answer. They keep their slow repeats |

It is the latest sheet, and not the first, since a sheet is hurried less each time. A new bid would otherwise wait on an old one's long pause.

## What it gains
With 50 sheets, and three operators that are not ready for half a second, each of those was sent 200 sheets before. Now it is sent fewer than 100. The price is that the other sheets are saved one receipt and 50 ms later.
We did not measure the overload itself.

## What is left
- Sheets are still repeated on a timer, from 2 s up to 8 s.
- Appeals are repeated once a second at least, and never back off further. A worker forgets an early appeal when the rush begins, and must have it again by then.
- An answer to a repeated sheet counts as a sign that the operator is working through the later ones. If it has dropped those, only a few of them are repeated in each pause.
