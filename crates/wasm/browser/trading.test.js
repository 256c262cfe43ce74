// Whatever else the agent's page does must work on a phone too.

import assert from "node:assert/strict";
import { test } from "node:test";
import { PATIENCE_MS, until } from "../../agent/browser/visit.js";
import { TRUCK, addDevice, firstBid, openExchange } from "./exchange.js";

const LOADS = Array(3).fill("shipper-0,Norfolk,Columbus,571,2099-01-01,Van,20000");
const timeout = 4 * PATIENCE_MS;

test("a broker confirms and drops, finds its award after an absence, posts, removes a device and replaces its code", { timeout }, async (context) => {
  const exchange = await openExchange(context, "freight_confirmed", LOADS);
  const code = await exchange.admit("office", "carrier --role shipper");
  const phone = await (await exchange.openPhone("profile")).openTab();
  const { page, button, enter, answer, see, tab, upload, picture } = phone;
  const close = () => exchange.admin("close freight_confirmed");
  await addDevice(phone, code, "phone");
  await button("Open the board").click();
  await firstBid(phone, 0, 2400);
  await upload([`round,auction,linehaul,${Object.keys(TRUCK)}`, `0,1,2500,${Object.values(TRUCK)}`]);
  await see("#tally", "2 saved");
  for (const auction of [0, 1]) {
    await exchange.type(`bidder cluster/bidders/shipper-0 --round 0 bid terms ${auction} {"reserve":3000,"max_transit":48}`);
  }
  await close();

  await button("Confirm or drop").click();
  await button("Confirm 1").click();
  await button("Drop 0").click();
  for (const words of ["Confirmed", "Dropping"]) await see("#confirming td", `${words}saved`);
  await picture("phone-confirming");
  await page.goto("about:blank");
  for (let window = 0; window < 5; window += 1) await close();
  await page.goto(exchange.origin);
  await tab("Awards");
  await see("#awards tbody tr", /round 0, no\.\s1.*\$3,000\.00/);
  assert.equal(await page.locator("#awards tbody tr").count(), 1);

  await page.getByRole("link", { name: "Act as shipper" }).click();
  const load = { origin: "Reno", destination: "Boise", distance: 420, pickup: "2099-01-01", equipment: "Van", weight: 900 };
  // The form suggests a reference only once it has the list of loads.
  await until("the form has a reference", () => page.inputValue("#posting-form [name=reference]"));
  await enter("#posting-form", { ...load, reserve: 1500, max_transit: 24 });
  await button("Post for round 4").click();
  await answer("Yes, send it");
  await see("#posting .outcome", "Load 1 is saved");
  await page.reload();
  await see("#posting tbody tr", /Reno.*\$1,500\.00.*Saved/);

  await tab("Account");
  await page.locator("#account").getByLabel("first").check();
  const name = "Remove the chosen devices";
  await page.getByRole("form", { name }).getByLabel("Recovery code").fill(code);
  await button(name).click();
  await answer("Remove");
  await see("#trouble", "stands until you change it");

  await tab("Account");
  await page.getByRole("form", { name: "Replace the code" }).getByLabel("Recovery code").fill(code);
  await button("Replace the code").click();
  const newCode = await page.locator("dialog code").textContent();
  const reloaded = page.waitForEvent("load");
  await answer("I have written it down");
  await reloaded;
  await see("[aria-label^=Replace] .good", "It is done.");
  const add = (typed, home) => exchange.withCode(typed, `account ${home} add-device ${home} ${exchange.joining}`);
  await until("the new code opens the account", () => add(newCode, "laptop").then(() => true, () => false));
  await assert.rejects(add(code, "thief"), /has been replaced/);
  assert.deepEqual(exchange.mistakes, []);
});
