// A carrier sees whom it hauls for, and what a shipper wrote of itself stays text. It manages its own account.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { DESKTOP, PATIENCE_MS, PHONE, askAgent, handsOn, launch, openPage, overSocket, root, run, start, until } from "./visit.js";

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
  const { stdout: millsCode } = await type(`account mill apply ${joining} --role shipper ${contact} --company`, COMPANY);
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
  const { see, picture, button, enter, answer } = handsOn(page);
  await see("#identity", "You are Ortiz (carrier-100001)");
  await see("#trouble", "look through your bids, answers and loads up to round 3.");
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

  const home = join(cwd, "laptop");
  const [event] = await askAgent(home, "events?wait_ms=60000");
  assert.equal(event.data.profiles["shipper-100000"].company, COMPANY);
  const spreadsheet = await text(await overSocket(home, "GET", "/v1/awards.csv"));
  assert.ok(spreadsheet.includes(`,${COMPANY},MC-7,Ines,555-0100,`), spreadsheet);

  // The carrier looks after its own account.
  const adding = type(`account tablet add-device <i>tablet ${joining}`);
  adding.child.stdin.end(code);
  await adding;
  const statusOf = async (path, request) => {
    const body = JSON.stringify({ recovery_code: code, ...request });
    return (await overSocket(home, "POST", `/v1/account/${path}`, { body })).resume().statusCode;
  };
  assert.equal(await statusOf("remove-devices", { devices: ["<i>tablet"], recovery_code: millsCode }), 422);
  assert.equal(await statusOf("remove-devices", { devices: ["laptop"] }), 422);
  assert.equal(await statusOf("contact", { company: "Other" }), 422);
  assert.equal(await statusOf("contact", { contact: "two\nlines" }), 422);
  const submit = async (name, typed) => {
    await page.getByRole("form", { name }).getByLabel("Recovery code").fill(typed);
    await button(name).click();
  };
  await page.locator("[data-view=account]").click();
  await see("#account", "laptopthis one");
  await enter("#account", { contact: "=Ana <b>" });
  await submit("Save the contact", "1234");
  await see("#account .bad", "no recovery code");
  await submit("Save the contact", code.toUpperCase());
  await see("#account .good", "It is done.");
  assert.equal((await askAgent(home, "account")).profile.contact, "=Ana <b>");
  await submit("Replace the code", millsCode);
  await see("[aria-label^=Replace] .bad", "not this account's recovery code");
  assert.equal(await page.locator("dialog").count(), 0, "a new code is shown for a wrong one");
  await page.getByLabel("<i>tablet").check();
  await picture("account-phone", true);
  await page.setViewportSize(DESKTOP);
  await picture("account");
  await submit("Remove the chosen devices", code);
  await answer("Remove");
  await see("[aria-label^=Remove] .good", "It is done.");
  await assert.rejects(type("account tablet show"), /do not know this device/);
  const keyFrom = () => askAgent(home, "status").then((it) => it.key_from_round, Boolean);
  await until("the agent has its new keys", async () => (await keyFrom()) === 4);
  assert.deepEqual((await askAgent(home, "account")).devices, [{ name: "laptop", is_this: true }]);
});
