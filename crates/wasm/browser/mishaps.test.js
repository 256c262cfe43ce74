// A phone that is offline, lost, wrong about the time or pointed elsewhere tells its owner only what is true.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { PATIENCE_MS, PHONE, root } from "../../agent/browser/visit.js";
import { TRUCK, addDevice, firstBid, openExchange } from "./exchange.js";

const LOADS = Array(3).fill("shipper-0,Norfolk,Columbus,571,2099-01-01,Van,20000");
const timeout = 4 * PATIENCE_MS;

// A carrier's phone that has a saved bid in auction 0, whose shipper has given its terms.
async function carrier(context, rule, roles = "carrier") {
  const exchange = await openExchange(context, rule, LOADS);
  const code = await exchange.admit("office", roles);
  const browser = await exchange.openPhone("profile");
  const phone = await browser.openTab();
  await addDevice(phone, code, "phone");
  await phone.button("Open the board").click();
  await firstBid(phone, 0, 2900);
  await phone.see("#tally", "1 saved");
  await exchange.type('bidder cluster/bidders/shipper-0 --round 0 bid terms 0 {"reserve":3000,"max_transit":48}');
  context.after(() => assert.deepEqual(exchange.mistakes, []));
  return { ...exchange, code, browser, phone, close: () => exchange.admin(`close ${rule}`) };
}

// The text of each cell that is too narrow for it.
const cutOff = (page, cells) =>
  page.locator(cells).evaluateAll((all) => all.filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.textContent));

// Closes the page while it is offline, and opens it again once the window has closed.
async function missTheClose({ phone, proxy, origin, close }) {
  await phone.page.goto("about:blank");
  proxy.hangUp();
  proxy.isDown = false;
  await close();
  await phone.page.goto(origin);
}

test("a withdrawal and a confirmation that never left are not called done, and are told of", { timeout }, async (context) => {
  const visit = await carrier(context, "freight_confirmed");
  const { button, see } = visit.phone;
  visit.proxy.isDown = true;
  await button("Withdraw").click();
  await see("#panel .held", "not withdrawn yet");
  await see("#unsaved", "Not saved yet: 1 change");
  await missTheClose(visit);
  await see("#failures", /The withdrawal of your bid in auction 0 .* is refused/);

  await button("Confirm or drop").click();
  // With one answer saved, the phone can sign the next without the operators.
  await button("Drop 0").click();
  await see("#confirming td", "Droppingsaved");
  visit.proxy.isDown = true;
  await button("Confirm 0").click();
  await see("#confirming td", "Your answer is not saved yet");
  await see("#unconfirmed", "Not saved yet: 1 answer");
  await missTheClose(visit);
  await see("#failures", /auction 0 \(confirm, slot 0\) of round 0 is refused/);
});

test("a withdrawal that cannot be signed offline is shown, and told of if the page is closed", { timeout }, async (context) => {
  const visit = await carrier(context, "freight");
  const { button, see } = visit.phone;
  await visit.type(`bidder office --round 0 bid offers 1 ${JSON.stringify({ ...TRUCK, linehaul: 2000 })}`);
  await see("#tally", "2 saved");
  visit.proxy.isDown = true;
  await button("Withdraw").click();
  await see("#unsaved", "may not be sent yet");
  await missTheClose(visit);
  await see("#failures", "It may not have been sent");
});

test("an offer to the role that is not shown is told of", { timeout }, async (context) => {
  const { phone, close } = await carrier(context, "freight_confirmed", "carrier --role shipper");
  await phone.page.getByRole("link", { name: "Act as shipper" }).click();
  await phone.see("#identity", "shipper");
  await close();
  await phone.see(".elsewhere", "1 auction offered to you as carrier will be dropped");
  await phone.page.getByRole("link", { name: "Answer now" }).click();
  await phone.see("#unconfirmed", "1 auction offered to you will be dropped");
});

test("an offer shows all of its bids, and both answers fit a narrow screen", { timeout }, async (context) => {
  const { phone, close } = await carrier(context, "freight_confirmed");
  await phone.bid(null, { ...TRUCK, slot: 1, linehaul: 1500, fuel: "0.45" });
  await phone.see("#tally", "2 saved");
  await close();
  await phone.button("Confirm or drop").click();
  for (const width of [320, 430]) {
    await context.test(`at ${width} px`, async () => {
      await phone.page.setViewportSize({ ...PHONE, width });
      await phone.picture(`phone-offer-${width}`, true);
      assert.deepEqual(await cutOff(phone.page, "#confirming td"), []);
    });
  }
  await phone.see("#confirming td", /\$2,900\.00.*\$1,500\.00.*0\.45/);
});

test("a phone that shuts the others out is warned first, and sees what they have saved", { timeout }, async (context) => {
  const { phone: lost, code, close, openPhone } = await carrier(context, "freight_confirmed");
  await lost.page.close();
  const { page, button, enter, answer, see } = await (await openPhone("new")).openTab();
  await button("Continue").click();
  await button("I have an account").click();
  await enter("#screen", { code, device: "new" });
  await page.getByLabel("Shut out all other devices").check();
  await button("Add this device").click();
  await see("dialog", "stands, until you change or withdraw it");
  await answer("Shut them out");
  await button("Open the board").click();
  await see("#tally", "1 saved");
  await close();
  await button("Confirm or drop").click();
  await button("Confirm 0").click();
  await see("#unconfirmed", "You have answered every offer.");
});

test("a phone whose clock is wrong shows the exchange's round and close", { timeout }, async (context) => {
  const { phone, admin } = await carrier(context, "freight");
  await admin(`schedule freight --period 3600 --first-close ${Math.round(Date.now() / 1000) + 7100}`);
  for (const hours of [3, -8]) {
    await phone.page.addInitScript((shift) => {
      const { now } = Date;
      Date.now = () => now() + shift;
    }, hours * 3_600_000);
    await phone.page.reload();
    await phone.see("#bidding h2", "3 open auctions");
    await phone.see("#window", "Round 0");
    await phone.see("#countdown", /^1:\d\d:\d\d$/);
  }
});

test("a phone keeps to its rule until its owner accepts the one that the site names", { timeout }, async (context) => {
  const { phone, admin, publish, proxy } = await carrier(context, "freight");
  const next = join(mkdtempSync(join(tmpdir(), "bulkhead-next-")), "next.bh");
  context.after(() => rmSync(dirname(next), { recursive: true }));
  // A rule with networks may output nothing to all.
  const source = readFileSync(join(root, "examples/freight.bh"), "utf8").replace("barred by shipper | registrar", "barred by registrar");
  writeFileSync(next, source.replace("output awarded to", "output again to all = declassify winner to {read: all}; output awarded to"));
  await admin(`succeed freight ${next} --begin`);
  publish("exchange.json", JSON.stringify({ deployment: "freight-2", proxies: { "127.0.0.1:*": `wss://${proxy.address}` } }));
  await phone.page.reload();
  await phone.see("#tally", "1 saved");
  await phone.page.getByText("See what changes").click();
  await phone.page.getByText("Accept freight-2").click();
  await phone.page.locator("#offer").waitFor({ state: "hidden" });
  await phone.button("Auctions").click();
  await phone.see("#tally", "1 saved");
  await admin("close freight");
  await admin("close freight");
  await phone.see("#tally", "You have not bid");
});

test("stored awards can be read with no operator in reach", { timeout }, async (context) => {
  const { phone, close, proxy } = await carrier(context, "freight");
  await close();
  await phone.tab("Awards");
  await phone.see("#awards td", "round 0");
  await phone.page.setViewportSize({ ...PHONE, width: 320 });
  await phone.picture("phone-awards-320", true);
  await context.test("with their dates", async () => assert.deepEqual(await cutOff(phone.page, "#awards td"), []));
  proxy.isDown = true;
  await phone.page.reload();
  await phone.see("#awards td", "3,000.00");
  proxy.isDown = false;
  proxy.hangUp();
  await phone.tab("Auctions");
  await phone.see("#bidding h2", "3 open auctions");
});

test("an application for a role that does not exist can be changed", { timeout }, async (context) => {
  const exchange = await openExchange(context, "freight", LOADS);
  const { page, button, enter, answer, see } = await (await exchange.openPhone("profile")).openTab();
  const apply = async (role) => {
    await button("Apply for an account").click();
    await enter("#screen", { company: "Alder", role, device: "phone" });
    await button("Continue").click();
    await button("I have written it down").click();
    await see("#screen p", `the role “${role}”`);
  };
  await button("Continue").click();
  await apply("trucker");
  await button("Change the application").click();
  await answer("Apply anew");
  await apply("carrier");
  writeFileSync(join(exchange.cwd, "mail.txt"), await page.inputValue("textarea"));
  await see("#screen .bad", "has not accepted it yet");
  await exchange.type("registrar desk accept mail.txt");
  await button("Check again").click();
  await see("#screen h2", "Which auctions");
});
