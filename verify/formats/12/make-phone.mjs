// Has a release of format 12 write a phone's storage, with the cluster that it belongs to.
// Usage: BULKHEAD=FILE PHONE_PAGE=FOLDER node --test-name-pattern=ROLE make-phone.mjs
// Run it in a checkout of that release: 8ac24a05 for the `carrier`, and 4760f03e for the `shipper`.

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { run, until } from "../../../crates/agent/browser/visit.js";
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
 * @param {string} address
 * @param {string} cwd
 */
async function configure(address, cwd) {
  await run(`configure cluster --port 23700${` --operator ${address}`.repeat(7)}`.split(" "), { cwd });
  for (let operator = 0; operator < 7; operator += 1) {
    const words = ["folder", "--config", `cluster/operator-${operator}/operator.toml`];
    for (const node of [[], ["--index", "0"]]) await run([...words, ...node], { cwd });
  }
}

/**
 * @param {string} name
 * @param {{cwd: string, stop: () => Promise<unknown>}} exchange
 * @param {string} storage
 * @param {string[]} more The other files that go with it.
 */
async function archive(name, { cwd, stop }, storage, ...more) {
  writeFileSync(join(cwd, "storage.json"), storage);
  await stop();
  const options = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--exclude=*.log"];
  execFileSync("tar", [...options, "-cJf", join(import.meta.dirname, name), "cluster", ...more, "storage.json"], { cwd });
}

test("a carrier wins in one round, and bids in the next", async (context) => {
  const prepare = (/** @type {string} */ cwd) => configure("127.12.12.13", cwd);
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
  await archive("phone.tar.xz", exchange, await tab.page.evaluate(readStorage), "answers.json");
});

test("a shipper has loads that are awarded, waiting and cancelled, and a saved posting", async (context) => {
  const prepare = (/** @type {string} */ cwd) => configure("127.12.12.21", cwd);
  const exchange = await openExchange(context, "freight", LOADS, { prepare, prefix: FOLDER_PREFIX });
  const tab = await (await exchange.openPhone("profile")).openTab();
  await tab.enter("#screen", { passphrase: PASSPHRASE, again: PASSPHRASE });
  await addDevice(tab, await exchange.admit("office", "shipper"), "phone");
  await tab.button("Open the board").click();
  /** @type {(path: string, method?: string, value?: object) => Promise<{state: string, run: {auction: number}}>} */
  const call = (path, method, value) =>
    tab.page.evaluate(async (all) => (await import("./api.js")).call(...all), [path, { method, body: JSON.stringify(value) }]);
  /** @type {(reference: number, state: string) => Promise<void>} */
  const becomes = (reference, state) => until(state, async () => (await call(`loads/${reference}`)).state === state);
  /** @param {number} reference */
  const content = (reference) => ({
    parameters: { origin: "Reno", destination: "Boise", distance: 400 + reference, pickup: "2099-01-01", equipment: "Van", weight: 900 },
    inputs: { terms: { reserve: 3000 + reference, max_transit: 48 } },
  });
  await call("loads?last_round=99", "POST", [{ reference: 1, ...content(1) }]);
  await call("loads?first_round=50&last_round=99", "POST", [2, 3].map((reference) => ({ reference, ...content(reference) })));
  await call("loads/3", "DELETE");
  await tab.see("#posting tbody tr", /401.*saved/);
  await exchange.admin("close freight");
  await becomes(1, "open");
  const { auction } = (await call("loads/1")).run;
  await exchange.type(`bidder cluster/bidders/carrier-0 --round 1 bid offers ${auction}`, JSON.stringify({ linehaul: 2000, ...TRUCK }));
  await exchange.admin("close freight");
  await becomes(1, "awarded");
  await becomes(3, "cancelled");
  await tab.tab("Awards");
  await tab.see("#awards tbody tr", "round 1");
  await call("rounds/3/postings/4", "PUT", content(4));
  await archive("phone-shipper.tar.xz", exchange, await tab.page.evaluate(readStorage));
});
