// What the board shows after it has missed something, and what it says of a bid that is not taken.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { askAgent, bulkhead, handsOn, holdRequests, launch, openPage, root, run, start, until } from "./visit.js";

const OFFER = { linehaul: 500, fuel: 1, transit: 9 };

// A carrier that may send one sheet a round, under a rule whose windows the test closes.
async function carrier(context) {
  const cwd = mkdtempSync(join(tmpdir(), "bulkhead-page-"));
  const endings = [() => rmSync(cwd, { recursive: true })];
  const mistakes = [];
  context.after(async () => {
    for (const end of endings.reverse()) await end();
    assert.deepEqual(mistakes, []);
  });
  const type = async (line) => (await run(line.split(" "), { cwd })).stdout.trim();
  const operators = await start(["up", cwd, join(root, "examples/lane.bh")]);
  endings.push(() => operators.stop());
  const key = await type("bidder carrier init --cluster cluster.toml --deployment lane");
  await type(`admin admit lane carrier-9=${key} --sheets 1`);
  const list = (round, miles) => {
    writeFileSync(join(cwd, "loads.csv"), `shipper,miles\nshipper-0,${miles}\n`);
    return type(`admin list lane loads.csv --round ${round}`);
  };
  await list(0, 111);
  const home = join(cwd, "carrier");
  const agent = await start(["agent", home]);
  const browser = await launch();
  endings.push(() => agent.stop(), () => browser.close());
  const hands = handsOn(await openPage(browser, agent.address, mistakes));
  await hands.see("#bidding td", "111");

  // Three operators lose their disks, and the others take the runbook's steps.
  async function refound() {
    await operators.stop();
    const all = [0, 1, 2, 3, 4, 5, 6];
    const config = (operator) => `--config operator-${operator}/operator.toml`;
    const step = (operator, line) => type(`refound ${line} ${config(operator)} --exchange refounding`);
    for (const disk of all.slice(4).flatMap((it) => [`operator-${it}/control`, `operator-${it}/worker-0`])) {
      rmSync(join(cwd, disk), { recursive: true });
      mkdirSync(join(cwd, disk));
    }
    const [giveUp] = /--give-up \w+/.exec(await step(0, "report").catch((it) => it.stderr));
    for (const operator of all.slice(0, 4)) await step(operator, `report ${giveUp}`);
    const [, plan] = /^plan (\w+)/m.exec(await step(0, "plan"));
    for (const operator of all.slice(0, 5)) await step(operator, `sign ${plan}`);
    for (const operator of all) await step(operator, `finish ${plan}`);
    for (const line of all.flatMap((it) => [`control ${config(it)}`, `worker ${config(it)} --index 0`])) {
      const node = spawn(bulkhead, line.split(" "), { cwd, stdio: "ignore" });
      const ended = once(node, "close");
      endings.push(() => node.kill("SIGKILL") && ended);
    }
  }
  return { ...hands, home, type, list, refound };
}

test("a tab that has slept through lost disks goes on with the open round's loads", async (context) => {
  const { page, see, home, type, refound } = await carrier(context);
  await type('bidder bidders/shipper-0 --round 1 post 7 {"miles":777}');
  await type("admin close lane");
  await see("#bidding td", "777");
  await holdRequests(page, /v1\/status/);
  await refound();
  await page.evaluate(() => window.release());
  assert.equal((await askAgent(home, "rounds/1/bids/offers/0/0", "PUT", OFFER)).status, "saved");
  await see("#bidding td", "777");
});

test("a listing that never comes does not keep the next round's board empty", async (context) => {
  const { page, see, type, list } = await carrier(context);
  await holdRequests(page, /rounds\/1\/auctions/);
  await type("admin close lane");
  await until("the page has asked for round 1", () => page.evaluate(() => window.held > 0));
  await list(2, 333);
  await type("admin close lane");
  await see("#bidding td", "333");
});

test("a bid beyond the quota is announced", async (context) => {
  const { see, home } = await carrier(context);
  await askAgent(home, "rounds/0/bids/offers/0/0", "PUT", OFFER);
  // Beside a withdrawal, the agent leaves the refusal to the operators.
  await askAgent(home, "rounds/0/bids/offers?wait_ms=0", "POST", [
    { auction: 0, value: { ...OFFER, linehaul: 400 } },
    { auction: 0, slot: 1, withdraw: true },
  ]);
  await see("#failures", /is not saved.*quota of 1 sheets/);
});
