// What an earlier release stored on a phone opens whole. verify/formats/README.md says what that is.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { readFile, readdir, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { PATIENCE_MS, root, run, until } from "../../agent/browser/visit.js";
import { TRUCK, openExchange } from "./exchange.js";

const LOADS = Array(2).fill("shipper-0,Norfolk,Columbus,571,2099-01-01,Van,20000");
const FOLDER_PREFIX = "bulkhead-phone-of-format-12-";

async function migrate(archive, address, cwd) {
  // The nodes' addresses are stored, so only whoever has this port may run a copy.
  await until("no other copy runs", () => once(createServer().listen(23799, address).unref(), "listening").catch(() => false));
  // The witnesses of an earlier copy would show this one to be an old disk. Each names its data folder.
  for (const name of (await readdir("/dev/shm")).filter((it) => it.startsWith("bulkhead-witness-"))) {
    const file = join("/dev/shm", name);
    if ((await readFile(file).catch(() => "")).includes(FOLDER_PREFIX)) await rm(file);
  }
  execFileSync("tar", ["-xf", join(root, "verify/formats/12", archive)], { cwd });
  let hash;
  for (const step of ["report", "plan", "sign", "finish"]) {
    for (let operator = 0; operator < 7; operator++) {
      const chosen = ["sign", "finish"].includes(step) ? [hash] : [];
      const { stdout } = await run(["refound", step, ...chosen, "--config", `cluster/operator-${operator}/operator.toml`], { cwd });
      if (step === "plan") hash = stdout.trim().split(/\s/).at(-1);
    }
  }
}

// Runs in the browser.
async function writeStorage(text) {
  const withBytes = (_, it) => (it?.Uint8Array && new Uint8Array(it.Uint8Array)) ?? (it?.ArrayBuffer && new Uint8Array(it.ArrayBuffer).buffer) ?? it;
  const opening = indexedDB.open("bulkhead /");
  opening.onupgradeneeded = () => {
    const stores = {};
    for (const [name, key, value] of JSON.parse(text, withBytes)) (stores[name] ??= opening.result.createObjectStore(name)).put(value, key);
  };
  await new Promise((resolve) => (opening.onsuccess = resolve));
  opening.result.close();
}

// Format 13 gives awards and events other ids, which every device agrees on. It voids no award, and none here was void.
const withoutIds = (text) => JSON.parse(text, (name, it) => (name === "id" || (name === "void" && it === false) ? undefined : it));

// A later release may add fields, and change none.
function withFieldsOf(old, now) {
  if (old === null || now === null || typeof old !== "object" || typeof now !== "object") return now;
  if (Array.isArray(now)) return now.map((it, index) => withFieldsOf(old[index], it));
  return Object.fromEntries(Object.keys(old).map((name) => [name, withFieldsOf(old[name], now[name])]));
}

async function openOldPhone(context, archive, address) {
  const prepare = (cwd) => migrate(archive, address, cwd);
  const exchange = await openExchange(context, "freight", LOADS, { prepare, prefix: FOLDER_PREFIX, source: "verify/formats/12/freight.bh" });
  const stored = (name) => readFileSync(join(exchange.cwd, name), "utf8");
  const phone = await (await exchange.openPhone("profile")).openTab();
  const { page, enter, button } = phone;
  await page.goto(`${exchange.origin}/icon.svg`);
  await page.evaluate(() => void indexedDB.deleteDatabase("bulkhead /"));
  await page.evaluate(writeStorage, stored("storage.json"));
  await page.goto(exchange.origin);
  await enter("#screen", { passphrase: "format twelve" });
  await button("Unlock").click();
  return { ...phone, exchange, stored };
}

test("a phone of format 12 lists all that it did, and its saved bid wins", { timeout: 4 * PATIENCE_MS }, async (context) => {
  const { page, see, tab, exchange, stored } = await openOldPhone(context, "phone.tar.xz", "127.12.12.13");
  await see("#tally", "1 saved");
  for (const [path, old] of withoutIds(stored("answers.json"))) {
    const now = await page.evaluate(async (path) => (await import("./api.js")).call(path).catch((it) => it.error), path);
    assert.deepEqual(withFieldsOf(old, now), old, path);
  }

  await exchange.admin("close freight");
  await tab("Awards");
  await see("#awards h2", "All your awards");
  for (const round of [0, 1]) await see("#awards tbody tr", `round ${round}`);
  assert.deepEqual(exchange.mistakes, []);
});

test("a shipper's phone of format 12 has its loads, their terms and its award", { timeout: 4 * PATIENCE_MS }, async (context) => {
  const { page, see, tab, button, answer, picture, exchange } = await openOldPhone(context, "phone-shipper.tar.xz", "127.12.12.21");
  const row = (hasText) => see("#posting tbody tr", hasText);
  await see("#posting h2", "4 loads");
  await row(/^1.*401.*Awarded/);
  await row(/^2.*402.*\$3,002\.00.*A draft/);
  await row(/^3.*403.*Cancelled/);
  await row(/^4.*404.*\$3,004\.00.*Saved/);
  await picture("phone-old-loads", true);
  await button("Resume 2").click();
  await answer("Resume");
  await row(/^2.*\$3,002\.00.*Saved/);

  await exchange.admin("close freight");
  await row(/^4.*\$3,004\.00.*Open as auction/);
  const { run: listed } = await page.evaluate(async () => (await import("./api.js")).call("loads/4"));
  await exchange.type(`bidder cluster/bidders/carrier-0 --round 3 bid offers ${listed.auction}`, JSON.stringify({ linehaul: 2000, ...TRUCK }));
  await exchange.admin("close freight");
  await row(/^4.*Awarded.*\$3,004\.00/);
  await tab("Awards");
  await see("#awards tbody tr", /1round 1.*\$3,001\.00/);
  await see("#awards tbody tr", /4round 3.*\$3,004\.00/);
  assert.deepEqual(exchange.mistakes, []);
});
