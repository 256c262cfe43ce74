// Awards, colleagues, a generated client and a rule's new version, against one cluster of real processes.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { request } from "node:https";
import { connect as connectTcp } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { json, text } from "node:stream/consumers";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import {
  PATIENCE_MS,
  PHONE,
  agentOf,
  askAgent,
  handsOn,
  launch,
  openPage,
  overSocket,
  run,
  start,
  tabTo,
} from "./visit.js";

const here = fileURLToPath(new URL(".", import.meta.url));
const MILES = Array.from({ length: 16 }, (_, auction) => 101 + auction);
const WIDE = 2n ** 63n;

// The data of a stream's next so many events.
async function events(stream, count) {
  const found = [];
  for await (const line of createInterface(stream)) {
    if (line.startsWith("data:") && found.push(JSON.parse(line.slice(5))) === count) break;
  }
  stream.destroy();
  return found;
}

test("a party's account", { timeout: 3 * PATIENCE_MS }, async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "bulkhead-account-"));
  const home = join(folder, "bidders/carrier-0");
  const listing = join(folder, "auctions.csv");
  writeFileSync(listing, ["miles", ...MILES].join("\n"));
  const browser = await launch();
  const mistakes = [];
  let cluster = null;
  let agent;
  context.after(async () => {
    await browser.close();
    await agent?.stop("SIGINT");
    await cluster?.stop("SIGINT");
    rmSync(folder, { recursive: true });
    assert.deepEqual(mistakes, []);
  });
  cluster = await start(["up", folder, join(here, "haul.bh"), "--auctions", listing]);
  const admin = (...words) => run(["admin", "--cluster", join(folder, "cluster.toml"), ...words]);

  const see = (page, ...what) => handsOn(page).see(...what);
  const picture = (page, name) => handsOn(page).picture(name);
  async function press(page, name) {
    await tabTo(page, page.getByRole("button", { name, exact: true }));
    await page.keyboard.press("Enter");
  }

  let desk, site;
  async function restart() {
    await agent?.stop("SIGKILL");
    await desk?.close();
    agent = await start(["agent", home, "--listen", site ? new URL(site).host : "127.0.0.1:0"]);
    desk = await openPage(browser, agent.address, mistakes);
    await desk.locator("nav").waitFor();
  }
  const asOwner = (...request) => askAgent(home, ...request);
  // Ids have gaps. This gives that of the first award, the second, and so on.
  const idOfAward = async (place) => (await asOwner("awards")).at(-place).id;
  const ownerGets = async (method, path, options) =>
    (await overSocket(home, method, `/v1/${path}`, options)).destroy().statusCode;
  // For the generated client.
  async function fetchOverSocket(request) {
    const { pathname, search } = new URL(request.url);
    const options = { body: await request.text(), headers: Object.fromEntries(request.headers) };
    const response = await overSocket(home, request.method, pathname + search, options);
    return new Response(await text(response), { status: response.statusCode });
  }
  // It trusts the certificate in the agent's folder, and no other.
  async function overTls(token, method, path, { body, headers } = {}) {
    const ca = new X509Certificate(readFileSync(join(home, "agent.pem"))).toString();
    const options = { method, ca, agent: false, headers: { Authorization: `Bearer ${token}`, ...headers } };
    const [response] = await once(request(`${site}${path}`, options).end(body), "response");
    return response;
  }
  const statusOf = async (...words) => (await overTls(...words)).destroy().statusCode;
  await restart();

  let client;
  await context.test("a client that is generated from the OpenAPI file loses no digit", async () => {
    const description = await text(await overSocket(home, "GET", "/openapi.json"));
    JSON.parse(description, (key, value) => {
      assert.ok(typeof value !== "number" || Number.isSafeInteger(value), key);
      assert.ok(!/^(min|max)imum$/.test(key) || typeof value === "number", key);
      return value;
    });
    mkdirSync(join(here, "generated"), { recursive: true });
    writeFileSync(join(here, "generated/openapi.json"), description);
    const generating = promisify(execFile)("npm", ["run", "generate"], { cwd: here });
    await generating.catch(({ stdout, stderr }) => assert.fail(stdout + stderr));
    client = await import("./generated/client.mjs");

    const bids = await client.connect(fetchOverSocket).bid(0, WIDE);
    const prices = MILES.map((miles) => WIDE + BigInt(miles));
    assert.deepEqual(
      bids.map((bid) => [bid.status, BigInt(bid.value.price)]),
      prices.map((it) => ["saved", it]),
    );
    await admin("close", "haul");
    await desk.locator("#news").waitFor();
    assert.deepEqual(await client.connect(fetchOverSocket).prices(0), prices);
  });

  await context.test("awards are listed, searched and exported by keyboard", async () => {
    await press(desk, "Awards");
    await see(desk, "#awards tbody tr", /round 0, no.\s15.*116.*carrier-0.*9,223,372,036,854,775,924/);
    await picture(desk, "awards");
    await press(desk, "Older");
    await see(desk, "#awards tbody tr:first-child", /no.\s1\s*102/);
    await tabTo(desk, desk.getByLabel("Search awards"));
    await desk.keyboard.type("CARRIER 775,909");
    await see(desk, "#awards tbody tr:only-child", "101");
    const download = desk.waitForEvent("download");
    await press(desk, "Export to CSV");
    const file = readFileSync(await (await download).path(), "utf8");
    assert.match(file, new RegExp(`outputs.price\n${await idOfAward(1)},20\\d\\d-\\S+Z,haul,0,0,0,101,carrier-0,9223372036854775909\n$`));
    assert.deepEqual(await asOwner("awards?to=2020-01-01"), []);
  });

  let reader, trader, phone;
  await context.test("colleagues' tokens work over TLS alone, and do no more than they may", async () => {
    await press(desk, "Colleagues");
    await tabTo(desk, desk.locator("[name=colleague]"));
    await desk.keyboard.type("Accounts / phone\n");
    [site, reader] = (await desk.getByLabel("The link").inputValue()).split("/#");
    await see(desk, "#colleagues .held", "can only look");
    await picture(desk, "colleagues");
    trader = (await asOwner("tokens", "POST", { name: "dispatch", read_only: false })).token;
    const files = readdirSync(home, { recursive: true, withFileTypes: true }).filter((it) => it.isFile());
    const stored = Buffer.concat(files.map((it) => readFileSync(join(it.parentPath, it.name))));
    assert.ok(stored.includes('"dispatch"') && !stored.includes(trader));
    const { token, origin } = agentOf(agent.address);

    // A caller that never begins its handshake holds up nobody.
    const silent = connectTcp(new URL(site).port, "127.0.0.1");
    await once(silent, "connect");
    const { paths } = await json(await overTls(reader, "GET", "/openapi.json"));
    silent.destroy();
    for (const [template, methods] of Object.entries(paths)) {
      const path = template.replace(/[{}]/g, "");
      for (const method of Object.keys(methods)) {
        assert.equal(await statusOf(token, method, path), 401, path);
        if (method !== "get") assert.equal(await statusOf(reader, method, path), 403, path);
        if (/tokens|accept/.test(path)) assert.equal(await statusOf(trader, method, path), 403, path);
      }
    }
    assert.equal(await statusOf("", "GET", "/openapi.json"), 401);
    assert.equal(await statusOf(trader, "GET", "/v1/status", { headers: { Origin: "https://other.example" } }), 403);
    const headers = { Origin: "null", Authorization: `Bearer ${trader}` };
    assert.equal((await fetch(origin, { method: "POST", headers })).status, 401);
    assert.equal(await statusOf(trader, "PUT", "/v1/rounds/1/bids/offers/3/0", { body: '{"price": 7}' }), 200);

    phone = await openPage(browser, `${site}/#${reader}`, mistakes, {
      viewport: PHONE,
      isMobile: true,
      hasTouch: true,
    });
    await see(phone, "#identity", "You can only look.");
    await phone.getByRole("button", { name: "Awards" }).tap();
    await see(phone, "#awards td", "116");
    assert.equal(await phone.evaluate(() => document.documentElement.scrollWidth), PHONE.width);
    await picture(phone, "awards-phone");
  });

  await context.test("tokens and the stream outlast a crash, and a revocation ends both", async () => {
    const tablet = await openPage(browser, `${site}/#${trader}`, mistakes);
    await see(tablet, "#tally", "1 saved");
    const fifteenth = await idOfAward(15);
    await agent.stop("SIGKILL");
    await admin("close", "haul");
    await restart();
    const resumed = await overTls(reader, "GET", "/v1/awards/stream", { headers: { "Last-Event-ID": fifteenth } });
    const prices = (await events(resumed, 2)).map((award) => [award.id, award.outputs.price]);
    assert.deepEqual(prices, [
      [await idOfAward(16), "9223372036854775924"],
      [await idOfAward(17), 7],
    ]);
    assert.equal(await ownerGets("GET", "awards/stream?after=17"), 422, "an earlier release's id is taken");
    assert.equal(await ownerGets("GET", `awards/stream?after=${2 ** 52}`), 422, "an id of a round to come is taken");
    await see(phone, "#awards td", "round 1");
    // A page that stayed open can send to the new agent.
    await see(tablet, "#window", "Round 2");
    await tablet.getByLabel("Name this search").fill("All");
    await tablet.keyboard.press("Enter");
    await see(tablet, ".chip", "All");
    await tablet.close();

    const stream = await overTls(reader, "GET", "/v1/awards/stream");
    await press(desk, "Colleagues");
    await press(desk, "Revoke Accounts / phone");
    await text(stream);
    await see(phone, "#trouble", "not signed in");
    await restart();
    assert.deepEqual(
      [await statusOf(reader, "GET", "/v1/status"), await statusOf(trader, "GET", "/v1/status")],
      [401, 200],
    );
  });

  await context.test("a new version is offered with what it releases, and used only once it is accepted", async () => {
    const source = readFileSync(join(here, "haul.bh"), "utf8").replace(/(read:|price to) winner/g, "$1 all");
    writeFileSync(join(folder, "haul.bh"), `// Prices are public now.\n${source}`);
    await admin("succeed", "haul", join(folder, "haul.bh"));

    await press(desk, "See what changes");
    await see(desk, "#successor .card:first-child li", /everyone may learn price/i);
    const offer = await asOwner("successor");
    // The price is opened and then sent. What is said of the winner has only moved down a line.
    assert.deepEqual([offer.new_releases.length, offer.dropped_releases.length], [2, 2]);
    await picture(desk, "successor");
    await desk.setViewportSize(PHONE);
    assert.equal(await desk.evaluate(() => document.documentElement.scrollWidth), PHONE.width);
    await picture(desk, "successor-phone");

    const bid = (round, deployment) => {
      const headers = { "If-Deployment": deployment };
      return ownerGets("PUT", `rounds/${round}/bids/offers/5/0`, { body: '{"price": 9}', headers });
    };
    assert.deepEqual([await bid(2, "haul-2"), await bid(2, "haul")], [412, 200]);
    await press(desk, "Accept haul-2");
    await desk.locator("#offer").waitFor({ state: "hidden" });
    await admin("succeed", "haul", join(folder, "haul.bh"), "--begin");
    await admin("close", "haul");
    await admin("close", "haul");
    await see(desk, "#window", "Round 4");
    assert.deepEqual([await bid(4, "haul"), await bid(4, "haul-2")], [412, 200]);

    // Both versions' awards come in the one stream, also after a crash.
    await restart();
    assert.equal((await asOwner("status")).deployment, "haul-2");
    await admin("close", "haul");
    const awards = await events(await overTls(trader, "GET", `/v1/awards/stream?after=${await idOfAward(17)}`), 2);
    assert.deepEqual(
      awards.map((it) => [it.deployment, it.outputs.price]),
      [
        ["haul", 9],
        ["haul-2", 9],
      ],
    );
    await press(desk, "Awards");
    const download = desk.waitForEvent("download");
    await press(desk, `Save the proof of award ${await idOfAward(16)}`);
    const verify = ["verify", await (await download).path(), "--cluster", join(folder, "cluster.toml")];
    assert.match((await run(verify)).stdout, /9223372036854775924/);
    await picture(desk, "awards-of-two-versions");
    for (const [id, round] of Object.entries({ "1-0": 2, "3-0": 4 })) {
      const headers = { "Last-Event-ID": id };
      const [results] = await events(await overTls(trader, "GET", "/v1/results", { headers }), 1);
      assert.equal(results.round, round);
    }
  });
});
