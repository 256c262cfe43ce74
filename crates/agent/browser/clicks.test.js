// No click bids or posts what nobody meant, and no failure goes unseen. All under the freight rule.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { DESKTOP, PHONE, handsOn, holdRequests, isInSight, nodes, openPage, root, run, until, visitAgain } from "./visit.js";

const VAN = { linehaul: "2400", fuel: "0.40", transit: 12, trailer: "Van", payload: 45_000, available: "2020-01-01" };
const FLATBED = { ...VAN, linehaul: "2500", transit: 30, trailer: "Flatbed" };
const LOAD = {
  origin: "Dallas, TX",
  destination: "Laredo, TX",
  distance: 430,
  pickup: "2099-03-02",
  equipment: "Van",
  weight: 18_000,
};
const TERMS = { reserve: "2000", max_transit: 48 };
const OFFERS = "round,auction,linehaul,fuel,transit,trailer,payload,available";
const POSTINGS = "reference,origin,destination,distance,pickup,equipment,weight,terms.reserve,terms.max_transit";
const offerRow = (auction, price) => `1,${auction},${price},0.40,12,Van,45000,2020-01-01`;
const postingRow = (reference, origin = "Dallas", reserve = 2000) =>
  `${reference},${origin},Laredo,430,2099-03-02,Van,18000,${reserve},48`;

// A carrier that has one bid, in auction 0.
async function carrier(context, ...options) {
  const visit = await visitAgain(context, "--auctions", "30", ...options);
  await visit.bid(0, VAN);
  await visit.answer("Yes, send it");
  await visit.see("#panel .held", "saved");
  return visit;
}

// A shipper that has posted load 1 for round 2.
async function shipper(context) {
  const visit = await visitAgain(context, "--auctions", "1", "--as", "shipper-0");
  await visit.see("#posting-form", "Post for round 2");
  await visit.enter("#posting-form", { ...LOAD, ...TERMS });
  await visit.button("Post for round 2").click();
  await visit.answer("Yes, send it");
  await visit.see("#posting-form .outcome", "Load 1 is saved");
  await visit.see("#posting tbody tr", "Saved");
  return visit;
}

async function closeRound({ close, see, rivalsHaveBid }, round) {
  await see("#window", `Round ${round}`);
  await close();
  await see("#window", `Round ${round + 1}`);
  await rivalsHaveBid(round + 1);
}

const cutOff = (page) => page.evaluate(() => void (window.fetch = () => Promise.reject(new TypeError("no network"))));

describe("a carrier's clicks", { concurrency: 2 }, () => {
  test("a new price for one load takes nothing from the bid on another", async (context) => {
    const { page, bid, see, ask, button } = await carrier(context);
    await button("Auction 1").click();
    assert.equal(await page.inputValue("#panel [name=transit]"), "", "another load's promise is filled in unasked");
    await bid(null, FLATBED);
    await see("#panel .held", /Flatbed.*saved/);
    await bid(0, { linehaul: "2300" });
    await see("#panel .held", /\$2,300\.00.*saved/);
    const [{ value }] = await ask("rounds/1/bids");
    assert.deepEqual([value.trailer, value.transit], ["Van", 12]);
  });

  test("nor from another slot, nor from before a colleague's amendment", async (context) => {
    const { page, bid, see, ask, enter } = await carrier(context);
    await ask("rounds/1/bids/offers/0/1", "PUT", FLATBED);
    await ask("rounds/1/bids/offers/0/0", "PUT", { ...VAN, transit: 20 });
    await see("#panel .held", /transit 20 hours/);
    assert.equal(await page.inputValue("#panel [name=transit]"), "20");
    await enter("#panel", { slot: 1 });
    await bid(null, { linehaul: "2600" });
    await see("#panel .held", /\$2,600\.00.*saved/);
    const { value } = (await ask("rounds/1/bids")).find((it) => it.slot === 1);
    assert.deepEqual([value.trailer, value.transit], ["Flatbed", 30]);
  });

  test("a bid that does not fit its load is doubted, in the form, in a file and in a standing bid", async (context) => {
    const { page, see, ask, enter, answer, button, tab, offerFile } = await carrier(context);
    const loads = await ask("rounds/1/auctions");
    const { auction, parameters } = loads.find((it) => it.parameters.equipment === "Flatbed");
    await button(`Auction ${auction}`).click();
    await enter("#panel", { ...VAN, payload: 9, available: "2199-01-01" });
    await see(".misfit", /unable to win: “trailer” differs from the equipment, Flatbed; “payload” is less.*“available” is after/);
    await enter("#panel", { ...FLATBED, payload: parameters.weight, available: parameters.pickup });
    await page.locator(".misfit").first().waitFor({ state: "hidden" });
    await offerFile([OFFERS, offerRow(auction, 2400)]);
    await see("dialog", "1 bid may be unable to win: “trailer” differs from the equipment.");
    await answer("Go back");
    await tab("Standing bids");
    await enter("#standing", { title: "All", ...FLATBED, "linehaul is": "in all" });
    await button("Keep this standing bid").click();
    const others = loads.filter((it) => it.parameters.equipment !== "Flatbed").length;
    await see("dialog", new RegExp(`does not suit ${others} open auctions.*use up its cap too, so go back and tick`));
    await answer("Go back");
    await page.locator("[name=only_suited]").check();
    await button("Keep this standing bid").click();
    await see("dialog", new RegExp(`does not suit ${others} open auctions of those. It passes them over`));
  });

  test("a withdrawal is sent while an amendment is under way, and outranks it", async (context) => {
    const { page, bid, see, button, ask } = await carrier(context);
    // Also whatever the page might ask in order to judge the price.
    await holdRequests(page, /"PUT"|rounds\/0\//);
    await bid(null, { linehaul: "2300" });
    await page.waitForFunction(() => window.held > 0);
    await button("Withdraw").click();
    await see("#tally", "1 withdrawn");
    await page.evaluate(() => window.release());
    await see("#failures", "Your bid in round 1, auction 0");
    assert.equal((await ask("rounds/1/bids"))[0].withdrawn, true);
  });

  test("keeping a setting does not overtake a bid", async (context) => {
    const { page, bid, see } = await carrier(context);
    await holdRequests(page, /"PUT".*offers/);
    await bid(null, { linehaul: "2300" });
    await page.waitForFunction(() => window.held > 0);
    await page.evaluate(async () => {
      const keeping = (await import("preferences.js")).prefer(() => ({}));
      // A setting that waits for the bid passes however long this is.
      await Promise.race([keeping, new Promise((resolve) => setTimeout(resolve, 2_000))]);
      window.release();
    });
    await see("#panel .held", /\$2,300\.00.*saved/);
  });

  test("a file is read back before it goes, with what it replaces and whether it is stale", async (context) => {
    const visit = await carrier(context);
    const { page, see, ask, offerFile, answer, folder, picture } = visit;
    const file = join(folder, "offers.csv");
    const loads = await ask("rounds/1/auctions");
    const fair = (auction) => offerRow(auction, loads[auction].parameters.distance * 2);
    writeFileSync(file, [OFFERS, ...[0, 1, 2, 3, 4].map(fair), offerRow(5, 2)].join("\n"));
    await offerFile(file);
    await see("dialog", /Send 6 bids to round 1\?.*replaces 1 bid.*Line 7: Your linehaul is \$2\.00/);
    await see("dialog", loads[0].parameters.origin);
    await picture("file-question");
    await answer("Go back");
    assert.equal((await ask("rounds/1/bids")).length, 1);

    await page.setInputFiles("input[type=file]:visible", file);
    await closeRound(visit, 1);
    await see("#bidding .outcome", "offers.csv was not sent before the close.");
    await page.reload();
    await see("#bidding h2", "30 open auctions");
    await offerFile(file);
    await see(".outcome li", "the file is sent to round 2");
    assert.deepEqual(await ask("rounds/2/bids"), []);
  });

  test("a file that missed its close is refused in the next round", async (context) => {
    const visit = await carrier(context);
    const { page, see, offerFile, answer, folder } = visit;
    const file = join(folder, "offers.csv");
    writeFileSync(file, [OFFERS, ...[0, 1, 2, 3, 4].map((it) => offerRow(it, 1200 + it))].join("\n"));
    await offerFile(file);
    await see("dialog", "Send 5 bids to round 1?");
    await answer("Go back");
    await page.setInputFiles("input[type=file]:visible", file);
    await closeRound(visit, 1);
    await see("#bidding .outcome", "offers.csv was not sent before the close.");
    await page.reload();
    await see("#bidding h2", "30 open auctions");
    await offerFile(file);
    await see(".outcome li", "the file is sent to round 2");
  });

  test("the board turns with the clock, even while the last round's bids are on their way", async (context) => {
    const { page, see, ask, close, button } = await carrier(context);
    await holdRequests(page, /rounds\/1\/bids\?unchecked/);
    await ask("rounds/1/bids/offers/1/0", "PUT", VAN);
    await page.waitForFunction(() => window.held > 0);
    await close();
    await see("#window", "Round 2");
    assert.match(await page.innerText("#panel"), /Bidding in auction 0 has closed/);
    await page.evaluate(() => window.release());
    await button("Auction 1").click();
    assert.equal(await page.inputValue("#panel [name=linehaul]"), "");
  });

  test("the rows stay where they are when the first check of the bids ends", async (context) => {
    const visit = await visitAgain(context, "--auctions", "30");
    const { page, see } = visit;
    await holdRequests(page, /rounds\/2\/bids"/);
    await closeRound(visit, 1);
    await see("#bidding h2", "30 open auctions");
    await see("#checked", /^Not checked/);
    const top = async () => (await page.locator("tr.choice").first().boundingBox()).y;
    const before = await top();
    await page.evaluate(() => window.release());
    await see("#checked", /^Checked/);
    assert.equal(await top(), before);
  });

  test("a file that names neither round nor load is refused", async (context) => {
    const { see, offerFile, folder } = await carrier(context);
    const file = join(folder, "offers.csv");
    writeFileSync(file, [OFFERS, offerRow(1, 2400)].map((line) => line.replace(/^\w+,/, "")).join("\n"));
    await offerFile(file);
    await see("#bidding .outcome", "names neither its round nor its loads");
  });

  test("the second half of a double click presses no button that has moved under it", async (context) => {
    const { page, bid, see, button } = await carrier(context);
    await page.setViewportSize(PHONE);
    await button("Auction 0").click();
    const { x, y, width, height } = await button("Withdraw").boundingBox();
    await holdRequests(page, /"DELETE"/);
    await page.mouse.move(x + width / 2, y + height / 2);
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
    // Requests are sealed in the order of their clicks, so a withdrawal would be held by the time that this is saved.
    await bid(null, { linehaul: "2300" });
    await see("#panel .held", /\$2,300\.00.*saved/);
    assert.equal(await page.evaluate(() => window.held), 0);
  });

  test("a change does not bring back a standing bid that another page has removed", async (context) => {
    const { page, see, ask, tab, button } = await carrier(context);
    const terms = { input: "offers", value: VAN, limits: {}, expires: "2099-01-01T00:00:00Z", wins_max: 1, only_suited: true };
    await ask("standing-bids/lane", "PUT", terms);
    await tab("Standing");
    await button("Change lane").click();
    await ask("standing-bids/lane", "DELETE");
    await see("#standing", "You have none.");
    assert.equal(await page.textContent("#standing form h2"), "Make a standing bid");
  });

  test("a standing bid keeps the words of the search", async (context) => {
    const { page, see, ask, enter, answer, button } = await visitAgain(context, "--auctions", "30");
    const loads = await ask("rounds/1/auctions");
    const [city] = loads[0].parameters.origin.split(",");
    const wanted = loads.filter(({ parameters: it }) => `${it.origin} ${it.destination}`.includes(city));
    await see("#bidding h2", "30 open auctions");
    await page.fill("#bidding input[type=search]", city);
    await button("Make it a standing bid").click();
    await enter("#standing", { title: "Home", cap: 30, ...VAN, "linehaul is": "in all" });
    await button("Keep this standing bid").click();
    await see("dialog", `with the words “${city}”`);
    await answer("Keep it");
    await see("#standing .held", `${wanted.length} open bid`);
    const numbers = (list) => list.map((it) => it.auction);
    assert.deepEqual(numbers(await ask("rounds/1/bids")), numbers(wanted));

    // The next one neither inherits this one's price nor takes its place.
    await page.getByRole("button", { name: "Auctions", exact: true }).click();
    await button("Make it a standing bid").click();
    assert.equal(await page.inputValue("#standing [name=linehaul]"), "");
    await enter("#standing", { title: "Home", ...FLATBED, "linehaul is": "in all" });
    await button("Keep this standing bid").click();
    await see("#failures", "has this name already");
    assert.equal((await ask("standing-bids"))[0].terms.value.trailer, "Van");
  });

  test("and says so if it cannot follow the search", async (context) => {
    const { page, see, answer, button } = await carrier(context);
    await page.getByLabel("Only with my bids").check();
    await button("Make it a standing bid").click();
    await see("dialog", "The table shows 1 auction, and it would cover 30.");
    await answer("Go back");
    await page.getByLabel("Only with my bids").uncheck();
    await page.locator("#bidding").getByLabel("pickup from").pressSequentially("03");
    await button("Make it a standing bid").click();
    assert.ok(await page.locator("#standing").isHidden(), "half a date has passed for no limit");
  });

  test("a standing bid that matches no open load shows its price first", async (context) => {
    const { page, see, ask, enter, answer, button, tab, picture } = await visitAgain(context, "--auctions", "5");
    await tab("Standing bids");
    await enter("#standing", { title: "Nome", "origin contains": "Nome", ...VAN, linehaul: "$1.85" });
    await button("Keep this standing bid").click();
    assert.equal(await page.locator(":focus").getAttribute("aria-label"), "linehaul is", "a rate may pass for a price");
    await enter("#standing", { "linehaul is": "in all" });
    await button("Keep this standing bid").click();
    await see("dialog", /linehaul \$1\.85 in all.*covers no auction.*it would bid:linehaul \$1\.85 /);
    await answer("Go back");
    assert.deepEqual(await ask("standing-bids"), []);
    await enter("#standing", { "linehaul is": "times the distance" });
    await button("Keep this standing bid").click();
    await see("dialog", /\$1\.85 × distance.*it would bid:linehaul \$[\d,]{3,}\.\d\d /);
    await picture("unmatched");
    await answer("Keep it");
    await see("#standing .held", "$1.85 × distance");
  });

  test("a change to a standing bid keeps what its form cannot state", async (context) => {
    const { see, ask, enter, answer, button, tab } = await visitAgain(context, "--auctions", "5");
    const limits = { distance: { one_of: [10] } };
    const terms = { input: "offers", value: VAN, times: {}, limits: { ...limits, weight: { max: 2 } }, wins_max: 1 };
    const kept = { ...terms, times: { fuel: "weight" }, expires: "2099-01-01T00:00:00Z" };
    await ask("standing-bids/odd?unmatched=true", "PUT", kept);
    await tab("Standing bids");
    await button("Change odd").click();
    await enter("#standing", { cap: 2 });
    await button("Keep this standing bid").click();
    await answer("Keep it");
    await see("#standing .held", "Won 0 of 2");
    const [{ terms: now }] = await ask("standing-bids");
    assert.deepEqual([now.times, now.limits], [kept.times, kept.limits]);
  });

  test("a failure is in sight, however the page is scrolled", async (context) => {
    const { page, bid, see, button, picture } = await carrier(context);
    for (const viewport of [{ ...DESKTOP, height: 500 }, PHONE]) {
      await page.setViewportSize(viewport);
      await button("Auction 0").click();
      await page.fill("#panel [name=transit]", "999");
      await page.locator("#panel [name=transit]").evaluate((it) => it.scrollIntoView({ block: "end" }));
      await page.keyboard.press("Enter");
      await see("#panel .outcome", /^Nothing was sent.*transit/);
      assert.ok(await isInSight(page.locator("#panel .outcome")), "a refused amendment is out of sight");
    }
    await bid(null, { transit: 12 });
    await cutOff(page);
    await button("Withdraw").click();
    await see("#failures", "Your withdrawal in round 1, auction 0");
    await see("#trouble", "does not answer");
    await picture("phone-failure");
    assert.ok(await page.evaluate(() => scrollY > 500));
    for (const alert of ["#trouble", "#failures p:first-child"]) assert.ok(await isInSight(page.locator(alert)), alert);
  });

  test("a bid that the operators have not saved is told of at the top", async (context) => {
    const { page, bid, see, folder } = await carrier(context);
    const workers = nodes(folder, "worker").slice(0, 3);
    workers.forEach((id) => process.kill(id, "SIGSTOP"));
    // The agent's list stands in for the operators, who refuse a signed bid only at a moment that no test can pick.
    await page.evaluate(() => {
      const { parse } = JSON;
      JSON.parse = (text, ...rest) => parse(text.replace('"status":"pending"', '"status":"refused"'), ...rest);
    });
    await bid(null, { linehaul: "2300" });
    await see("#failures", "Your bid in auction 0 (offers, slot 0) of round 1 is refused.");
    workers.forEach((id) => process.kill(id, "SIGCONT"));
  });

  test("a revoked party is told so, and is shown no form", async (context) => {
    const { page, see, admin } = await carrier(context);
    await admin("revoke", "freight", "carrier-0");
    await see("#trouble", "revoked");
    assert.equal(await page.textContent("#operators"), "Revoked");
    assert.ok(await page.locator("#panel form").isHidden());
  });

  test("a fleet is no bid, filters outlast a reload, and results move on", async (context) => {
    const visit = await visitAgain(context, "--auctions", "30");
    const { page, see, tab, enter, button } = visit;
    await enter(".group", { trucks: 2 });
    await page.keyboard.press("Enter");
    await see(".group .held", /trucks 2.*saved/);
    assert.equal(await page.textContent("#tally"), "You have not bid in this round");

    await enter("#bidding", { "distance to": 900, Search: "van" });
    const rows = await page.locator("#bidding tbody").textContent();
    await page.reload();
    await see("#bidding h2", /of 30 open/);
    assert.equal(await page.locator("#bidding tbody").textContent(), rows);

    await closeRound(visit, 1);
    await tab("Results");
    await see("#results tbody", "it only carried your fleet");
    await see(".tiles", /^0with a bid of yours/);
    await button("Earlier round").click();
    await see("#results h2", "Round 0");
    await closeRound(visit, 2);
    await see("#results h2", "Round 2");
  });

  test("a colleague bids over TLS, and hears that a token is revoked", async (context) => {
    const { browser, mistakes, ask } = await carrier(context, "--listen", "127.0.0.1:0");
    const { address } = await ask("tokens", "POST", { name: "Dispatch", read_only: false });
    const { page, bid, see, button } = handsOn(await openPage(browser, address, mistakes, { viewport: PHONE }));
    await see("#tally", "1 saved");
    assert.equal(new URL(page.url()).hash, "");
    await holdRequests(page, /"PUT"/);
    await bid(0, { linehaul: "2300" });
    await page.waitForFunction(() => window.held > 0);
    await ask("rounds/1/bids/offers/0/0", "DELETE");
    await page.evaluate(() => window.release());
    await see("#failures", "a later request came first");
    assert.equal((await ask("rounds/1/bids"))[0].withdrawn, true);
    await button("Dismiss").click();
    await see("#tally", "1 withdrawn");
    await bid(1, VAN);
    await page.locator("dialog .primary").click();
    await see("#tally", "1 saved, 1 withdrawn");
    await ask("tokens/Dispatch", "DELETE");
    await see("#trouble", "Ask the agent's owner for a new link.");
  });
});

describe("a shipper's clicks", { concurrency: 2 }, () => {
  test("a file that is sent again after the close posts nothing unasked", async (context) => {
    const visit = await shipper(context);
    const { see, ask, upload, offerFile, answer, picture } = visit;
    const file = [POSTINGS, postingRow(2), postingRow(3)];
    await upload(file);
    await see("#posting .outcome", "2 of 2 rows saved, with 2 new loads.");
    await see("#posting h2", "3 loads");
    await closeRound(visit, 1);
    await offerFile(file);
    await picture("repost");
    await answer("Send the file");
    await see("#posting .outcome", "2 of 2 rows saved, with 0 new loads.");
    assert.deepEqual(await ask("rounds/2/loads"), []);
  });

  test("a load that is cancelled after the close is not called cancelled", async (context) => {
    const visit = await shipper(context);
    const { see, upload } = visit;
    await closeRound(visit, 1);
    await upload([`${POSTINGS},withdraw`, `${postingRow(1)},TRUE`]);
    await see("#posting .fate", "To be cancelled, unless it is awarded first");
    await closeRound(visit, 2);
    await see("#posting .fate", /^Awarded/);
  });

  test("terms of zero are not posted unasked", async (context) => {
    const { see, upload } = await shipper(context);
    await upload([POSTINGS, postingRow(2, "Dallas", 0)]);
    await see("dialog", "in load 2, reserve is 0 dollars");
  });

  test("an open change undoes neither a colleague's amendment nor a cancellation", async (context) => {
    const { page, see, ask, enter, button } = await shipper(context);
    await button("Change 1").click();
    await enter("#posting-form", { weight: 20_000 });
    const theirs = { parameters: { ...LOAD, distance: 500 }, inputs: { terms: { ...TERMS, reserve: "1800" } } };
    await ask("loads/1?last_round=7", "PUT", theirs);
    await until("the form follows", async () => (await page.inputValue("#posting-form [name=reserve]")) === "1800.00");
    await button("Send the change").click();
    await see("#posting tbody tr", /500.*20,000.*\$1,800\.00.*Saved/);
    const { inputs, span } = await ask("loads/1?inputs=true");
    assert.deepEqual([inputs.terms.reserve, span.last_round], ["1800.00", 7]);

    await see("#posting-form", "Post a load");
    await button("Change 1").click();
    await ask("loads/1", "DELETE");
    await see("#posting-form", /Post a load.*Load 1 has been cancelled meanwhile/);
  });

  test("neither a file nor the form replaces a load unasked", async (context) => {
    const { see, ask, offerFile, answer, enter, button, picture } = await shipper(context);
    const origins = async () => (await ask("loads")).loads.map((it) => it.parameters.origin);
    await offerFile([POSTINGS, postingRow(1, "Tulsa"), postingRow(2)]);
    await see("dialog", /Replace loads that are live.*Line 2: load 1 is live with other details/);
    await picture("replace");
    await answer("Go back");
    await enter("#posting-form", { ...LOAD, ...TERMS, origin: "Waco", reference: 1 });
    await button("Post for round 2").click();
    await see("dialog", "Replace what you have posted");
    await answer("Go back");
    assert.deepEqual(await origins(), ["Dallas, TX"]);
    await offerFile([POSTINGS, postingRow(1, "Tulsa"), postingRow(2)]);
    await answer("Replace them");
    await answer("Send the file");
    await see("#posting h2", "2 loads");
    assert.deepEqual(await origins(), ["Dallas", "Tulsa"]);
  });

  test("a change that is held up does not undo its later cancellation", async (context) => {
    const { page, see, ask, answer, enter, button } = await shipper(context);
    await holdRequests(page, /"PUT"/);
    await button("Change 1").click();
    await enter("#posting-form", { weight: 20_000 });
    await button("Send the change").click();
    await page.waitForFunction(() => window.held > 0);
    await button("Cancel 1").click();
    await answer("Cancel the load");
    await see("#posting tbody", "To be cancelled");
    await page.evaluate(() => window.release());
    await see("#failures", "Your load 1");
    assert.equal((await ask("loads/1")).cancel_requested, true);
  });

  test("like loads of two rounds each give their own proof", async (context) => {
    const visit = await shipper(context);
    const { page, see, ask, tab, button, folder } = visit;
    await closeRound(visit, 1);
    await ask("loads/2", "PUT", { parameters: LOAD, inputs: { terms: TERMS } });
    // With no terms neither is awarded, so the two rows look the same.
    const results = [];
    for (const round of [2, 3]) {
      const { run: listed } = await ask(`loads/${round - 1}`);
      await ask(`rounds/${round}/bids/terms/${listed.auction}/0`, "DELETE");
      await closeRound(visit, round);
      await tab("Results");
      await see("#results h2", `Round ${round}`);
      const downloading = page.waitForEvent("download");
      await button("Result").click();
      const proof = await (await downloading).path();
      assert.match(
        (await run(["verify", proof, "--cluster", join(folder, "cluster.toml")])).stdout,
        new RegExp(`round +${round}\\b`),
      );
      results.push(await page.locator("#results tbody").textContent());
    }
    assert.equal(results[0], results[1], "the rows differ, so this shows nothing");
  });

  test("awards and their file have the shipper's own reference", async (context) => {
    const visit = await shipper(context);
    const { page, see, ask, tab, button } = visit;
    await ask("loads/7001", "PUT", { parameters: LOAD, inputs: { terms: TERMS } });
    for (const round of [1, 2]) await closeRound(visit, round);
    await tab("Awards");
    await see("#awards td[data-label='Ref.']", "7001");
    const downloading = page.waitForEvent("download");
    await button("Export to CSV").click();
    assert.match(readFileSync(await (await downloading).path(), "utf8"), /reference.*,7001,/s);
  });

  test("live terms are shown, amended and withdrawn, here or under Auctions", async (context) => {
    const visit = await shipper(context);
    const { page, see, ask, bid, tab, enter, button, answer, picture } = visit;
    const terms = (hasText) => see("#posting td[data-label=terms]", hasText);
    await closeRound(visit, 1);
    await button("Amend terms 1").click();
    await terms("$2,000.0048 hours");
    assert.equal(await page.inputValue("#posting-form [name=reserve]"), "2000.00");
    await picture("terms");
    await enter("#posting-form", { reserve: "2100" });
    await button("Send the change").click();
    await terms("$2,100.0048 hours");
    await tab("Auctions");
    await button(`Auction ${(await ask("loads/1")).run.auction}`).click();
    await see("#panel", /your reference 1.*reserve \$2,100\.00 · max.transit 48 hours.*saved/);
    await bid(null, { reserve: "2200" });
    await tab("My loads");
    await terms("$2,200.0048 hours");
    await button("Withdraw terms 1").click();
    await answer("Withdraw");
    await terms("none");
    await closeRound(visit, 2);
    await see("#posting tbody tr", "winner none");
  });

  test("an upload's errors name every wrong row, and outlast the close", async (context) => {
    const visit = await shipper(context);
    const { page, see, offerFile, picture } = visit;
    await offerFile([POSTINGS, postingRow(2, "x".repeat(40)), postingRow(3), postingRow(4, "Waco", "plenty")]);
    await see(".complaints", /Line 2: .*origin.*Line 4: .*reserve/);
    await picture("posting-errors");
    await closeRound(visit, 1);
    await see("#posting form", "Send to round 3");
    assert.equal(await page.locator(".complaints li:visible").count(), 2);
    assert.doesNotMatch(await page.textContent(".complaints"), /bytes|null/);
  });

  test("a cancellation is asked about, keeps its row, and can be undone", async (context) => {
    const { page, see, ask, answer, button } = await shipper(context);
    await button("Cancel 1").click();
    await answer("Go back");
    assert.equal((await ask("loads/1")).cancel_requested, false);
    await button("Cancel 1").click();
    await answer("Cancel the load");
    await see("#posting tbody", /next round opens\s*Post again/);
    await page.reload();
    await see("#posting tbody tr", /Dallas, TX.*\$2,000\.00.*To be cancelled/);
    await button("Post again 1").click();
    await button("Post for round 2").click();
    await answer("Bring it back");
    await see("#posting tbody tr", /Dallas, TX.*\$2,000\.00.*Saved/);
  });

  test("half of the terms, a past pickup and no miles are not posted unasked", async (context) => {
    const { page, see, ask, answer, enter, button } = await shipper(context);
    await enter("#posting-form", { ...LOAD, pickup: "2020-03-02", distance: 0, reserve: "2000" });
    await button("Post for round 2").click();
    assert.equal(await page.locator(":focus").getAttribute("name"), "max_transit");
    await enter("#posting-form", TERMS);
    await button("Post for round 2").click();
    await see("dialog", /pickup/);
    await see("dialog", /distance/);
    await answer("Go back");
    assert.equal((await ask("loads")).loads.length, 1);
  });

  test("a reference is not suggested again, however long ago its load has ended", async (context) => {
    const visit = await shipper(context);
    const { page, see } = visit;
    for (let round = 1; round <= 6; round += 1) await closeRound(visit, round);
    await page.reload();
    await see("#posting h2", "1 load");
    await page.waitForFunction(() => document.querySelector("[name=reference]").value !== "");
    assert.equal(await page.inputValue("[name=reference]"), "2");
  });

  test("users' text stays text", async (context) => {
    const visit = await shipper(context);
    const { page, see, tab, home, enter, button } = visit;
    const markup = "<img src=x id=planted>";
    writeFileSync(join(home, "names.json"), JSON.stringify({ "shipper-0": markup }));
    await page.reload();
    await see("#identity", markup);
    await see("#posting h2", "1 load");
    await enter("#posting-form", { ...LOAD, ...TERMS, origin: markup, reference: `${markup}/2` });
    await button("Post for round 2").click();
    await see("#posting tbody", markup);
    await see("#posting-form .outcome", "is saved");
    await closeRound(visit, 1);
    await tab("Auctions");
    await enter("#bidding", { "Name this search": markup });
    await page.keyboard.press("Enter");
    for (const place of ["#bidding tbody", ".chip"]) await see(place, markup);
    await closeRound(visit, 2);
    for (const view of ["Results", "Awards"]) {
      await tab(view);
      await see("section:visible tbody", markup);
    }
    assert.equal(await page.locator("#planted").count(), 0);
  });

  test("the demo goes on from its folder", async (context) => {
    const visit = await shipper(context);
    await visit.restart();
    await visit.see("#posting tbody tr", /Dallas, TX.*Saved/);
    await closeRound(visit, 1);
    await visit.restart();
    await closeRound(visit, 2);
    await visit.see("#posting tbody tr", /Dallas, TX.*winner (?!none)/);
  });

  test("also as another party, and under a rule whose auctions are not posted", async (context) => {
    const visit = await visitAgain(context, "--auctions", "12", "--as", "shipper-0");
    await visit.restart("--auctions", "12", "--as", "carrier-0");
    await closeRound(visit, 1);
    const offer = ({ auction, parameters }) => ({
      auction,
      value: { ...VAN, linehaul: "1", fuel: "0", transit: 1, trailer: parameters.equipment },
    });
    const loads = (await visit.ask("rounds/2/auctions")).filter((it) => it.parameters.shipper !== "shipper-0");
    await visit.ask("rounds/2/bids/offers", "POST", loads.map(offer));
    await closeRound(visit, 2);
    await visit.tab("Results");
    // Only a load with its shipper's terms can be won.
    await visit.see(".tiles", `${loads.length}with you as winner`);

    const tender = await visitAgain(context, "--auctions", "3", "--rule", join(root, "examples/tender.bh"));
    await closeRound(tender, 0);
    await tender.restart();
    await closeRound(tender, 1);
    await tender.see("#bidding h2", "3 open auctions");
  });
});
