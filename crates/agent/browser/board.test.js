// A carrier's day and a shipper's day under the freight rule, as docs/board.md tells them.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { PHONE, handsOn, isInSight, openPage, root, tabTo, visitAnew } from "./visit.js";

const LOADS = process.env.LOADS ?? "60";

const column = (page, label) => page.locator(`section:visible td[data-label^="${label}"]`).allTextContents();

// The page by keyboard alone.
function keyboard(page) {
  return {
    async press(name) {
      await tabTo(page, page.getByRole("button", { name }).first());
      await page.keyboard.press("Enter");
    },
    async type(scope, fields) {
      for (const [name, text] of Object.entries(fields)) {
        await tabTo(page, page.locator(scope).locator(`[name="${name}"], [aria-label="${name}"]`).first());
        await page.keyboard.type(text);
      }
    },
  };
}

async function fitsAPhone({ page, picture }, name) {
  const desktop = page.viewportSize();
  await picture(name);
  await page.setViewportSize(PHONE);
  await picture(`${name}-phone`, true);
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${name} is too wide`);
  await page.setViewportSize(desktop);
}

// As it is typed. In a menu, a letter chooses.
const TRUCK = { fuel: "0.40", transit: "12", trailer: "R", payload: "45,000", available: "01012020" };

test("a carrier's day, by keyboard alone", async (context) => {
  const visit = await visitAnew(context, "--auctions", LOADS);
  const { page, see, close, picture, ask } = visit;
  const { press, type } = keyboard(page);
  const tallies = (hasText) => page.locator("#tally", { hasText }).waitFor({ state: "attached" });
  await see("#identity", "Gullwing Haulage");
  await see("#bidding tbody", /Alderwick Paper|Brinemoor Foods|Cindervale Steel/);

  // It finds its loads, and keeps the search.
  const isWanted = ({ parameters: it }) => it.distance >= 400 && it.distance <= 1200 && it.equipment === "Van";
  const all = await ask("rounds/1/auctions");
  const wanted = all.filter(isWanted).sort((one, other) => other.parameters.distance - one.parameters.distance);
  await type("#bidding", { "distance from": "400", "distance to": "1,200" });
  await tabTo(page, page.locator("#bidding [aria-label=equipment] summary"));
  await page.keyboard.press("Enter");
  await tabTo(page, page.getByRole("checkbox", { name: "Van" }));
  await page.keyboard.press("Space");
  await page.keyboard.press("Escape");
  await see("#bidding h2", `${wanted.length} of `);
  await press(/^distance/);
  await page.keyboard.press("Enter");
  await type("#bidding", { "Name this search": "Mid-range vans\n" });
  await see(".chip", "Mid-range vans");
  await page.reload();
  await press(/^Clear$/);
  await see("#bidding h2", /^[\d,]+ open auctions/);
  await press(/^Mid-range vans/);
  const distances = wanted.slice(0, 14).map((it) => it.parameters.distance.toLocaleString("en"));
  assert.deepEqual(await column(page, "distance"), distances);

  // Nothing is sent before the notice has been accepted.
  await press(new RegExp(`^Auction ${wanted[0].auction}$`));
  await type("#panel", { linehaul: "$2,400", ...TRUCK });
  await page.keyboard.press("Enter");
  await see("dialog", /see in which auctions you bid, and your rivals do not.*sham posting can learn a standing price/);
  await picture("notice");
  assert.deepEqual(await ask("rounds/1/bids"), []);
  await press("I understand");
  // Nor before a first price has been read back.
  await see("dialog", "Your linehaul is $2,400.00.");
  await picture("first-price");
  assert.deepEqual(await ask("rounds/1/bids"), []);
  await press("Yes, send it");
  await see("#panel .held", /linehaul \$2,400\.00.*saved/);

  // The truck is copied, and a slipped digit is asked about.
  await press(new RegExp(`^Auction ${wanted[1].auction}$`));
  await press("Copy from my last bid");
  await page.keyboard.type("24\n");
  await see("dialog", /Your linehaul is \$24\.00\. Your others come to about \$2,400/);
  await picture("far");
  await page.keyboard.press("Enter");
  await page.locator("dialog").waitFor({ state: "detached" });
  assert.equal((await ask("rounds/1/bids")).length, 1);
  await page.keyboard.type("00\n");
  await see("#panel .held", /linehaul \$2,400\.00.*trailer Reefer.*saved/);

  await page.keyboard.press("Escape");
  assert.equal(await page.locator(":focus").textContent(), String(wanted[1].auction));

  await press("Your fleet: not stated");
  await page.keyboard.type("1\n");
  await see("#bidding .listing", "Your fleet: trucks 1");
  await see(".group .held", /trucks 1.*saved/);
  await page.evaluate(() => scrollTo(0, 0));
  await fitsAPhone(visit, "board");

  // A standing bid so low that it wins whatever it bids on. The two bids by hand use up half of its cap.
  await press("Make it a standing bid");
  await type("#standing", { title: "Vans", cap: "4", linehaul: "$1.10", "linehaul is": "t", ...TRUCK });
  await press("Keep this standing bid");
  await see("dialog", "it would bid:");
  await picture("standing-question");
  await press("Keep it");
  await see("#standing .held", /Vans.*distance from 400 miles up to 1,200 miles.*Won 0 of 4 · 4 open bids/);
  await tallies("4 saved");
  await page.evaluate(() => scrollTo(0, 0));
  await fitsAPhone(visit, "standing");

  // It has one truck in this round, and no limit but the cap in the next.
  await close();
  await see("#standing .held", "Won 1 of 4 · 3 open bids");
  await tallies("3 saved");
  await visit.rivalsHaveBid(2);
  await close();
  await see("#standing .held", /Cap reached.*Won 4 of 4/);
  assert.deepEqual(await ask("rounds/3/bids"), []);
  await press(/^Results/);
  await see("#results tr.marked", /you\$[\d,]+\.\d\d/);
  await fitsAPhone(visit, "carrier-results");
});

test("a shipper's day, from the form to the backup", async (context) => {
  const visit = await visitAnew(context, "--auctions", "5", "--as", "shipper-0");
  const { page, see, close, upload } = visit;
  const { press, type } = keyboard(page);
  const lane = { origin: "Norfolk, VA", destination: "Columbus, OH", distance: "571" };
  await see("#posting-form", "Post for round 2");
  await type("#posting-form", { ...lane, pickup: "03012099", equipment: "V", weight: "42,000" });
  await press("Post for round 2");
  await see("dialog", "Post without terms?");
  await press("Go back");
  await type("#posting-form", { reserve: "240", max_transit: "36\n" });
  await see("dialog", "Your reserve is $240.00.");
  await press("Yes, send it");
  await see("#posting .outcome", "Load 1 is saved");

  await upload([
    "\ufeffReference,Customer,Origin,Destination,Distance,Pickup,Equipment,Weight,Terms Reserve,Terms Max Transit",
    '2,Acme,"Savannah, GA","Atlanta, GA",248,3/14/2099,REEFER,"30,000","$1,100.00",24',
    ",,,,,,,,,",
    '3,Acme,"Dallas, TX","Laredo, TX",430,3/2/2099,flatbed,18000,$1.00,24',
  ]);
  await see("#posting h2", "3 loads");
  // The form no longer suggests a reference that the file has used.
  await page.waitForFunction(() => document.querySelector("[name=reference]").value === "4");
  await press("Cancel 2");
  await press("Cancel the load");
  await see("#posting tbody", "To be cancelled");
  await press("Change 1");
  assert.equal(await page.inputValue("#posting-form [name=max_transit]"), "36");
  await type("#posting-form", { reserve: "$2,400\n" });
  await see("dialog", "Your reserve is $2,400.00. Your others come to about");
  await press("Send it anyway");
  await see("#posting .outcome", "Load 1 is saved");
  await see("#posting tbody tr", /Norfolk, VA.*\$2,400\.00.*Saved/);
  await fitsAPhone(visit, "postings");

  // A change that is too late does not become a second load.
  await press("Change 3");
  await close();
  await see("#posting .outcome", "Load 3 has no further round, and can no longer be changed.");
  await see("#posting tbody", "Open as auction");
  await visit.rivalsHaveBid(2);
  await close();
  const carrier = "(Gullwing|Harrowgap|Ironfern|Junipass|Kestrelrun|Larkmile) \\w+";
  await see("#posting tbody tr", new RegExp(`Norfolk.*winner ${carrier}price \\$1,[\\d.]+.*backup carrier ${carrier}`));
  await see("#posting tbody tr", /Dallas.*winner none/);
  await fitsAPhone(visit, "awards");
  await press("Awards");
  await see("#awards tbody tr", /Norfolk/);
  await fitsAPhone(visit, "shipper-awards");
  const downloading = page.waitForEvent("download");
  await press("Export to CSV");
  const file = readFileSync(await (await downloading).path(), "utf8");
  assert.match(file, /parameters.distance \(miles\),.*outputs.price \(dollars\),.*outputs.backup.transit \(hours\)\n/);
  assert.match(file, new RegExp(`,shipper-0,Alderwick Paper,.*,carrier-\\d,${carrier},`));
  await press("My loads");
  await press("Post again 3");
  await type("#posting-form", { reserve: "1500\n" });
  await see("dialog", "This load has expired");
  await visit.answer("Post it again");
  await see("#posting .outcome", "Load 3 is saved");
});

test("a carrier bids on a phone", async (context) => {
  const { page, see, picture, enter, answer, button } = await visitAnew(context, "--auctions", "20");
  await page.setViewportSize(PHONE);
  await page.reload();
  await see("#bidding h2", "20 open auctions");
  await picture("phone-board");
  assert.ok(await isInSight(page.locator("tr.choice").first()), "no load is on the first screen");
  await page.locator("tr.choice").nth(1).click();
  await picture("phone-form");
  assert.ok(await isInSight(page.locator("#panel [name=linehaul]")), "the form is out of sight");
  await enter("#panel", { ...TRUCK, linehaul: "$2,400", trailer: "Reefer", available: "2020-01-01" });
  await button("Seal and send").first().click();
  await see("dialog", "Before your first bid");
  await picture("phone-notice");
  assert.ok(await isInSight(page.locator("dialog")));
  await answer("I understand");
  await answer("Yes, send it");
  await see("#panel .held", "saved");
  await picture("phone-saved");
  assert.ok(await isInSight(page.locator("#panel .held .status")), "the receipts are out of sight");
  await button("Back to the list").click();
  await see("tr.marked", "$2,400.00saved");
  assert.ok(await isInSight(page.locator("tr.marked")));
  await button("Next").click();
  assert.ok(await isInSight(button("Auction 14")), "the next page does not begin at its top");
});

test("a shipper with many loads posts on a phone", async (context) => {
  const { page, see, picture, enter, answer, button, upload } = await visitAnew(
    context,
    "--auctions",
    "1",
    "--as",
    "shipper-0",
  );
  await page.setViewportSize(PHONE);
  await see("#posting-form", "Post for round 2");
  const header = "reference,origin,destination,distance,pickup,equipment,weight,terms.reserve,terms.max_transit";
  await upload([
    header,
    ...Array.from({ length: 30 }, (_, it) => `${it + 1},Dallas,Laredo,430,2099-03-02,Van,18000,1500,24`),
  ]);
  await see("#posting h2", "30 loads");
  await page.reload();
  await see("#posting h2", "30 loads");
  await page.evaluate(() => scrollTo(0, 0));
  await picture("phone-posting");
  assert.ok(await isInSight(page.locator("#posting-form [name=origin]")), "the form is not on the first screen");
  const load = {
    origin: "Norfolk, VA",
    destination: "Columbus, OH",
    distance: 571,
    pickup: "2099-03-01",
    equipment: "Van",
  };
  await enter("#posting-form", { ...load, weight: 42_000, reserve: "$1,900", max_transit: 36 });
  await button("Post for round 2").click();
  await see("#posting-form .outcome", "Load 31 is saved");
  assert.ok(await isInSight(page.locator("#posting-form .outcome")));
  await button("Cancel 24").click();
  await picture("phone-cancel");
  await answer("Cancel the load");
  await see("#posting tbody tr", /^24.*To be cancelled/);
  await button("Change 23").click();
  assert.ok(await isInSight(page.locator("#posting-form [name=origin]")));
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
});

test("on the demo's whole board a load can be won, and a read-only colleague is shown no form", async (context) => {
  const visit = await visitAnew(context, "--listen", "127.0.0.1:0");
  const { page, browser, mistakes, see, tab, offerFile, answer, close, ask, admin } = visit;
  await see("#bidding h2", "2,000 open auctions");
  const [{ parameters }] = await ask("rounds/1/auctions");
  await offerFile([
    "round,auction,linehaul,fuel,transit,trailer,payload,available",
    `1,0,100,0,1,${parameters.equipment},45000,2020-01-01`,
  ]);
  await answer("I understand");
  await answer("Send the file");
  await see("#tally", "1 saved");

  await tab("Colleagues");
  await page.fill("[name=colleague]", "Accounts");
  await page.keyboard.press("Enter");
  const phone = await openPage(browser, await page.getByLabel("The link").inputValue(), mistakes, { viewport: PHONE });
  await phone.locator("tr.choice").first().click();
  await phone.locator("#panel .held").waitFor();
  assert.equal(await phone.locator(".card :is(.fields, [type=file], .held button):visible").count(), 0);
  await handsOn(phone).tab("Standing bids");
  assert.equal(await phone.locator("form:visible").count(), 0);

  // Without its shipper's terms no load is awarded, and the shippers have more loads than a default quota.
  await close();
  await tab("Results");
  await see("#results h2", "Round 1");
  const [results] = await ask("rounds/1/results");
  assert.equal(results.auctions[0].private.winner, "carrier-0");

  // The award keeps its names and units under a new version of the rule.
  const folder = mkdtempSync(join(tmpdir(), "bulkhead-next-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const next = join(folder, "next.bh");
  // A rule with networks may output nothing to all.
  const source = readFileSync(join(root, "examples/freight.bh"), "utf8").replace("barred by shipper | registrar", "barred by registrar");
  writeFileSync(next, source.replace("output awarded to", "output again to all = declassify winner to {read: all}; output awarded to"));
  await admin("succeed", "freight", next, "--begin");
  await page.getByText("See what changes").click();
  await page.getByText("Accept freight-2").click();
  await page.locator("#offer").waitFor({ state: "hidden" });
  // The page loads itself anew once the version has begun.
  const reloaded = page.waitForEvent("load");
  await close();
  await close();
  await reloaded;
  await see("#window", "Round 4");
  await tab("Awards");
  await see("#awards tbody tr", /freight, round 1.*\d miles.*Gullwing Haulage[\d,.]+ dollars/);
});

test("a carrier follows one origin, and keeps sight of its bid elsewhere", async (context) => {
  const { page, see, picture, ask } = await visitAnew(context, "--auctions", LOADS);
  await see("#following", "You follow all auctions.");
  const all = await ask("rounds/1/auctions");
  const { origin } = all.at(-1).parameters;
  const elsewhere = all.findLast((it) => it.parameters.origin !== origin);
  const offer = { linehaul: "2400", fuel: "0.40", transit: 12, trailer: "Van", payload: 45000, available: "2020-01-01" };
  await ask(`rounds/1/bids/offers/${elsewhere.auction}/0`, "PUT", offer);

  const submit = async (fields) => {
    for (const [name, text] of Object.entries(fields)) await page.locator(`dialog [name=${name}]`).fill(text);
    await picture("following");
    await page.getByRole("button", { name: "Follow these" }).click();
  };
  const follow = async (fields) => {
    await page.getByRole("button", { name: "Choose what to follow" }).click();
    await submit(fields);
  };
  // A refusal keeps what was typed, and a name is found without its capitals and commas.
  await follow({ equipment: "Barge", origin: ` ${origin.toLowerCase().replace(",", "")}\n\n<b>Nowhere</b>` });
  await see("dialog", /What you follow is unchanged: in equipment/);
  await submit({ equipment: "" });
  await see("#following", `origin is ${origin} or <b>Nowhere</b>`);
  // The round's first auction takes the inputs of its group.
  const kept = all.filter((it) => it.parameters.origin === origin || it === elsewhere || it.auction === 0);
  assert.deepEqual(await ask("rounds/1/auctions"), kept);
  await see("#bidding h2", new RegExp(`^${kept.length} open auctions`));
  assert.ok(await page.locator(".unfollowed").isHidden());
  await follow({ origin: "Nowhere" });
  await see(".unfollowed", "origin is Nowhere. No such auction is open.");
  await follow({ origin: "" });
  await see("#bidding h2", new RegExp(`^${all.length} open auctions`));
  await page.locator("#bidding").getByLabel("origin contains").fill("Dallas TX");
  await see("#bidding", "No auction matches your filters: origin has “Dallas TX”.");
});
