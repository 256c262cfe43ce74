# Faults of the carrier's pages

**Open.** An independent test of the pages found these at f4d25702, and reproduced each. None has a test yet.

Each was reproduced on the load board. The worst come first. Unless it says otherwise, start with `bulkhead demo --serve`.

## 1. A standing bid for trucks withdraws other bids, and then stops limiting wins

Steps:
1. Keep a standing bid for van loads of 400 to 1,200 miles, cheap enough to win, with most wins 8. It places 8 bids, all saved.
2. Make a second standing bid. Choose the input "fleet", give 2 trucks, and leave the rest as it is. "Most wins" is then 1. Keep it.
3. Let the round close, and look at the next two rounds.
4. Bid low on five loads by hand, and let that round close.

Expected: the second standing bid states 2 trucks in each round, as the guide says. The first goes on bidding. The carrier wins at most 2 loads a round.

Got: seven of the 8 saved bids were withdrawn, with no question and no notice. After one win the trucks were no longer stated. The first standing bid never bid again, while its card said "Bidding" and "Won 1 of 8". The five bids by hand all won. The card for the trucks then said "trucks 2" and "Won 6 of 1". The preview had said only "It bids until it has won 1 auction".

## 3. A standing bid says "Bidding" when it cannot bid

Steps:
1. Let a standing bid on a lane reach its cap.
2. Keep a new standing bid on the same lane, under another name.
3. Watch this round and the next.

Expected: it bids, or its preview and its card say that the old one blocks it.

Got: the preview says "It covers 17 open auctions" and shows what "it would bid". The card says "Bidding" in green. It places no bid in either round. It starts only when the old one is removed. The guide has the rule, but nothing on the page says it.

The same happens if you follow only the origin "Dallas, TX" and keep a standing bid for Chicago. The preview says that it covers no open auction, without saying that this is because of what you follow. The card says "Bidding", and it bids nothing until you follow everything again.

## 4. A bid that cannot win is still saved with no question

Steps:
1. Use a laptop's window, such as 1366 by 650, 1280 by 800 or 1440 by 790.
2. Choose a reefer load. Type a usual price and a trailer that cannot haul it, or too small a payload, or a date after the pickup.
3. Press Enter, or "Seal and send".

Expected: a question before it is sent. This was listed as fixed.

Got: it is saved at once, and its row says "saved" like any other. There is a warning line at the foot of the form, but "Seal and send" is pinned over it. At 1366 by 650 the line is off the screen. At 1280 by 800 only its first line shows. At 1920 by 950 it can be read.

The warning is also wrong for a reefer on a van's load. It says "This bid may be unable to win", although the form says that a reefer may haul a van's load. That bid won.

## 5. Following a second city in small letters silently hides its loads

Steps:
1. Press "Choose what to follow", and give the origin "savannah, ga". This works.
2. Open it again, and add the line "memphis, tn".

Expected: the three open loads from Memphis, TN appear, or the page warns.

Got: the page says "You follow only those where origin is Savannah, GA or memphis, tn". It shows no load from Memphis, and no warning. The spelling is mended only for cities that are on the board at that moment.

## 6. The demo can run a round with no terms and no rivals (the cause of bug 4144)

Steps:
1. Start `bulkhead demo --serve --confirm --auctions 20 --window 600`.
2. While it starts, make four of its seven control nodes slow, as on a busy machine. Pausing them for 300 ms at a time, with about 25 ms between pauses, is enough. Stop that when the address is printed.
3. Bid $9 on four loads, and close the bidding.

Expected: the four loads are offered to the carrier.

Got: none was offered, in 4 runs of 10. Without the pauses, 37 runs of 37 were right. Two of the failed runs were examined. In both, none of the six made-up shippers had sent terms, and none of the five made-up carriers had sent an offer. The demo said nothing of that. The carrier's own bids were saved, so the result was right for what had been sent.

The likely cause, from the source: the demo asks for the round's auctions without first waiting for the round's loads to be listed, as the agent does. If three of the first five operators to answer are behind, it gets an empty list, and sends nothing for that round. This was not confirmed with a mended build.

## 7. A slip in the fuel rate is not questioned

Steps: on a load of 556 miles, give a linehaul of 700 and a fuel rate of 40, meaning 40 cents. Your other bids have 0.40.

Expected: a question, as for a linehaul that is far from the others.

Got: it is saved at once, as $40.000 a mile. That makes the bid $22,940. The board's row shows only the linehaul, and no total is shown anywhere.

## 8. The time left to confirm freezes when the agent stops

Steps: under freight_confirmed, wait until a load is offered to you. Stop the agent.

Expected: the notice goes on counting down, or shows no time.

Got: the notice stayed at "1:23 left" while the clock in the header went on to 1:13. The notice is the one that stays in sight when the page is scrolled.

## 9. An agent that is restarted during an outage shows none of the bids

Steps: stop three operators' workers. Send a bid and a withdrawal, which stay pending. Restart the agent, and open its new address.

Expected: the page shows the saved bids, and says that two changes are not saved, as it did before the restart.

Got: only "The cluster is unreachable", and any earlier awards. There are no tabs, no bids and no word of the unsaved changes. All came back, and was saved, when the operators returned.

## 10. The count of bids is wrong, and a row can show the wrong one

Steps and what was got:
- Under freight_confirmed, bid on five loads and answer three offers. The Auctions tab says "Your bids: 8 saved" and "5 open auctions". Each answered row says "and 1 more", even the dropped one.
- Bid in two slots of one load, and withdraw one. The row still says "and 1 more", on the board and under Results.
- Bid $800 in slot 0 and $760 in slot 1. The board and Results show "$800.00 and 1 more", although the cheaper one counts.

Expected: answers and withdrawn offers are not counted as further bids, and Results shows the offer that won.

## 11. Searching the awards for what the list shows finds nothing

Steps: under Awards, search for "round 1", "no. 5" or "758 miles", each of which is in a row.

Expected: that row, or those rows.

Got: no award matches. Searching for "5" alone finds all six. So an award cannot be found by the round and number that "New for you" gives.

## 12. A colleague's "Seen" clears the owner's news

Steps: have awards that the owner has not seen. A colleague who may bid opens the page and presses "Seen". The owner reloads.

Expected: "New for you" is still there for the owner.

Got: it is gone, with all ten awards that it told of.

## 13. Smaller faults

- While you read an earlier round under Results, the page jumps to the newest round at each close. Expected: it stays where you are.
- The origin filter finds no load for "savannah ga" or "savannah,ga", though four are open. It finds them for "savannah, ga".
- The bid form refuses a fuel rate of ".40", with "expected 0.000 to 65.535 dollars per mile, with no digit after decimal place 3". An uploaded file with ".40" is accepted.
- Opening the agent's new address after a restart loses the filters, and the notice that a bid was not sent.
- A file with two withdrawals, one for a load that has no bid, is previewed as "Send 2 bids to round 1? It withdraws 2 bids". It does not say which loads.
