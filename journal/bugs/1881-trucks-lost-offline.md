# Trucks were lost offline, and later bids were kept

**Found by** an independent test of the clients.

**How it showed.** Offline, a carrier stated one truck and bid on two more loads. Another tab took over. The bids were saved, the limit was gone, and the carrier won three loads.

**Cause.** Before it signed a group's input, the agent always asked the operators for the whole listing. Other bids need only what it knows, so they were signed first.

**Mend.** It no longer asks. Only the auctions up to the bid's own tell whether that is its group's first, and those never change. If it lacks one of those it must still ask, so a round's later bids now wait until a group's input is signed or has failed. Withdrawals do not wait.

**Cost.** In that case later bids wait for up to 20 s in an outage. If the group's input then fails, they are refused with it. A bid that is made after that refusal is signed.

**Test.** "Trucks that are stated offline limit the bids that follow" in `crates/wasm/browser/unsaved.test.js`, and those in `crates/agent/src/arrivals.rs` and `crates/agent/src/tests/groups.rs`.
