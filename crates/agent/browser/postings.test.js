// What the page says of a shipper's postings is true, and nothing that has ended comes back unasked.

import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, test } from "node:test";
import { run, until, visitAgain } from "./visit.js";

const LANE = { origin: "Dallas", destination: "Laredo", distance: 430, pickup: "2099-03-02", equipment: "Van", weight: 18000 };
const COLUMNS = `reference,${Object.keys(LANE)},terms.reserve,terms.max_transit`;
const UNTIL = "2099-03-01T12:00";
// No made-up carrier is this cheap.
const TERMS = { reserve: 5, max_transit: 24 };
const TRUCK = { linehaul: 1, fuel: 0, transit: 1, trailer: "Van", payload: 45000, available: "2020-01-01" };
const rowOf = (reference) => `${reference},${Object.values(LANE)},${Object.values(TERMS)}`;
const postingOf = (reference) => ({ reference, parameters: LANE, inputs: { terms: TERMS } });

async function shipper(context, ...options) {
  const visit = await visitAgain(context, "--auctions", "1", "--as", "shipper-0", ...options);
  const { page, ask, see, close, folder, admin } = visit;
  await see("#posting-form", "Post for round 2");
  return {
    ...visit,
    repeatUntil: page.getByLabel("repeat until"),
    suggests: (reference) =>
      until(`the form suggests ${reference}`, async () => (await page.inputValue("[name=reference]")) === reference),
    async open(round) {
      await close();
      await see("#window", `Round ${round}`);
    },
    async cheapCarrier() {
      const bidder = ["bidder", join(folder, "cheap")];
      const { stdout: key } = await run([...bidder, "init", "--cluster", join(folder, "cluster.toml"), "--deployment", "freight"]);
      await admin("admit", "freight", `carrier-900=${key.trim()}`);
      return async (reference) => {
        await until(`${reference} is open`, async () => (await ask(`loads/${reference}`)).state === "open");
        const { round, auction } = (await ask(`loads/${reference}`)).run;
        await run([...bidder, "--round", `${round}`, "bid", "offers", `${auction}`, JSON.stringify(TRUCK)]);
      };
    },
  };
}

describe("a shipper's loads", { concurrency: 2 }, () => {
  test("a lasting load is not called cancelled while it can be won", async (context) => {
    const { ask, see, button, answer, open, cheapCarrier } = await shipper(context);
    const win = await cheapCarrier();
    await ask("loads?first_round=3&last_round=9", "POST", [postingOf(500)]);
    await open(2);
    await open(3);
    await button("Amend terms 500").waitFor();
    await button("Cancel 500").click();
    await answer("Cancel the load");
    await see("#posting .fate", "To be cancelled, unless it is awarded first");
    await win(500);
    await open(4);
    await see("#posting .fate", /^Awarded.*carrier-900/);
  });

  // Finding 2105.
  test("a file that is sent again in the auction brings back nothing, and has nothing awarded twice", async (context) => {
    const { ask, see, button, answer, upload, open, cheapCarrier } = await shipper(context);
    const win = await cheapCarrier();
    const file = [COLUMNS, rowOf(1), rowOf(2)];
    await upload(file);
    await button("Cancel 2").click();
    await answer("Cancel the load");
    await see("#posting .fate", /awarded first\s*Post again/);
    await open(2);
    await win(1);
    await upload(file);
    await see("#posting .outcome", "It passed over 1 load that had ended.");
    await open(3);
    await see("#posting .fate", /^Awarded/);
    assert.deepEqual((await ask("loads")).counts, { awarded: 1, cancelled: 1 });
    assert.ok((await ask("rounds/3/auctions")).every((it) => it.reference == null));
  });

  // Finding 2104.
  test("a cancelled load is posted again on a question, and once that is won, only on a graver one", async (context) => {
    const { ask, see, enter, button, answer, open, cheapCarrier } = await shipper(context);
    const win = await cheapCarrier();
    const postAgain = async (round) => {
      await button("Post again 7").click();
      await enter("#posting-form", TERMS);
      await button(`Post for round ${round}`).click();
    };
    await ask("loads", "POST", [postingOf(7)]);
    await ask("loads/7", "DELETE");
    await open(2);
    await see("#posting .fate", /^Cancelled/);
    await postAgain(3);
    await answer("Yes, send it");
    await answer("Bring it back");
    await see("#posting-form", "Load 7 is saved");
    await open(3);
    await win(7);
    await open(4);
    await see("#posting .fate", /^Awarded/);
    await postAgain(5);
    await see("dialog", "This has been awarded already");
    await answer("Go back");
    assert.equal((await ask("loads/7")).state, "awarded");
    await button("Post for round 5").click();
    await answer("Tender it again");
    await see("#posting .fate", /^Saved/);
  });

  test("the form forgets what is over", async (context) => {
    const { page, ask, see, enter, button, answer, repeatUntil, suggests } = await shipper(context);
    await ask("loads?first_round=8&last_round=9", "POST", [postingOf(499)]);
    await suggests("500");
    await repeatUntil.first().fill(UNTIL);
    await button("Clear").click();
    await enter("#posting-form", { ...LANE, ...TERMS });
    await button("Post for round 2").click();
    await answer("Yes, send it");
    await see("#posting-form", "Load 500 is saved");
    await ask("loads/500", "DELETE");
    await page.getByText("Load 500 is saved").waitFor({ state: "hidden" });
  });

  test("a file of unsold loads runs again, and one beyond the quota is refused before its preview", async (context) => {
    const { ask, see, button, upload, offerFile, open, admin, repeatUntil } = await shipper(context);
    await admin("limit", "freight", "shipper-0", "--postings", "2");
    await ask("loads", "POST", [postingOf(1)]);
    await open(2);
    await open(3);
    await see("#posting .fate", /^Expired/);
    await button("Send to round 4").waitFor();
    await offerFile([COLUMNS, ...[7, 8, 9].map(rowOf)]);
    await see("#posting .outcome", /quota of 2 postings/);

    await repeatUntil.last().fill(UNTIL);
    await button("Post until they are awarded").waitFor();
    await upload([COLUMNS, rowOf(1)]);
    await see("#posting .outcome", "with 1 new load");
  });

  test("a load is posted while a round confirms, and is not called open before the next", async (context) => {
    const { see, enter, button, answer, close } = await shipper(context, "--confirm");
    await close();
    await see("#window", /confirm/i);
    await enter("#posting-form", { ...LANE, ...TERMS });
    await button("Post for round 2").click();
    await answer("Yes, send it");
    await see("#posting .fate", /^Saved, and waiting/);
    await close();
    await see("#posting .fate", /^Open as auction \d+Amend termsCancel$/);
  });

  test("a carrier is asked before a file undoes a withdrawal, and a dropped load is not among its gains", async (context) => {
    const { page, ask, see, answer, upload, tab, close } = await visitAgain(context, "--confirm", "--auctions", "5");
    const loads = await ask("rounds/1/auctions");
    const offer = (auction) => `1,${auction},${Object.values({ ...TRUCK, trailer: loads[auction].parameters.equipment })}`;
    const file = [`round,auction,${Object.keys(TRUCK)}`, offer(0), offer(1)];
    await see("#bidding h2", "5 open auctions");
    await upload(file);
    await see("#tally", "2 saved");
    await ask("rounds/1/bids/offers/1/0", "DELETE");
    await see("#tally", "1 withdrawn");
    await upload(file);
    await see("dialog", /Bring back 1 bid that you have withdrawn.*Line 3: Auction 1/);
    await answer("Bring it back");
    await see("#tally", "2 saved");

    await close();
    await see("#unconfirmed", "2 auctions");
    await ask("rounds/1/confirm", "POST", [0]);
    await ask("rounds/1/drop", "POST", [1]);
    await close();
    await tab("Results");
    await see(".tiles", "1with you as winner");
    assert.deepEqual(await page.locator("#results td:nth-last-child(3)").allTextContents(), ["$1.00", "$1.00"]);
    await page.getByLabel("Only where I got something").check();
    await until("one result is left", async () => (await page.locator("#results tbody tr").count()) === 1);
  });
});
