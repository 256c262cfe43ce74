// A shipper's loads on the page, from the form and from a file to their end.

import assert from "node:assert/strict";
import { test } from "node:test";
import { until, visitAgain } from "./visit.js";

test("a shipper's load runs again until it is cancelled", async (context) => {
  const visit = await visitAgain(context, "--auctions", "5", "--as", "shipper-0");
  const { page, see, enter, button, answer, tab, close, ask, upload, picture } = visit;
  const arePosted = (round, references) =>
    until(`round ${round} has ${references}`, async () => {
      const saved = (await ask(`rounds/${round}/postings`)).filter((it) => it.status === "saved");
      return saved.map((it) => it.reference).join() === references;
    });
  await see("#posting-form", "Post for round 2");
  const lane = { origin: "<img src=x>", destination: "Laredo", distance: 430, pickup: "2099-03-02" };
  await enter("#posting-form", { ...lane, equipment: "Van", weight: 18000, reserve: 1, max_transit: 24 });
  await page.getByLabel("repeat until").first().fill("2099-03-01T12:00");
  await picture("load-form", true);
  await button("Post until it is awarded").click();
  await answer("Yes, send it");
  await see("#posting .outcome", "Load 1 is under My loads.");
  await page.getByLabel("repeat until").last().fill("2099-03-01T12:00");
  await upload([
    "reference,origin,destination,distance,pickup,equipment,weight,terms.reserve,terms.max_transit",
    "2,Dallas,Laredo,430,2099-03-02,Van,18000,1,24",
  ]);
  await tab("My loads");
  await see("#loads h2", "2 loads");
  await see("#loads td", "<img src=x>");
  assert.equal(await page.locator("#loads img").count(), 0);

  await arePosted(2, "1,2");
  await close();
  await see("#loads .fate", "Last listed in round 2");
  await button("Cancel load 2").click();
  await answer("Cancel the load");
  await see("#loads .fate", "To be cancelled");
  await picture("loads");
  await close();
  await see("#loads .fate", /^Cancelled/);
  await arePosted(4, "1");
});
