// Has the release of format 12 write a phone's storage, with the cluster that it belongs to.
// Usage: BULKHEAD=FILE PHONE_PAGE=FOLDER node make-phone.mjs     Both are those of commit 8ac24a05.

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { run } from "../../../crates/agent/browser/visit.js";
import { TRUCK, addDevice, firstBid, follow, openExchange } from "../../../crates/wasm/browser/exchange.js";

const LOADS = Array(2).fill("shipper-0,Norfolk,Columbus,571,2099-01-01,Van,20000");
const FOLDER_PREFIX = "bulkhead-phone-of-format-12-";
const PASSPHRASE = "format twelve";
const PATHS = ["awards", "events", "following", "standing-bids", "account", "rounds/0/bids", "rounds/0/results", "rounds/1/bids"];
const STANDING = { input: "offers", value: { linehaul: 2000, ...TRUCK }, limits: { distance: { max: 9 } } };

/**
 * Runs in the page. Gives each store's records as JSON, in which bytes are numbers under the name of their type.
 * @returns {Promise<string>}
 */
async function readStorage() {
  /** @type {<T>(request: IDBRequest<T>) => Promise<T>} */
  const outcome = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  const database = await outcome(globalThis.indexedDB.open("bulkhead /"));
  const records = [];
  for (const name of database.objectStoreNames) {
    const store = database.transaction(name).objectStore(name);
    const [keys, values] = await Promise.all([outcome(store.getAllKeys()), outcome(store.getAll())]);
    records.push(...keys.map((key, index) => [name, key, values[index]]));
  }
  return JSON.stringify(records, (_, it) => (it?.byteLength === undefined ? it : { [it.constructor.name]: [...new Uint8Array(it)] }));
}

/**
 * A control node stores its workers' addresses, so the cluster gets one that no other test uses.
 * @param {string} cwd
 */
async function prepare(cwd) {
  await run(`configure cluster --port 23700${" --operator 127.12.12.13".repeat(7)}`.split(" "), { cwd });
  for (let operator = 0; operator < 7; operator += 1) {
    const words = ["folder", "--config", `cluster/operator-${operator}/operator.toml`];
    for (const node of [[], ["--index", "0"]]) await run([...words, ...node], { cwd });
  }
}

test("a phone wins in one round, and bids in the next", async (context) => {
  const exchange = await openExchange(context, "freight", LOADS, { prepare, prefix: FOLDER_PREFIX });
  const { cwd, admin, type } = exchange;
  /** @param {number} round */
  const stateTerms = (round) => type(`bidder cluster/bidders/shipper-0 --round ${round} bid terms 0 {"reserve":3000,"max_transit":48}`);
  const code = await exchange.admit("office", "carrier");
  const tab = await (await exchange.openPhone("profile")).openTab();
  await tab.enter("#screen", { passphrase: PASSPHRASE, again: PASSPHRASE });
  await addDevice(tab, code, "phone");
  await follow(tab, { origin: "Norfolk" });
  await tab.button("Open the board").click();
  await firstBid(tab, 0, 2400);
  await tab.see("#tally", "1 saved");
  await stateTerms(0);
  await admin("close freight");
  await tab.tab("Awards");
  await tab.see("#awards tbody tr", "round 0");

  /** @type {(path: string, request?: object) => Promise<unknown>} */
  const call = (...all) => tab.page.evaluate(async (all) => (await import("./api.js")).call(...all), all);
  /** @type {(path: string, value: object) => Promise<unknown>} */
  const put = (path, value) => call(path, { method: "PUT", body: JSON.stringify(value) });
  await put("standing-bids/short?unmatched=true", { ...STANDING, wins_max: 2, expires: "2099-01-01T00:00:00Z" });
  await put("rounds/1/bids/offers/0/0", { linehaul: 2500, ...TRUCK });
  await stateTerms(1);
  const answers = await Promise.all(PATHS.map(async (path) => [path, await call(path)]));
  writeFileSync(join(cwd, "answers.json"), JSON.stringify(answers));
  writeFileSync(join(cwd, "storage.json"), await tab.page.evaluate(readStorage));
  await exchange.stop();
  const options = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--exclude=*.log"];
  execFileSync("tar", [...options, "-cJf", join(import.meta.dirname, "phone.tar.xz"), "cluster", "answers.json", "storage.json"], { cwd });
});
