#!/usr/bin/env node
// What a user waits for, through the API, the page and the command line, on boards of so many loads.
//
//     PATIENCE_MS=180000 BULKHEAD=target/release/bulkhead benchmarks/board.mjs 50 50000
//
// One shipper posts the whole board, which is the worst case for its agent. It needs what `make browser` needs.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { text } from "node:stream/consumers";
import * as visit from "../crates/agent/browser/visit.js";

/** How many loads an ordinary carrier bids on. */
const FOLLOWED_MAX = 1_000;
/** So many postings fit in one request. */
const POSTINGS_AT_ONCE = 25_000;
/** Quotas hold from round 2, so its postings are the first. */
const ROUND = 3;
const TRUCK = { fuel: 0, transit: 24, trailer: "Van", payload: 45_000, available: "2099-03-01" };

/** @type {Map<string, string[]>} Each step's seconds, for each board. */
const table = new Map();
const browser = await visit.launch();

/** @type {<T>(length: number, make: (index: number) => T) => T[]} */
const many = (length, make) => Array.from({ length }, (_, index) => make(index));

/** @type {<T>(step: string, work: () => Promise<T>) => Promise<T>} */
async function time(step, work) {
  const began = performance.now();
  const outcome = await work();
  const seconds = ((performance.now() - began) / 1000).toFixed(2);
  table.set(step, [...(table.get(step) ?? []), seconds]);
  console.error(seconds.padStart(8), step);
  return outcome;
}

/** A cluster with one rule, and all that is started on it. */
class Exchange {
  folder = mkdtempSync(join(tmpdir(), "bulkhead-board-"));
  /** @type {(() => unknown)[]} */
  endings = [];

  /** @param {string} example */
  constructor(example) {
    this.rule = join(visit.root, "examples", `${example}.bh`);
    this.name = basename(example);
    this.cluster = `--cluster ${this.folder}/cluster.toml`;
  }

  /** @param {string} party */
  home = (party) => join(this.folder, "bidders", party);

  /** @type {(line: string, input?: string) => Promise<string>} */
  type = async (line, input = "") => {
    const running = visit.run(line.split(" "), { maxBuffer: Infinity });
    running.child.stdin?.end(input);
    return (await running).stdout;
  };

  close = async (windows = 1) => {
    for (let left = windows; left > 0; left--) await this.type(`admin ${this.cluster} close ${this.name}`);
  };

  /** @param {string} quota */
  limit = (quota) => this.type(`admin ${this.cluster} limit ${this.name} ${quota}`);

  /** @param {string} party */
  async agent(party) {
    const home = this.home(party);
    const { address, stop } = await visit.start(["agent", home]);
    this.endings.push(stop);
    /** @type {(path: string, method?: string, body?: unknown) => Promise<any>} */
    const ask = (path, method, body) => visit.askAgent(home, path, method, body);
    /** @type {(path: string, rows: unknown[]) => Promise<void>} */
    const send = async (path, rows) =>
      assert.equal((await ask(`rounds/${ROUND}/${path}?wait_ms=60000`, "POST", rows)).saved, rows.length);
    const open = async () => {
      const page = await visit.openPage(browser, address, []);
      this.endings.push(() => page.close());
      return visit.handsOn(page);
    };
    /** @param {object[]} postings */
    const post = async (postings) => {
      const rows = postings.map((it, reference) => ({ reference, ...it }));
      while (rows.length > 0) await send("postings", rows.splice(0, POSTINGS_AT_ONCE));
    };
    /** @type {(field: string, count: number) => Promise<void>} */
    const reaches = (field, count) => visit.until(field, async () => (await ask("status"))[field] === count);
    await ask("program");
    return { home, ask, send, open, post, reaches };
  }

  /** @type {(loads: number, play: (exchange: Exchange, loads: number) => Promise<void>) => Promise<void>} */
  run = async (loads, play) => {
    try {
      const options = "--members 2 --auction-budget 2GiB".split(" ");
      this.endings.push((await visit.start(["up", this.folder, this.rule, ...options])).stop);
      await this.limit(`carrier shipper --slots 1 --bids ${FOLLOWED_MAX} --postings 0`);
      await play(this, loads);
    } finally {
      for (const end of this.endings.reverse()) await end();
      rmSync(this.folder, { recursive: true });
    }
  };
}

/** @type {(exchange: Exchange, loads: number) => Promise<string>} Gives the carrier's recovery code. */
async function openAccounts({ type, home, cluster, name }, loads) {
  const joining = `${cluster} --deployment ${name}`;
  const key = (await type(`bidder ${home("desk")} init ${joining}`)).trim();
  await type(`admin ${cluster} registrar ${name} ${key} carrier=1 shipper=1 --slots 1 --bids ${loads + 9} --postings ${loads}`);
  await type(`account ${home("mill")} apply ${joining} --role shipper --company Mill`);
  const code = await time("command: apply for an account", () =>
    type(`account ${home("ortiz")} apply ${joining} --role carrier --company Ortiz`),
  );
  await time("command: the registrar accepts two", () =>
    type(`registrar ${home("desk")} accept ${home("mill")}/application.txt ${home("ortiz")}/application.txt`),
  );
  await time("command: add a device", () => type(`account ${home("tablet")} add-device tablet ${joining}`, code));
  return code;
}

/** @type {(exchange: Exchange, home: string) => Promise<void>} Ends once its bids are saved. */
async function runTheIntegration({ folder, endings }, home) {
  const guide = readFileSync(join(visit.root, "docs/integration.md"), "utf8");
  const script = guide.split("```python\n")[1].split("```")[0];
  const program = spawn("python3", ["-c", script, home], { cwd: folder, stdio: ["ignore", "pipe", "inherit"] });
  endings.push(() => program.kill());
  assert.match(String(await once(program.stdout, "data")), /'status': 'saved'/);
}

/** @type {(exchange: Exchange, loads: number) => Promise<void>} */
async function trade(exchange, loads) {
  const { type, close } = exchange;
  const followed = Math.min(FOLLOWED_MAX, loads / 2);
  await exchange.limit(`carrier-0 --bids ${loads}`);
  const code = await openAccounts(exchange, loads);
  await close(4);
  const [shipper, carrier, program] = await Promise.all(["mill", "ortiz", "carrier-1"].map((it) => exchange.agent(it)));
  await time("API: show the account", () => carrier.ask("account"));
  await time("API: change the contact", () => carrier.ask("account/contact", "POST", { recovery_code: code, phone: "5" }));

  const trip = { destination: "Gary, IN", distance: 300, pickup: "2099-03-01", equipment: "Van", weight: 20_000 };
  const postings = many(loads, (index) => ({
    parameters: { origin: index < loads - followed ? "Dallas, TX" : "Norfolk, VA", ...trip },
    inputs: { terms: { reserve: 900, max_transit: 48 } },
  }));
  await time("API: post all", () => shipper.post(postings));
  await close(2);
  await time("API: list the board", async () => assert.equal((await carrier.ask(`rounds/${ROUND}/auctions`)).length, loads));
  const hands = await time("page: open the board", async () => {
    const opened = await carrier.open();
    await opened.see("#bidding td", "Mill");
    return opened;
  });
  const offers = many(followed, (auction) => ({ auction, value: { linehaul: 500, ...TRUCK } }));
  await time("API: bid on some", () => carrier.send("bids/offers", offers));
  await time("Python: follow and bid on some", () => runTheIntegration(exchange, program.home));
  const bidder = `bidder ${exchange.home("carrier-0")} --round ${ROUND}`;
  const file = join(exchange.folder, "offers.csv");
  const rows = many(loads, (auction) => [ROUND, auction, 800, ...Object.values(TRUCK)]);
  writeFileSync(file, [["round", "auction", "linehaul", ...Object.keys(TRUCK)], ...rows].join("\n"));
  await time("command: bid on all", () => type(`${bidder} upload offers ${file}`));

  await Promise.all([
    close(),
    time("page: from the close to the offers", () => hands.see("#unconfirmed", "offered to you")),
    time("Python: from the close to its last webhook", () =>
      visit.until("all are delivered", async () => (await program.ask("webhook")).delivered === followed),
    ),
    time("API: from the close to the shipper's last event", () => shipper.reaches("latest_event", loads)),
  ]);
  await time("API: list what is offered", () => carrier.ask(`rounds/${ROUND}/offered`));
  await time("API: drop one", () => carrier.send("drop", [0]));
  await hands.tab("To confirm");
  await time("page: confirm one", async () => {
    await hands.button("Confirm 1").click();
    await hands.see("#confirming td", "Confirmedsaved");
  });
  await time("page: confirm the rest", async () => {
    await hands.button(/^Confirm: all/).click();
    await hands.answer("Confirm");
    await hands.page.locator("#confirming td", { hasText: "Confirmedsaved" }).nth(1).waitFor();
  });
  await time("command: list all that is offered", () => type(`${bidder} offered`));
  await time("command: confirm all", () => type(`${bidder} confirm ${many(loads, String).join(" ")}`));
  await Promise.all([
    close(),
    time("API: from the close to the carrier's awards", () => carrier.reaches("latest_award", followed - 1)),
    time("API: from the close to the shipper's awards", () => shipper.reaches("latest_award", loads)),
  ]);
  await readAwards(exchange, shipper, 2 * loads + followed + 1);
  await time("API: remove a device", () =>
    carrier.ask("account/remove-devices", "POST", { recovery_code: code, devices: ["tablet"] }),
  );
}

/** @type {(exchange: Exchange, shipper: Awaited<ReturnType<Exchange["agent"]>>, events: number) => Promise<void>} */
async function readAwards({ endings }, { home, ask, open, reaches }, events) {
  await reaches("latest_event", events);
  await time("API: the latest 15 awards", () => ask("awards?limit=15"));
  await time("API: search all awards", () => ask("awards?search=nowhere"));
  await time("API: export all awards", async () => text(await visit.overSocket(home, "GET", "/v1/awards.csv")));
  await time("API: read all events", async () => {
    for (let after = 0; after < events; ) after = (await ask(`events?after=${after}`)).at(-1).id;
  });
  let taken = 0;
  const receiver = createServer((request, response) => request.resume().on("end", () => response.end(() => taken++)));
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  endings.push(() => receiver.close());
  await time("API: all events as webhooks", async () => {
    await ask("webhook", "PUT", { url: `http://127.0.0.1:${receiver.address().port}/`, after: 0 });
    await visit.until("all are delivered", () => taken === events);
  });
  const hands = await time("page: open the shipper's postings", async () => {
    const opened = await open();
    await opened.tab("My postings");
    await opened.see("#posting td", "winner");
    return opened;
  });
  await time("page: open its awards", async () => {
    await hands.tab("Awards");
    await hands.see("#awards td", "Gary");
  });
  await time("page: search them", async () => {
    await hands.enter("#awards", { "Search awards": "Ortiz" });
    await hands.see("#awards .profile", "Ortiz");
  });
}

/** @type {(exchange: Exchange, loads: number) => Promise<void>} A rule with a list of carriers, or a table by carrier. */
async function chooseCarriers(exchange, loads) {
  const { name, close } = exchange;
  await exchange.limit(`shipper-0 --bids ${loads} --postings ${name === "scorecard" ? 0 : loads}`);
  await close(2);
  const [shipper, carrier] = await Promise.all(["shipper-0", "carrier-0"].map((it) => exchange.agent(it)));
  const carriers = (/** @type {number} */ first, count = 32) => many(count, (index) => `carrier-${first + index}`);
  if (name === "scorecard") {
    // Each posting reserves 16 keys of state, so a large board of this rule must be listed.
    const file = join(exchange.folder, "loads.csv");
    writeFileSync(file, `shipper\n${"shipper-0\n".repeat(loads)}`);
    await time("command: scorecard, list all", () =>
      exchange.type(`admin ${exchange.cluster} list ${name} ${file} --round ${ROUND}`),
    );
    const reports = many(loads, (auction) => ({ auction, value: { carrier: `carrier-${auction % 32}`, marks: 1 } }));
    await time("API: scorecard, give marks in all", () => shipper.send("bids/report", reports));
  } else {
    const parameters = name === "multi_stop" ? { stops: ["Reno", "Gary"], invited: carriers(0, 8) } : {};
    await time(`API: ${name}, post all`, () => shipper.post(many(loads, () => ({ parameters }))));
  }
  await close();
  if (name === "vetted") {
    const registry = await exchange.agent("registry-0");
    const pages = many(256, (slot) => ({ auction: 0, slot, value: { carriers: carriers(32 * slot) } }));
    await time("API: vetted, list 8,192 carriers", () => registry.send("bids/pages", pages));
  }
  await time(`page: ${name}, open the board`, async () => (await carrier.open()).see("#bidding td", "shipper-0"));
  const value = name === "multi_stop" ? { base: 500, each_stop: 9 } : { price: 500 };
  const offers = many(Math.min(FOLLOWED_MAX, loads / 2), (auction) => ({ auction, value }));
  await time(`API: ${name}, bid on some`, () => carrier.send("bids/offers", offers));
  await time(`command: ${name}, list the board`, () => exchange.type(`bidder ${exchange.home("carrier-1")} auctions`));
  await Promise.all([
    close(),
    time(`API: ${name}, from the close to the awards`, () => carrier.reaches("latest_award", offers.length)),
  ]);
}

const boards = process.argv.slice(2).map(Number);
try {
  for (const loads of boards) {
    await new Exchange("freight_confirmed").run(loads, trade);
    for (const rule of ["multi_stop", "vetted", "scorecard"]) await new Exchange(`business/${rule}`).run(loads, chooseCarriers);
  }
} finally {
  await browser.close();
}
const heading = ["seconds", ...boards.map((loads) => `${loads.toLocaleString("en")} loads`)];
for (const row of [heading, heading.map(() => "---"), ...table]) console.log(`| ${row.flat().join(" | ")} |`);
