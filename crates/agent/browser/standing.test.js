// Standing bids for trucks, and those that expire in the middle of a window.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { askAgent, root, run, start, until, visitAgain } from "./visit.js";

const FAR = "2099-01-01T00:00:00Z";

// Its round 0 has three loads, whose winners must confirm.
async function carrierWithoutSchedule(context) {
  const cwd = mkdtempSync(join(tmpdir(), "bulkhead-page-"));
  const running = [];
  context.after(async () => {
    for (const it of running.reverse()) await it.stop();
    rmSync(cwd, { recursive: true });
  });
  const type = (line) => run(line.split(" "), { cwd });
  const loads = "shipper-0,Norfolk,Columbus,571,2099-01-01,Van,20000\n".repeat(3);
  writeFileSync(join(cwd, "loads.csv"), `shipper,origin,destination,distance,pickup,equipment,weight\n${loads}`);
  running.push(await start(["up", "c", join(root, "examples/freight_confirmed.bh"), "--auctions", "loads.csv"], { cwd }));
  for (const auction of [0, 1, 2]) await type(`bidder c/bidders/shipper-0 --round 0 bid terms ${auction} {"reserve":3000,"max_transit":48}`);
  const home = join(cwd, "c/bidders/carrier-0");
  running.push(await start(["agent", home]));
  return { ask: (...request) => askAgent(home, ...request), close: () => type("admin --cluster c/cluster.toml close freight_confirmed") };
}

test("a standing bid for trucks is made and changed on the board", async (context) => {
  const { page, tab, enter, button, answer, see, ask } = await visitAgain(context, "--auctions", "5");
  const keep = async (trucks) => {
    await enter("#standing", { trucks });
    await button("Keep this standing bid").click();
    await answer("Keep it");
    await see("#standing .held", `trucks ${trucks}`);
    const isStated = (it) => it.input === "fleet" && it.status === "saved" && it.value.trucks === trucks;
    await until("the trucks are stated", async () => (await ask("rounds/1/bids")).some(isStated));
  };
  await tab("Standing bids");
  await enter("#standing", { title: "mine", input: "fleet" });
  await keep(3);
  await button("Change mine").click();
  assert.equal(await page.inputValue("#standing [name=trucks]"), "3");
  await keep(2);
});

test("a standing bid that expires before a close by hand answers for its bids, and so does the next", async (context) => {
  const { ask, close } = await carrierWithoutSchedule(context);
  const put = (name, linehaul, most, expires) => {
    const value = { linehaul, fuel: 0, transit: 1, trailer: "Van", payload: 45_000, available: "2020-01-01" };
    return ask(`standing-bids/${name}`, "PUT", { input: "offers", value, limits: {}, expires, wins_max: most });
  };
  const saved = async (input) =>
    (await ask("rounds/0/bids")).filter((it) => it.input === input && it.status === "saved" && !it.withdrawn);
  await put("old", 9, 2, FAR);
  await until("it has bid", async () => (await saved("offers")).length === 2);
  await put("new", 8, 3, FAR);
  // On a busy machine, the expiry may have passed when the request is read.
  const soon = () => new Date(Date.now() + 5_000).toISOString();
  await until("it is about to expire", () => put("old", 9, 2, soon()).catch(() => false));
  await until("the next has bid", async () => (await saved("offers")).length === 3);
  await close();
  await until("all are confirmed", async () => (await saved("confirm")).length === 3);
  await close();
  await until("all are awarded", async () => (await ask("awards")).length === 3);
});
