// The module in Chromium, against a cluster of real processes and with no agent.
//
//     make wasm-browser

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { extname, join } from "node:path";
import { test } from "node:test";
import { PATIENCE_MS, launch, root, run, start, until } from "../../agent/browser/visit.js";

const OFFERS = 1;
const offer = (linehaul) => JSON.stringify({ linehaul, fuel: 0, transit: 30 });

async function serveModule() {
  const server = createServer((request, response) => {
    const { pathname } = new URL(request.url, "http://localhost");
    const type = { ".js": "text/javascript", ".wasm": "application/wasm" }[extname(pathname)];
    response.setHeader("Content-Type", type ?? "text/html");
    response.end(type ? readFileSync(join(root, "target/web", pathname)) : "<!doctype html>");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server;
}

test("a carrier with only a browser", { timeout: 3 * PATIENCE_MS }, async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "bulkhead-wasm-"));
  const [listing, clusterFile] = [join(folder, "auctions.csv"), join(folder, "cluster.toml")];
  writeFileSync(listing, "shipper,miles\nshipper-0,100\nshipper-0,200\n");
  const [server, browser] = [await serveModule(), await launch()];
  const starting = start(["up", folder, join(root, "examples/lane.bh"), "--auctions", listing]);
  context.after(async () => {
    server.close();
    await browser.close();
    await Promise.allSettled([starting.then((cluster) => cluster.stop())]);
    rmSync(folder, { recursive: true });
  });
  await starting;
  const as = (party, ...words) => run(["bidder", join(folder, "bidders", party), "--round", "0", ...words]);
  const key = Buffer.from(readFileSync(join(folder, "bidders/carrier-0/identity.key"), "utf8").trim(), "hex");

  const mistakes = [];
  async function openTab(profile) {
    const tab = await profile.newPage();
    tab.on("pageerror", (error) => mistakes.push(error));
    tab.on("console", (message) => console.log(message.text()));
    await tab.goto(`http://127.0.0.1:${server.address().port}/`);
    return tab;
  }
  const startIn = (tab) =>
    tab.evaluate(
      async ([cluster, key]) => {
        const { default: load, Bidder } = await import("/bulkhead_wasm.js");
        await load();
        window.bidder = await Bidder.start(cluster, "lane", new Uint8Array(key), "ws");
      },
      [readFileSync(clusterFile, "utf8"), [...key]],
    );
  const call = async (tab, ...words) =>
    JSON.parse(await tab.evaluate(([method, ...rest]) => window.bidder[method](...rest), words));
  const bid = (tab, auction, linehaul) => call(tab, "bid", 0, auction, OFFERS, offer(linehaul));

  const profile = await browser.newContext();
  const [first, second] = [await openTab(profile), await openTab(profile)];

  await context.test("saves a bid, and is told of a bad one", async () => {
    await startIn(first);
    assert.equal(await bid(first, 0, 90_000), "Saved");
    await assert.rejects(bid(first, 0, -1), /linehaul/);
  });

  await context.test("has a second tab wait for the first to close, and then go on from its journal", async () => {
    const started = startIn(second);
    const waiting = () => first.evaluate(async () => (await navigator.locks.query()).pending.length);
    await until("the second tab waits", waiting);
    await first.close();
    await started;
    const sheets = () => call(second, "sheets", 0);
    // A fate is synced a little after it is known, so it may have to come from the operators again.
    await until("the sheet is settled", async () => (await sheets())[0].fate);
    assert.deepEqual(await sheets(), [{ values: [offer(90_000)], fate: "Saved" }]);
    assert.equal(await bid(second, 1, 91_000), "Saved");
  });

  await context.test("amends a bid after its storage is lost", async () => {
    await profile.close();
    const tab = await openTab(await browser.newContext());
    await startIn(tab);
    assert.equal(await bid(tab, 1, 92_000), "Saved");
  });

  await context.test("sets the second price with its last word in each auction", async () => {
    for (const auction of ["0", "1"]) {
      await as("shipper-0", "bid", "terms", auction, '{"reserve": 150000, "max_transit": 48}');
      await as("carrier-1", "bid", "offers", auction, offer(50_000));
    }
    await run(["admin", "--cluster", clusterFile, "close", "lane"]);
    const { stdout } = await as("carrier-1", "results");
    const prices = Array.from(stdout.matchAll(/"price": ?(\d+)/g), ([, price]) => Number(price));
    assert.deepEqual(prices, [90_000, 92_000], stdout);
  });

  assert.deepEqual(mistakes, []);
});
