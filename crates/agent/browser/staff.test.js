// The pages of an administrator and of a registrar, against one cluster of real processes.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { PATIENCE_MS, PHONE, handsOn, launch, openPage, root, run, start, until } from "./visit.js";

const COMPANY = "Acme <img src=x onerror=alert(1)>";

test("the staff's pages", { timeout: 4 * PATIENCE_MS }, async (context) => {
  const cwd = mkdtempSync(join(tmpdir(), "bulkhead-staff-"));
  const browser = await launch();
  const mistakes = [];
  const running = [];
  context.after(async () => {
    await browser.close();
    await Promise.all(running.map((it) => it.stop()));
    rmSync(cwd, { recursive: true });
    assert.deepEqual(mistakes, []);
  });
  running.push(await start(["up", "cluster", join(root, "examples/freight.bh")], { cwd }));
  const type = (line, ...more) => run([...line.split(" "), ...more], { cwd });
  const cluster = "--cluster cluster/cluster.toml";
  const as = (operator) => `${cluster} --admin-key ${operator}=cluster/admin.key`;
  const visit = async (line, options) => {
    running.push(await start(line.split(" "), { cwd }));
    return { ...handsOn(await openPage(browser, running.at(-1).address, mistakes, options)), command: running.at(-1) };
  };
  const part = (title) => `section[aria-label="${title}"]`;
  const joining = `${cluster} --deployment freight`;
  const key = (await type(`bidder desk init ${joining}`)).stdout.trim();

  await context.test("an administrator reads a motion, approves it, and finds it among the enacted", async () => {
    const awaiting = async (operator) => JSON.parse((await type(`status --json ${as(operator)}`)).stdout).motions_awaiting_us;
    const { page, see, button, picture } = await visit(`admin ${as(0)} page`);
    await see(part("Open motions"), "No motion awaits approval");
    await see(part("Health"), "Operator 0: ready");
    await see(part("Enacted motions"), 'deploy "freight"');

    const proposed = type(`admin ${as(6)} registrar freight ${key} carrier=2 shipper=1`);
    await see(part("Open motions"), /Approved by operator 6\s*Awaits you/);
    assert.deepEqual([await awaiting(0), await awaiting(6)], [1, 0]);
    assert.match((await type(`status ${as(0)}`)).stdout, /await your approval of 1;/);
    await button("Read").click();
    await see(`${part("Open motions")} pre`, key);
    await picture("staff-motion");
    const id = await page.innerText(`${part("Open motions")} h3 code`);
    await button("Approve this motion").click();
    await see(part("Open motions"), "Your approval made 2 of the 5");
    await see(part("Open motions"), /Approved by operators 0, 6\s*Awaits others/);
    assert.equal(await awaiting(0), 0);

    const others = [1, 2].map((operator) => type(`admin ${as(operator)} approve ${id}`));
    const last = await visit(`admin ${as(3)} page`);
    await last.see(part("Open motions"), "Approved by operators 0, 1, 2, 6");
    await last.button("Read").click();
    await last.button("Approve this motion").click();
    await last.see(part("Open motions"), "Enacted: ");
    await Promise.all([proposed, ...others]);
    await see(part("Open motions"), "No motion awaits approval");
    await see(part("Enacted motions"), `Approved by operators 0, 1, 2, 3, 6 in round 0 · ${id.slice(0, 16)}`);
    await until("operator 4 awaits nothing", async () => (await awaiting(4)) === 0);

    const logs = readdirSync(join(cwd, "cluster"), { recursive: true }).filter((it) => /control.*\.log$/.test(it));
    const countLogs = (path) =>
      logs.filter((it) => readFileSync(join(cwd, "cluster", it), "utf8").split("\n").some((line) => line.includes(path) && line.includes(id))).length;
    await until("every control node has logged the motion", () => countLogs("motion-enacted") === 7);
    assert.equal(countLogs("motion-approved"), 5);

    // Eight digits of a key would not do, since a cheater can find another that begins with them.
    const keys = [];
    for (const home of ["one", "two"]) keys.push((await type(`bidder ${home} init ${joining}`)).stdout.trim());
    await type(`admin ${as(6)} --patience 10 admit freight carrier-50=${keys[0]} carrier-51=${keys[1]} --bids 1`).catch(() => {});
    await see(part("Open motions"), "admit 2 parties");
    await button("Read").click();
    await see(`${part("Open motions")} pre`, `carrier-51=${keys[1]}`);

    assert.deepEqual(await last.command.stop(), [0, null]);
    await last.see(part("Health"), "does not answer");
  });

  await context.test("a registrar accepts only what it ticks, and suspends a carrier", async () => {
    const { stdout: code } = await type(`account acme apply ${joining} --role carrier --carrier-number MC-1 --company`, COMPANY);
    await type(`account rival apply ${joining} --role carrier --carrier-number MC-2 --company Rival`);
    const [acme, rival] = ["acme", "rival"].map((it) => readFileSync(join(cwd, it, "application.txt"), "utf8"));
    const companies = async () => (await type("registrar desk list")).stdout.trim().split("\n").map((it) => JSON.parse(it).profile.company);
    const { page, see, button, picture } = await visit("registrar desk page", { viewport: PHONE });
    const review = async (text) => {
      await page.getByLabel("Text with applications").fill(text);
      await button("Review the text").click();
    };
    await see(part("Applications"), "2 more carriers");
    await review("Dear registrar,");
    await see(part("Applications"), "has no line BEGIN_BULKHEAD_APPLICATION");
    await review([rival.slice(0, 200), acme, "Regards", rival].join("\n"));
    await see(part("Applications"), "damaged");
    await page.locator("label", { hasText: COMPANY }).click();
    await picture("staff-applications", true);
    await button("Accept the ticked applications").click();
    await see(part("Applications"), "Accepted as carrier-100000");
    await see(part("Applications"), "1 more carrier");
    assert.deepEqual(await companies(), [COMPANY]);

    await review(acme);
    await see(part("Applications"), "Left out: 1 application that you have accepted before");
    await page.setInputFiles("input[type=file]", join(cwd, "rival/application.txt"));
    await button("Tick all").click();
    await button("Accept the ticked applications").click();
    await see(part("Applications"), "Accepted as carrier-100001");

    const find = async (text) => {
      await page.getByLabel("Reason").fill("<i>double brokering");
      await page.getByLabel("Company, carrier number or party").fill(text);
      await page.keyboard.press("Enter");
    };
    await find("nobody");
    await see(part("Suspensions"), "No company matches");
    for (const text of ["carrier-100001", "acme", "mc 2"]) {
      await find(text);
      await see(part("Suspensions"), text === "acme" ? `${COMPANY} · MC-1 · carrier-100000` : "Rival · MC-2 · carrier-100001");
    }
    assert.equal((await type("registrar desk suspensions")).stdout, "", "Enter alone has suspended a carrier");
    await find("MC-1");
    await button("Suspend carrier-100000").click();
    await see(`${part("Suspensions")} .held`, `${COMPANY}<i>double brokering`);
    assert.equal(JSON.parse((await type("registrar desk suspensions")).stdout).status, "suspended");

    const renaming = type(`account acme apply ${joining} --role carrier --carrier-number MC-7 --company New`);
    renaming.child.stdin.end(code);
    await renaming;
    await type(`account twin apply ${joining} --role carrier --carrier-number DOT-1 --company Twin`);
    await review(["acme", "twin"].map((it) => readFileSync(join(cwd, it, "application.txt"), "utf8")).join("\n"));
    await see(part("Applications"), `Until now: ${COMPANY} · MC-1Suspended as carrier-100000: <i>double brokering`);
    await see(part("Applications"), `the same digits: ${COMPANY} · MC-1 · carrier-100000 · suspended: <i>double`);
    await picture("staff-known", true);

    page.once("dialog", (dialog) => dialog.accept());
    await button("Lift").click();
    await see(part("Suspensions"), "carrier-100000: lifted");
    assert.doesNotMatch((await type("registrar desk suspensions")).stdout, /"suspended"/);
    assert.equal(await page.locator("main img, main i").count(), 0);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  });
});
