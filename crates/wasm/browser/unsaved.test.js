// Whatever is clicked offline ends as saved, as pending in the bar, or as failed in an alert.

import assert from "node:assert/strict";
import { test } from "node:test";
import { PATIENCE_MS, until } from "../../agent/browser/visit.js";
import { TRUCK, addDevice, firstBid, openExchange } from "./exchange.js";

const LOADS = Array(3).fill("shipper-0,Norfolk,Columbus,571,2099-01-01,Van,20000");
const timeout = 4 * PATIENCE_MS;

async function phoneOf(context, roles) {
  const exchange = await openExchange(context, "freight", LOADS);
  const code = await exchange.admit("office", roles);
  const phone = await (await exchange.openPhone("profile")).openTab();
  await addDevice(phone, code, "phone");
  await phone.button("Open the board").click();
  context.after(() => assert.deepEqual(exchange.mistakes, []));
  // Closes the page while it is offline, and opens it online.
  async function comeBack(meanwhile) {
    await phone.page.goto("about:blank");
    exchange.proxy.hangUp();
    exchange.proxy.isDown = false;
    await meanwhile?.();
    await phone.page.goto(exchange.origin);
  }
  return { ...exchange, ...phone, comeBack, close: () => exchange.admin("close freight") };
}

async function postAndCancelOffline({ page, enter, button, answer, see, proxy }) {
  const load = { origin: "Reno", destination: "Boise", distance: 420, pickup: "2099-01-01", equipment: "Van", weight: 900 };
  await until("the form has a reference", () => page.inputValue("#posting-form [name=reference]"));
  await enter("#posting-form", { ...load, reserve: 1500, max_transit: 24 });
  await button("Post for round 1").click();
  await answer("Yes, send it");
  await see("#posting .outcome", "Load 1 is saved");
  await see("#posting td.fate", "Saved");
  proxy.isDown = true;
  await button("Cancel 1").click();
  await answer("Cancel the load");
  await see("#unsaved", "Not saved yet: 1 change");
}

test("trucks that are stated offline limit the bids that follow", { timeout }, async (context) => {
  const phone = await phoneOf(context, "carrier");
  const { page, see } = phone;
  await firstBid(phone, 0, 2900);
  await see("#tally", "1 saved");
  for (const auction of [0, 1, 2])
    await phone.type(`bidder cluster/bidders/shipper-0 --round 0 bid terms ${auction} {"reserve":3000,"max_transit":48}`);
  phone.proxy.isDown = true;
  await phone.enter(".group", { trucks: 1 });
  await page.locator(".group").getByText("Seal and send").click();
  for (const auction of [1, 2]) await phone.bid(auction, { ...TRUCK, linehaul: 2900 });
  await see("#unsaved", "Not saved yet: 3 changes");
  await phone.comeBack();
  await see("#tally", "3 saved");
  await see("#bidding .held", /trucks 1.*saved/);
  await phone.close();
  await phone.tab("Awards");
  await see("#awards td", "round 0");
  assert.equal(await page.locator("#awards tbody tr").count(), 1);
});

test("a cancellation that never left is not called saved, and is told of", { timeout }, async (context) => {
  const phone = await phoneOf(context, "shipper");
  await postAndCancelOffline(phone);
  await phone.see("#posting td.fate", /To be cancelled.*not saved yet/);
  await phone.comeBack(phone.close);
  await phone.see("#failures", "The cancellation of your load 1 is refused");
});

test("what is pending in the role that is not shown is sent", { timeout }, async (context) => {
  const phone = await phoneOf(context, "carrier --role shipper");
  const actAsShipper = () => phone.page.getByRole("link", { name: "Act as shipper" }).click();
  await actAsShipper();
  await postAndCancelOffline(phone);
  await phone.comeBack();
  await phone.see("#identity", "carrier");
  const listed = () => phone.type("shipper office/shipper list");
  await until("the office sees the cancellation", async () => /"cancel_requested":true/.test(await listed()));
  await phone.close();
  await actAsShipper();
  await phone.see("#posting td.fate", /^Cancelled/);
});

test("what has failed in the role that is not shown is told of", { timeout }, async (context) => {
  const phone = await phoneOf(context, "carrier --role shipper");
  await phone.page.getByRole("link", { name: "Act as shipper" }).click();
  await postAndCancelOffline(phone);
  await phone.comeBack(phone.close);
  await phone.see("#failures", "The cancellation of your load 1, as shipper, is refused");
});
