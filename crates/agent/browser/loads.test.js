// A shipper's loads on the page, from the form and from a file to their end.

import assert from "node:assert/strict";
import { cpSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { askAgent, handsOn, openPage, run, start, until, visitAgain } from "./visit.js";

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

test("a shipper whose agent has missed a listing for good finds its loads held, and resumes them", async (context) => {
  const { browser, mistakes, folder, close, ask } = await visitAgain(context, "--auctions", "5");
  const home = join(folder, "away");
  const cluster = ["--cluster", join(folder, "cluster.toml")];
  const { stdout: key } = await run(["bidder", home, "init", ...cluster, "--deployment", "freight"]);
  await run(["admin", ...cluster, "admit", "freight", `shipper-900=${key.trim()}`]);
  let agent = await start(["agent", home]);
  try {
    const lane = { origin: "Gary", destination: "Laredo", pickup: "2099-03-02", equipment: "Van", weight: 9 };
    const loads = Array.from({ length: 20 }, (_, it) => ({ reference: it, parameters: { ...lane, distance: 400 + it } }));
    await askAgent(home, "loads?first_round=90&last_round=99", "POST", loads);
    // The records cannot tell a posting from its lookalike.
    const posted = { ...lane, distance: 5 };
    await askAgent(home, "rounds/2/postings/900", "PUT", { parameters: posted });
    const lookalike = join(folder, "lookalike.csv");
    writeFileSync(lookalike, `shipper,${Object.keys(posted)}\nshipper-900,${Object.values(posted)}\n`);
    await run(["admin", ...cluster, "list", "freight", lookalike, "--round", "2"]);
    await agent.stop("SIGKILL");
    for (let round = 1; round < 11; round += 1) {
      await close();
      await until(`round ${round} is over`, async () => (await ask("status")).latest_results?.round === round);
    }
    agent = await start(["agent", home]);
    const { page, see, button, answer, tab, picture } = handsOn(await openPage(browser, agent.address, mistakes));
    await tab("20 held");
    await picture("held-loads");
    await button("Next").click();
    await button("Resume load 0").click();
    await answer("Resume");
    await see("#loads", "19 loads held");
    await page.getByLabel("Search loads").fill("gary 417");
    await button("Resume load 17").waitFor();
    assert.equal(await page.locator("#loads tbody tr").count(), 1);
    await button("Resume all").click();
    await answer("Resume");
    await see("#loads .fate", "Waiting");
    assert.deepEqual((await askAgent(home, "loads")).counts, { waiting: 20 });
    await page.close();
  } finally {
    await agent.stop();
  }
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
    await until("it is posted", async () => (await ask("rounds/2/postings"))[0]?.status === "saved");
    await close();
    await until("it is open", async () => (await ask("loads/7")).state === "open");
    await ask("loads/cancel", "POST", [7]);
    await until("it is withdrawn", async () => (await ask("rounds/3/postings"))[0]?.status === "saved");
    const { page, see, tab } = handsOn(await openPage(browser, agents[1].address, mistakes));
    await tab("My postings");
    await see("#posting .fate", "To be cancelled, unless it is awarded first");
    await close();
    await see("#posting .fate", /^Cancelled/);
    await page.close();
  } finally {
    await Promise.all(agents.map((it) => it.stop()));
  }
});
