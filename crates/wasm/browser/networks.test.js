// A shipper with only a phone approves a carrier, and offers a load to it alone. That carrier is then suspended.

import assert from "node:assert/strict";
import { test } from "node:test";
import { PATIENCE_MS, until } from "../../agent/browser/visit.js";
import { addDevice, openExchange } from "./exchange.js";

const LOAD = { origin: "Secret", destination: "Boise", distance: 420, pickup: "2099-01-01", equipment: "Van", weight: 900 };

test("a network is kept on one phone, and another is invited and then suspended", { timeout: 4 * PATIENCE_MS }, async (context) => {
  const exchange = await openExchange(context, "freight", ["shipper-0,Norfolk,Columbus,571,2099-01-01,Van,20000"]);
  const join = async (company, role) => {
    const code = await exchange.admit(company, role);
    const phone = await (await exchange.openPhone(`${company}-profile`)).openTab();
    await addDevice(phone, code, "phone");
    await phone.button("Open the board").click();
    await phone.see("#identity", company);
    return phone;
  };
  const acme = await join("Acme", "carrier");
  const { page, button, enter, answer, see, tab } = await join("Mill", "shipper");
  await tab("My carriers");
  await enter("#networks", { "network name": "core" });
  await button("Make the network").click();
  await enter("#networks", { "Company or carrier number": "ac" });
  await button("Find").click();
  await button("Add Acme").click();
  await see("#found", "In this network");

  await tab("My loads");
  await until("the form has a reference", () => page.inputValue("#posting-form [name=reference]"));
  await enter("#posting-form", { ...LOAD, reserve: 1500, max_transit: 24, network: "core" });
  await button("Post for round 1").click();
  await answer("Yes, send it");
  await see("#posting .outcome", "Load 1 is saved");
  await exchange.admin("close freight");

  await acme.see("#bidding tbody tr", /invited.*Secret/);
  const shownToOthers = await exchange.type("bidder cluster/bidders/carrier-0 --round 1 auctions");
  assert.doesNotMatch(shownToOthers, /Secret/);
  await exchange.type("registrar desk suspend carrier-100000 --reason fraud");
  await acme.see("#trouble", /suspended you.*fraud/);
  assert.deepEqual(exchange.mistakes, []);
});
