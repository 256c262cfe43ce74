# The search for a better gateway stalled at a silent one (finding 258)

**How it showed.** An independent tester attacked the mend of [240](540-a-gateway-that-is-cut-off.md). An operator had a stale gateway, a paused one and a good one, and two others were down. Of 24 bids that were given 9 s before the close, ten were refused as late. No close moved.

**Cause.** The client tried one other gateway at a time, waited 10 s for it, and then slept for 2 s, even while a bid was waiting.

**Mend.** The search of [257](557-every-gateway-is-cut-off.md) runs beside that one. It tries all the other gateways in turn, and gives each a second at first, or three round trips. That doubles with each pass in which none answers, up to 10 s.

**Test.** `a_silent_gateway_does_not_hold_up_the_search_for_a_better_one`, in `client`, fails without the mend. In one run of the tester's script all 24 bids won.

**Cost.** Each silent gateway on the way still takes a second.
