# A feed of events, and webhooks

## The problem
Tried as a broker would, the agent told other systems of awards only through a stream that they had to hold open, on its socket or with a token that reads every bid.
A transport system wants to be called. And the stream had no place for anything but awards.

## The feed
Awards were already a durable numbered list, with one file for each window, written once. That is now `batches.rs`, and the feed is a second such list.

| option | why or why not |
| --- | --- |
| Add other kinds to the list of awards | Their ids are documented to have no gaps |
| Merge several lists when they are read | A late result would change the order of what was already sent |
| Write an event in the same step as its award | Two files cannot be written at once, and awards from before this release would have none |
| **A follower of the list of awards** | A batch is named for its source, so the follower needs no cursor: it starts from the first award and skips what is there. A refounding restarts it, which gives `award.voided` for nothing |

An event's id counts in one folder, so a restored folder could use an id for something else. A receiver that dropped repeats by id would then lose an award. So `webhook-id` is a hash of what has happened: party, cluster, window and auction.

## The webhook
- **Standard Webhooks**, since receivers have libraries for it. The signature is one HMAC from aws-lc-rs, tested against the standard's own example.
- **hyper and rustls**, which the cold store links already. They follow no redirect and no proxy, which is what we want. With reqwest, both would have to be switched off.
- **One event to a request, and the cursor on disk after each.** Writing it after every hundred would save two syncs an event, but a kill would then send 1 to 99 again after 99. A receiver that only ever sees the last one twice is much simpler.
  The price is that a backlog moves at one round trip and two syncs an event. `GET /v1/events` gives 1,000 at a time to whoever needs more.
- **No event is given up.** Dead-lettering would break the order silently. The owner sees the failure, and can skip with `after`.

## The integration
Naming each request for its round is not enough: the listing may be longer after a kill, and a name that is used with other auctions gets 422. So the program stores each request with its name before it sends it.
The test kills it at the worst moment, between the agent's answer and its own note, and checks that all 1,000 bids keep their versions.

No test has an https receiver. Tried by hand, one with an unknown certificate got nothing. With `SSL_CERT_FILE` it got the event, and the standard's own Python library accepted the signature.
