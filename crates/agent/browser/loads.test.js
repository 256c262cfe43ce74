// A shipper's loads on the page, from the form and from a file to their end.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { askAgent, handsOn, isInSight, openPage, run, start, until, visitAgain } from "./visit.js";

test("a shipper's load runs again until it is cancelled", async (context) => {
  const visit = await visitAgain(context, "--auctions", "5", "--as", "shipper-0");
  const { page, see, enter, button, answer, close, upload, picture } = visit;
  await see("#posting-form", "Post for round 2");
  const lane = { origin: "<img src=x>", destination: "W".repeat(24), distance: 430, pickup: "2099-03-02" };
  await enter("#posting-form", { ...lane, reference: "PO-4711", equipment: "Van", weight: 18000, reserve: 1, max_transit: 24 });
  await page.getByLabel("repeat until").first().fill("2099-03-01T12:00");
  await picture("load-form", true);
  await button("Post until it is awarded").click();
  await answer("Yes, send it");
  await see("#posting .outcome", "Load PO-4711 is saved. You may go offline.");
  await until("the next is suggested", async () => (await page.inputValue("[name=reference]")) === "PO-4712");
  await page.getByLabel("repeat until").last().fill("2099-03-01T12:00");
  await upload([
    "reference,origin,destination,distance,pickup,equipment,weight,terms.reserve,terms.max_transit",
    "2,Dallas,Laredo,430,2099-03-02,Van,18000,1,24",
  ]);
  await see("#posting h2", "2 loads");
  await see("#posting td", "<img src=x>");
  assert.equal(await page.locator("#posting img").count(), 0);

  await see("#posting .outcome", "1 of 1 row saved");
  await close();
  await see("#posting .fate", "Open as auction");
  await button("Cancel 2").click();
  await answer("Cancel the load");
  await see("#posting .fate", "To be cancelled");
  await page.evaluate(() => scrollTo(0, 0));
  await picture("loads");
  assert.ok(await isInSight(page.locator("#posting .fate").first()), "the status is out of sight");
  await close();
  await see("#posting .fate", /^Cancelled/);
  await see("#posting tbody tr", /PO-4711.*Open as auction/);
});

test("the list is searched, and turns its pages", async (context) => {
  const { page, see, ask, button } = await visitAgain(context, "--auctions", "1", "--as", "shipper-0");
  const lane = { origin: "Gary", destination: "Laredo", pickup: "2099-03-02", equipment: "Van", weight: 9 };
  const loads = Array.from({ length: 20 }, (_, it) => ({ reference: it, parameters: { ...lane, distance: 400 + it } }));
  await ask("loads?first_round=90&last_round=99", "POST", loads);
  await see("#posting h2", "20 loads");
  await button("Next").click();
  await button("Cancel 0").waitFor();
  await page.getByLabel("Search loads").fill("gary 417");
  await until("one is left", async () => (await page.locator("#posting tbody tr").count()) === 1);
  await button("Cancel 17").waitFor();
});

test("another device does not call a load cancelled while its auction is open", async (context) => {
  const { browser, mistakes, folder, close } = await visitAgain(context, "--auctions", "5");
  const homes = ["first", "second"].map((it) => join(folder, it));
  const cluster = ["--cluster", join(folder, "cluster.toml")];
  const { stdout: key } = await run(["bidder", homes[0], "init", ...cluster, "--deployment", "freight"]);
  await run(["admin", ...cluster, "admit", "freight", `shipper-900=${key.trim()}`]);
  cpSync(homes[0], homes[1], { recursive: true });
  const agents = await Promise.all(homes.map((it) => start(["agent", it])));
  try {
    const ask = (...words) => askAgent(homes[0], ...words);
    const parameters = { origin: "Gary", destination: "Laredo", distance: 430, pickup: "2099-03-02", equipment: "Van", weight: 9 };
    const inputs = { terms: { reserve: 1, max_transit: 24 } };
    await ask("loads?last_round=99", "POST", [{ reference: 7, parameters, inputs }]);
    await close();
    await until("it is open", async () => (await ask("loads/7")).state === "open");
    await ask("loads/cancel", "POST", [7]);
    const { page, see, tab } = handsOn(await openPage(browser, agents[1].address, mistakes));
    await tab("My loads");
    await see("#posting tbody tr", /not known on this device.*To be cancelled, unless it is awarded first/);
    await close();
    await see("#posting .fate", /^Cancelled/);
    await page.close();
  } finally {
    await Promise.all(agents.map((it) => it.stop()));
  }
});
