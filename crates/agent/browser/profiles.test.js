// A carrier sees whom it hauls for, and what a shipper wrote of itself stays text.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { PATIENCE_MS, PHONE, askAgent, handsOn, launch, openPage, root, run, start } from "./visit.js";

const COMPANY = "<img src=x onerror=alert(1)> & Söhne";

test("profiles on the board", { timeout: 3 * PATIENCE_MS }, async (context) => {
  const cwd = mkdtempSync(join(tmpdir(), "bulkhead-profiles-"));
  const browser = await launch();
  const mistakes = [];
  const running = [];
  context.after(async () => {
    await browser.close();
    await Promise.all(running.map((it) => it.stop()));
    rmSync(cwd, { recursive: true });
    assert.deepEqual(mistakes, []);
  });
  running.push(await start(["up", "cluster", join(root, "examples/lane.bh")], { cwd }));
  const type = (line, ...more) => run([...line.split(" "), ...more], { cwd });
  const admin = (line) => type(`admin --cluster cluster/cluster.toml ${line}`);
  const joining = "--cluster cluster/cluster.toml --deployment lane";
  const { stdout: key } = await type(`bidder desk init ${joining}`);
  await admin(`registrar lane ${key.trim()} carrier=1 shipper=1`);
  const contact = "--carrier-number MC-7 --contact Ines --phone 555-0100 --email javascript:alert(1)";
  await type(`account mill apply ${joining} --role shipper ${contact} --company`, COMPANY);
  const { stdout: code } = await type(`account phone apply ${joining} --role carrier --company Ortiz`);
  await type("registrar desk accept mill/application.txt phone/application.txt");
  await type('bidder mill post 1 {"miles":5} --inputs {"terms":{"reserve":900,"max_transit":9}} --round 1');
  await admin("close lane");
  await type('bidder phone bid offers 0 {"linehaul":700,"fuel":0,"transit":1} --round 1');
  const recovering = type(`account laptop recover laptop ${joining}`);
  recovering.child.stdin.end(code);
  await recovering;

  running.push(await start(["agent", "laptop"], { cwd }));
  const page = await openPage(browser, running.at(-1).address, mistakes);
  const { see, picture } = handsOn(page);
  await see("#identity", "You are Ortiz (carrier-100001)");
  await see("#trouble", "You can bid and post again in round 3.");
  await see("#bidding td", COMPANY);
  await picture("profiles-board");
  assert.equal((await askAgent(join(cwd, "laptop"), "rounds/1/bids")).length, 1);
  await admin("close lane");
  await page.locator("[data-view=awards]").click();
  await see("#awards .profile", `${COMPANY}shipper-100000 · MC-7Ines · 555-0100 · javascript:alert(1)`);
  assert.equal(await page.locator("#awards img, #awards a, #bidding img").count(), 0);
  await picture("profiles-awards");
  await page.setViewportSize(PHONE);
  await picture("profiles-awards-phone");
});
