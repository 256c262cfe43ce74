// What the page says of a shipper's postings is true, and nothing that has ended comes back unasked.

import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, test } from "node:test";
import { holdRequests, run, until, visitAgain } from "./visit.js";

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
    countAwards: async () => (await ask("awards")).filter((it) => it.reference !== null).length,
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

  test("a file that is sent again in the auction, and after it, has nothing awarded twice", async (context) => {
    const { ask, see, button, answer, upload, open, cheapCarrier, countAwards } = await shipper(context);
    const win = await cheapCarrier();
    const file = [COLUMNS, rowOf("PO-1"), rowOf("PO-2")];
    await upload(file);
    await button("Cancel PO-2").click();
    await answer("Cancel the load");
    await see("#posting .fate", /next round opens\s*Post again/);
    await open(2);
    await win("PO-1");
    await upload(file);
    await see("#posting .outcome", "It passed over 1 load that had ended: PO-2.");
    await open(3);
    await see("#posting .fate", /^Awarded/);
    assert.deepEqual(await ask("rounds/2/loads"), [], "a row was signed for a load that it does not change");
    await upload(file);
    await see("#posting .outcome", "It passed over 2 loads that had ended");
    for (const round of [3, 4]) {
      assert.ok((await ask(`rounds/${round}/auctions`)).every((it) => it.reference == null), "it is in auction again");
      await open(round + 1);
    }
    assert.deepEqual((await ask("loads")).counts, { awarded: 1, cancelled: 1 });
    assert.equal(await countAwards(), 1);
  });

  test("a file that is sent again keeps its deadline, and undoes no later change", async (context) => {
    const { ask, see, answer, upload, offerFile, repeatUntil } = await shipper(context);
    const file = [COLUMNS, rowOf("PO-1"), rowOf("PO-2")];
    await repeatUntil.last().fill(UNTIL);
    await upload(file);
    await see("#posting .outcome", "with 2 new loads");
    assert.equal(await repeatUntil.last().inputValue(), UNTIL);
    await ask("loads/PO-2/terms", "PUT", { terms: { ...TERMS, reserve: "1100" } });
    await offerFile(file);
    await see("dialog", /Replace loads that are live.*not been sent yet.Line 3: load PO-2/);
    await answer("Go back");
    await see("#posting .outcome", "Nothing was sent.");
    const { inputs, span } = await ask("loads/PO-2?inputs=true");
    assert.deepEqual([inputs.terms.reserve, Boolean(span.expires)], ["1100.00", true]);
  });

  test("a cancelled load is posted again on a question, and once that is won, only on a graver one", async (context) => {
    const { ask, see, button, answer, open, cheapCarrier } = await shipper(context);
    const win = await cheapCarrier();
    const postAgain = async (round) => {
      await button("Post again 7").click();
      await button(`Post for round ${round}`).click();
    };
    await ask("loads", "POST", [postingOf(7)]);
    await ask("loads/7", "DELETE");
    await open(2);
    await see("#posting .fate", /^Cancelled/);
    await postAgain(3);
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
    await see("#posting tbody tr", /\$5\.00.*Saved/);
  });

  test("a yes to bringing a load back does not cover an award that came while the question was open", async (context) => {
    const { ask, see, button, answer, open, cheapCarrier } = await shipper(context);
    const win = await cheapCarrier();
    await ask("loads", "POST", [postingOf(7)]);
    await ask("loads/7", "DELETE");
    await open(2);
    await see("#posting .fate", /^Cancelled/);
    await button("Post again 7").click();
    await button("Post for round 3").click();
    await see("dialog", "Bring it back?");
    await ask(`loads?again=${(await ask("loads/7")).id ?? 0}`, "POST", [postingOf(7)]);
    await open(3);
    await win(7);
    await open(4);
    await see("#posting .fate", /^Awarded/);
    await answer("Bring it back");
    await see("#failures", /Nothing was sent: load 7 has been awarded; to tender it again, press “Post again”/);
    assert.deepEqual(await ask("rounds/4/loads"), []);
  });

  test("a lasting load keeps its amended terms through a restart, and its change does not pass for open", async (context) => {
    const { page, ask, see, enter, button, open, restart } = await shipper(context);
    const row = (hasText) => see("#posting tbody tr", hasText);
    await ask("loads?last_round=9&every=1", "POST", [postingOf("PO-4711"), postingOf("PO-4712")]);
    await open(2);
    await button("Amend terms PO-4711").click();
    await enter("#posting-form", { reserve: 6 });
    await button("Send the change").click();
    await row(/PO-4711.*\$6\.00/);
    await open(3);
    await restart();
    await open(4);
    await row(/PO-4711.*\$6\.00.*Open as auction/);
    await row(/PO-4712.*\$5\.00/);
    await button("Change PO-4711").click();
    await enter("#posting-form", { weight: 20_000 });
    await page.locator("#posting-form").getByLabel("to round").fill("12");
    await button("Send the change").click();
    await row(/PO-4711.*20,000.*\$6\.00.*Your change counts from the next round on.*round\s12/);
    await open(5);
    await page.getByText("Your change counts").waitFor({ state: "hidden" });
    await row(/PO-4711.*20,000.*\$6\.00.*Open as auction.*round\s12/);
    assert.ok(!JSON.stringify(await ask("events")).includes("reserve"), "an event has a load's terms");
  });

  test("whoever comes back is told what was awarded and what went unsold, until it says that it has seen it", async (context) => {
    const { page, ask, see, button, open, close, cheapCarrier, address } = await shipper(context);
    const win = await cheapCarrier();
    await ask("loads", "POST", [postingOf("PO-1"), postingOf("PO-2")]);
    await open(2);
    await page.goto("about:blank");
    await win("PO-1");
    for (let round = 2; round < 10; round += 1) await close();
    await page.goto(address);
    await see("#since", "1 award: load PO-1.1 load expired unsold: load PO-2.");
    await see("#posting tbody tr", /PO-2.*\$5\.00.*Expired unsold/);
    await button("Seen").click();
    await until("that is kept", async () => (await ask("preferences")).seenEvent > 0);
    await page.goto("about:blank");
    await page.goto(address);
    await see("#posting h2", "2 loads");
    assert.ok(await page.locator("#since").isHidden());
  });

  test("after the exchange has lost how loads ended, the form asks and does not speak of flags", async (context) => {
    const { page, see, enter, button, answer } = await shipper(context);
    // The refusal of a wrong value stands in for that one, which takes a disaster at a moment that no test can pick.
    await page.evaluate(() => {
      const { parse } = JSON;
      const error = "nothing was sent: the operators have lost how your loads ended in round 4; if 1 was not awarded or cancelled then, give `again=0`";
      JSON.parse = (text, ...rest) => (/"error".*distance/.test(text) ? { error } : parse(text, ...rest));
    });
    await holdRequests(page, /"PUT".*again=0/);
    await enter("#posting-form", { ...LANE, ...TERMS, distance: 99_999 });
    await button("Post for round 2").click();
    await answer("Yes, send it");
    await see("dialog", /no truck\?The operators have lost how your loads ended in round 4\.Go back/);
    await answer("Post it");
    await page.waitForFunction(() => window.held > 0);
  });

  test("the form forgets what is over", async (context) => {
    const { page, ask, see, enter, button, repeatUntil, suggests } = await shipper(context);
    await ask("loads?first_round=8&last_round=9", "POST", [postingOf(499)]);
    await suggests("500");
    await repeatUntil.first().fill(UNTIL);
    await button("Clear").click();
    await enter("#posting-form", { ...LANE, ...TERMS });
    await button("Post for round 2").click();
    await see("#posting-form", "Load 500 is saved");
    await ask("loads/500", "DELETE");
    await page.getByText("Load 500 is saved").waitFor({ state: "hidden" });
  });

  test("a file of expired loads does not run again, and one beyond the quota is refused before its preview", async (context) => {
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
    await see("#posting .outcome", "It passed over 1 load that had ended: 1.");
    await upload([COLUMNS, rowOf(2)]);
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
    await see("#posting .fate", /^Open as auction \d+Amend termsWithdraw termsCancel$/);
  });

  test("a load that is cancelled while its round confirms says so at once, and has ended at the next close", async (context) => {
    const { page, ask, see, button, answer, close } = await shipper(context, "--confirm");
    await ask("loads?last_round=9", "POST", [postingOf(1)]);
    for (let window = 0; window < 3; window += 1) await close();
    await see("#window", /Round 2, confirm/);
    await see("#posting .fate", /^Bidding has closed/);
    assert.deepEqual(await page.locator("#posting .fate button").allTextContents(), ["Change", "Cancel"]);
    await button("Cancel 1").click();
    await answer("Cancel the load");
    await see("#posting .fate", "To be cancelled");
    await close();
    await see("#posting .fate", /^Cancelled/);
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
    await see("#since", "1 offer dropped: auction 1 of round 1.");
    await see(".tiles", "1with you as winner");
    assert.deepEqual(await page.locator("#results td:nth-last-child(3)").allTextContents(), ["$1.00", "$1.00"]);
    await page.getByLabel("Only where I got something").check();
    await until("one result is left", async () => (await page.locator("#results tbody tr").count()) === 1);
  });
});
