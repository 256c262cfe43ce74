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
    // Opens a round, once so many postings or withdrawals are saved for it.
    async open(round, count) {
      const saved = async () => (await ask(`rounds/${round}/postings`)).filter((it) => it.status === "saved");
      await until(`round ${round} has ${count}`, async () => (await saved()).length === count);
      await close();
      await until(`round ${round} is listed`, async () => (await saved()).every((it) => it.outcome));
    },
    async bidOnFirst(round) {
      const bidder = ["bidder", join(folder, "cheap")];
      const { stdout: key } = await run([...bidder, "init", "--cluster", join(folder, "cluster.toml"), "--deployment", "freight"]);
      await admin("admit", "freight", `carrier-900=${key.trim()}`);
      return async () => {
        const [{ outcome }] = await ask(`rounds/${round}/postings`);
        await run([...bidder, "--round", `${round}`, "bid", "offers", `${outcome.auction}`, JSON.stringify(TRUCK)]);
      };
    },
  };
}

describe("a shipper's postings", { concurrency: 2 }, () => {
  test("a lasting load keeps its terms, and is not called cancelled while it can be won", async (context) => {
    const { page, ask, see, button, answer, tab, open, bid, bidOnFirst } = await shipper(context);
    const win = await bidOnFirst(3);
    await ask("loads?first_round=3&last_round=9", "POST", [postingOf(500)]);
    await open(2, 0);
    await open(3, 1);
    await button("Amend terms 500").click();
    await bid(null, { reserve: 4 });
    await see("#panel", "This auction is load 500, which would run again with its old terms");

    await tab("My postings");
    await button("Cancel 500").click();
    await answer("Cancel the load");
    await see("#posting .fate", "To be cancelled, unless it is awarded first");
    await win();
    await open(4, 1);
    await see("#posting .fate", "Too late to cancel");
    assert.equal(await page.locator("#posting .fate", { hasText: /^Cancelled|Post again/ }).count(), 0);
  });

  test("a file asks before it brings a cancelled posting back, and an awarded one is called so", async (context) => {
    const { ask, see, button, answer, upload, open, bidOnFirst } = await shipper(context);
    const win = await bidOnFirst(3);
    await upload([COLUMNS, rowOf(1), rowOf(2)]);
    await button("Cancel 2").click();
    await answer("Cancel the posting");
    await see("#posting .fate", /^Cancelled/);
    await upload([COLUMNS, rowOf(1), rowOf(2), rowOf(3)]);
    await see("dialog", /You have cancelled this.*Line 3: reference 2 was cancelled/);
    await answer("Go back");

    await open(2, 2);
    await ask("rounds/3/postings?repost=true", "POST", [postingOf(1)]);
    await open(3, 1);
    await win();
    await open(4, 0);
    await see("#posting .fate", "carrier-900");
    await button("Post again 1").last().click();
    await button("Post for round 5").click();
    await see("dialog", /This has been awarded already.*Reference 1 was awarded in round 3/);

    await answer("Post it for a second award");
    await button("Cancel 1").click();
    await answer("Cancel the posting");
    await see("#posting .fate", /^Cancelled\s*Its earlier run stands/);
    await open(5, 1);
    await see("#posting .fate", /^Cancelled\s*Its earlier run stands/);
  });

  test("the form forgets what is over, and a cancelled load runs again as a new one", async (context) => {
    const { page, ask, see, enter, button, answer, open, repeatUntil, suggests } = await shipper(context);
    await ask("loads?first_round=8&last_round=9", "POST", [postingOf(499)]);
    await suggests("500");
    await repeatUntil.first().fill(UNTIL);
    await button("Clear").click();
    await enter("#posting-form", { ...LANE, ...TERMS });
    await button("Post for round 2").click();
    await answer("Yes, send it");
    await see("#posting-form", "Posting 500 is saved");
    await ask("rounds/2/postings/500", "DELETE");
    await page.getByText("Posting 500 is saved").waitFor({ state: "hidden" });

    await ask(`loads?expires=${new Date(UNTIL).toISOString()}`, "POST", [postingOf(501)]);
    await button("Cancel 501").waitFor();
    assert.equal(await button("Change 501").count(), 0);
    await button("Cancel 501").click();
    await answer("Cancel the load");
    await see("#posting .fate", "To be cancelled, unless");
    await open(2, 2);
    await button("Post again 501").click();
    await see("#posting-form", "Load 501 has ended, so this is a new one with the reference 502");
    await repeatUntil.first().fill(UNTIL);
    await enter("#posting-form", { reference: 501 });
    await button("Post until it is awarded").click();
    await see("#posting-form .bad", "Load 501 has ended as cancelled, and does not run again");
    await enter("#posting-form", { reference: 502 });
    await button("Post until it is awarded").click();
    await open(3, 1);
    assert.equal((await ask("rounds/3/postings"))[0].reference, 502);
  });

  test("a file of unsold postings becomes loads, and one beyond the quota is refused before its preview", async (context) => {
    const { ask, see, button, answer, upload, offerFile, open, admin, repeatUntil } = await shipper(context);
    await admin("limit", "freight", "shipper-0", "--postings", "2");
    await ask("rounds/2/postings", "POST", [postingOf(1)]);
    await open(2, 1);
    await open(3, 0);
    await button("Send to round 4").waitFor();
    await offerFile([COLUMNS, ...[7, 8, 9].map(rowOf)]);
    await see("#posting .outcome", /quota of 2 postings for the round has room for 2 more.*Line 4:/);

    await repeatUntil.last().fill(UNTIL);
    await button("Post until they are awarded").waitFor();
    await upload([COLUMNS, rowOf(1)]);
    await see("dialog", "was not awarded");
    await answer("Post again");
    await see("#posting .outcome", "My loads has 1 new load");
  });

  test("while a round confirms, the next is not called open, and only loads are taken", async (context) => {
    const { ask, see, button, open, close, repeatUntil } = await shipper(context, "--confirm");
    await ask("rounds/2/postings", "POST", [postingOf(1)]);
    await open(2, 1);
    await see("#posting .fate", /^Listed as auction \d+, after this window$/);
    assert.ok(await button("Post for round 3 after this window").isDisabled());
    await repeatUntil.first().fill(UNTIL);
    assert.ok(await button("Post until it is awarded").isEnabled());
    await close();
    await see("#posting .fate", /^Open as auction \d+Amend terms$/);
    assert.ok(await button("Send to round 3").isEnabled());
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
