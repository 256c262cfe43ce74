# The bidder's agent and its page

A bidder needs a page and an HTTP API, and an operator must not serve either: whoever serves the code can read
the bid. So both come from a process on the bidder's machine. That process can sign anything, which makes its
loopback port the easiest way into a bidder. All figures are from a dev build on a shared 32-core machine at a
load of about 60.

## Who may use it
These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| a Unix socket | browsers cannot use one, and there would be two doors to guard |
| a token in a cookie | cookies ignore ports, so any local user's server would be sent it |
| one lasting token | while the agent is down, another user can take its port and collect the token from a script |
| a bearer token, new at each start | taken. A script must read a file again after a restart |

The page gets the token in the address's fragment and keeps it in session storage, which does respect ports. The
file holds the whole header, because `curl -H @file` keeps it off a command line. `Host` and `Origin` are checked
too. What is left: after `kill -9` the files stay, and a squatter on the port would be sent the next *bid*. Only
authenticating the server would stop that, and plain HTTP cannot.
[Later](94-three-paths-from-a-fresh-clone.md) the socket was added after all.

## What an answer promises
- **A bid names its round.** "The current round" is a race, and auction 7 of the next round is another load.
- **503 means that nothing was sent.** The client's `submit` both waits for operators and signs, a large order
  on another thread, so a timeout around it could not say which had happened. `take_stock` now does all the waiting
  first. It also runs as each window opens, so a bid can be signed while the cluster is down.
- **Results reach the disk before the stream.** The stream only reads those files, so a slow reader needs no
  queue, and resuming after a restart is the same code as following.
- **A missing `value` is an error,** where the client takes it for a withdrawal.

A throwaway script bid from six threads into `tender`, whose book is public, with 1.5-second windows, while 2,
then 6, then all 14 nodes were killed. Over 21 rounds, all 4,316 bids that were answered 200 were in their round's
book, and none of the 288 that were answered 409.

## Quick with 2,000 auctions
The page is plain modules with no framework, since cargo must be the only build step. Redrawing after a search:

| | time |
| --- | --- |
| every row drawn | 276 to 365 ms for 2,000 rows, 70 to 78 ms for those of one shipper |
| 14 rows drawn, and pages | 3 to 12 ms, and the same with 50,000 bids held |

Pages are simpler than a virtual scroll, and rows may differ in height. From the click on a CSV upload to "saved"
on the screen took 144 ms for 2,000 bids and 490 ms for 50,000. The page asks for the status four times a second,
and fetches the whole list of bids when a counter in it moves. That is wasteful for a large bidder that sends
bids one at a time with the page open, and has not been measured.

## What we got wrong
- The demo printed its address before the agent had heard the schedule. The page said that the round closed "by
  hand", and a script found no window at all. The address now comes after the agent's welcome.
- Every form said "Seal and send". A screenshot of `battleship` showed that under a shot which everyone may read.
  Forms now warn of such an input, from the compiler's report of releases.
- A withdrawn bid was counted among the auctions "with a bid of yours". That too was seen only in a screenshot.

The page knows no rule, so it cannot know what winning is. It marks a result if a public output names the bidder,
or a private one is other than zero, no or none. That is right for a carrier in the four freight rules, and
overstates for `budget`'s buyer, whose balance is a private output.
