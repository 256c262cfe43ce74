// A carrier that has only a browser, as docs/phone.md tells it.
//
//     make phone-browser

import assert from "node:assert/strict";
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { PATIENCE_MS, PHONE, until } from "../../agent/browser/visit.js";
import { throughProxies } from "../page/exchange.js";
import { TRUCK, addDevice, firstBid, follow, openExchange } from "./exchange.js";

const COMPANY = "<img src=x onerror=alert(1)> & Söhne";
const PLACE = "<img src=x>, TX";
const PASSPHRASE = "correct hörse";
const load = (origin) => `shipper-0,"${origin}","${PLACE}",500,2099-01-01,Van,20000`;
const LOADS = ["Norfolk, VA", "Norfolk, VA", "Norfolk, VA", "Norfolk, VA", "Reno, NV"].map(load);
const TERMS = '{"reserve":3000,"max_transit":48}';

async function fits({ page, picture }, name) {
  await picture(`phone-${name}`, true);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.width, name);
  assert.equal(await page.locator("img").count(), 1, "only the header has a picture");
}

// Each step goes on from the last, so the first that fails ends the test.
const stepsOf = (context) => async (name, step) => {
  let hasPassed = false;
  await context.test(name, () => step().then(() => (hasPassed = true)));
  assert.ok(hasPassed, name);
};

test("a carrier with only a phone", { timeout: 5 * PATIENCE_MS }, async (context) => {
  const exchange = await openExchange(context, "freight", LOADS, { misleads: true });
  const { cwd, type, admin, proxy } = exchange;
  const step = stepsOf(context);
  let phone = await exchange.openPhone("profile");
  let tab = await phone.openTab();
  let code;
  const unlock = async ({ enter, button }, passphrase = PASSPHRASE) => {
    await enter("#screen", { passphrase });
    await button("Unlock").click();
  };
  const holds = async (auction, words) => {
    await tab.button(`Auction ${auction}`).click();
    await tab.see("#panel .held", words);
  };

  await step("applies, and is admitted", async () => {
    const { page, enter, button, see } = tab;
    await enter("#screen", { passphrase: PASSPHRASE, again: PASSPHRASE });
    await fits(tab, "welcome");
    await button("Continue").click();
    await button("Apply for an account").click();
    await enter("#screen", { company: "x".repeat(201), contact: "Ana Ortiz", device: "phone" });
    await button("Continue").click();
    await see("#screen .bad", "200 bytes at most");
    await enter("#screen", { company: COMPANY });
    await fits(tab, "profile");
    await button("Continue").click();
    code = await page.textContent("#code");
    await fits(tab, "code");
    await button("I have written it down").click();
    await see("#screen .bad", "has not accepted it yet");
    await page.reload();
    await unlock(tab);
    await see("#screen .bad", "has not accepted it yet");
    await fits(tab, "application");
    writeFileSync(join(cwd, "mail.txt"), await page.inputValue("textarea"));
    assert.match(await type("registrar desk accept mail.txt"), /carrier-100000/);
    await button("Check again").click();
  });

  await step("sees the lanes that it follows, and no operator in another's place", async () => {
    await follow(tab, { origin: "Norfolk, VA" });
    await fits(tab, "follow");
    await tab.button("Open the board").click();
    await tab.see("#bidding h2", "4 open auctions");
    await tab.see("#bidding td", PLACE);
    await tab.see("footer", COMPANY);
    await tab.see("#operators", "6 of 7 operators");
  });

  await step("bids, amends and withdraws", async () => {
    const { bid, see, button } = tab;
    await firstBid(tab, 0, 2401);
    await see("#panel .held", /\$2,401\.00.*saved/);
    await bid(null, { transit: 300 });
    await see("#panel .outcome", /transit/i);
    await bid(null, { linehaul: 2402, transit: 12 });
    await see("#panel .held", /\$2,402\.00.*saved/);
    await fits(tab, "board");
    proxy.hangUp();
    await bid(1, { linehaul: 2403, ...TRUCK });
    await see("#panel .held", /\$2,403\.00.*saved/);
    await button("Withdraw").click();
    await see("#tally", "1 saved, 1 withdrawn");
    await see("#operators", "6 of 7 operators");
  });

  await step("has a second tab say why it waits, and take over when it is told to or the first closes", async () => {
    const second = await phone.openTab();
    await second.see("#screen h2", "open in another tab");
    await second.button("Use this tab instead").click();
    await unlock(second, "wrong");
    await second.see("#screen .bad", "not the passphrase");
    await unlock(second, PASSPHRASE.normalize("NFD"));
    await second.see("#tally", "1 saved, 1 withdrawn");
    await tab.see("#screen h2", "open in another tab");
    await second.page.close();
    await unlock(tab);
    await tab.see("#checked", /^Checked/);
  });

  await step("asks whoever has another key than it expects for the operators' new keys", async () => {
    // A link's kind is in the clear, in its first message.
    const sent = [];
    tab.page.on("websocket", (socket) => socket.on("framesent", ({ payload }) => sent.push(payload)));
    await tab.page.reload();
    await unlock(tab);
    await until("the page asks for the roster", () => sent.some((it) => it.includes("roster")));
    await tab.see("#checked", /^Checked/);
    assert.ok(!sent.some((it) => it.includes("freight")), "a proxy can read which deployment the page asks for");
  });

  const endings = {
    "its tab was closed": () => tab.page.close(),
    "the browser was killed": async () => {
      await phone.kill();
      phone = await exchange.openPhone("profile");
    },
  };
  for (const [index, [ending, end]] of Object.entries(endings).entries()) {
    await step(`sends the bid that no operator had when ${ending}`, async () => {
      proxy.isDown = true;
      await tab.bid(2, { linehaul: 2404 + index, ...TRUCK });
      const amount = `\\$2,${404 + index}\\.00`;
      await tab.see("#panel .held", new RegExp(`${amount}.*0 of 5`));
      await end();
      proxy.hangUp();
      proxy.isDown = false;
      tab = await phone.openTab();
      await unlock(tab);
      await holds(2, new RegExp(`${amount}.*saved`));
    });
  }

  await step("leaves no bid or profile readable in the browser's database", async () => {
    const files = readdirSync(join(cwd, "profile"), { recursive: true, withFileTypes: true });
    const databases = files.filter((it) => it.isFile() && it.parentPath.includes("IndexedDB"));
    const stored = Buffer.concat(databases.map((it) => readFileSync(join(it.parentPath, it.name))));
    assert.ok(stored.includes("ciphertext"));
    for (const secret of ["linehaul", "Ana Ortiz", "Norfolk", code]) assert.ok(!stored.includes(secret), secret);
  });

  await step("has its storage cleared while it is open, comes back by its code, and amends an earlier bid", async () => {
    const session = await tab.page.context().newCDPSession(tab.page);
    await session.send("Storage.clearDataForOrigin", { origin: exchange.origin, storageTypes: "all" });
    await tab.see("#screen h2", "Welcome");
    await addDevice(tab, code.toUpperCase(), "phone again");
    await tab.button("Open the board").click();
    await tab.see("#tally", "2 saved, 1 withdrawn");
    await holds(0, /sealed on another device.*saved/);
    await firstBid(tab, 0, 2406);
    await tab.see("#panel .held", /\$2,406\.00.*saved/);
    await tab.bid(3, { linehaul: 1900, ...TRUCK });
    await tab.see("#tally", "3 saved, 1 withdrawn");
  });

  await step("sets each price by its last word, and gets an award that it can prove", async () => {
    for (const auction of [0, 1, 2, 3]) {
      await type(`bidder cluster/bidders/shipper-0 --round 0 bid terms ${auction}`, TERMS);
      await type(`bidder cluster/bidders/carrier-0 --round 0 bid offers ${auction}`, JSON.stringify({ linehaul: 2000, ...TRUCK }));
    }
    await admin("close freight");
    const rivals = await type("bidder cluster/bidders/carrier-0 --round 0 results");
    const prices = Array.from(rivals.matchAll(/"price": ?"?([\d.]+)/g), ([, price]) => Number(price));
    assert.deepEqual(prices, [2406, 3000, 2405], rivals);
    await tab.tab("Results");
    await tab.see("#results td", "2,000.00");
    await fits(tab, "results");
    await tab.tab("Awards");
    await tab.see("#awards tr", /round 0, no\.\s3.*\$2,000\.00/);
    await fits(tab, "awards");
    const [download] = await Promise.all([tab.page.waitForEvent("download"), tab.button(/^Save the proof of award/).click()]);
    await type(`verify ${await download.path()} --cluster cluster/cluster.toml`);
    await tab.page.reload();
    await tab.see("#awards tr", /round 0, no\.\s3/);
  });

  await step("fetches the account's new keys, and says so once it is removed itself", async () => {
    await exchange.withCode(code, `account office add-device office ${exchange.joining}`);
    await exchange.withCode(code, "account office remove-device phone");
    await tab.see("#trouble", "a device was removed");
    await tab.see("#awards tr", /round 0, no\.\s3/);
    await exchange.withCode(code, "account office remove-device", "phone again");
    await tab.see("#screen h2", "This device has been removed");
    await tab.button("Erase this device's data").click();
    await tab.answer("Erase");
    await tab.see("#screen h2", "Welcome");
  });

  await step("is told what is wrong with its host's files", async () => {
    for (const [text, complaint] of [["{,}", "is not JSON"], ['{"deployment": "freight"}', "names no proxies"]]) {
      exchange.publish("exchange.json", text);
      await tab.page.reload();
      await tab.see("#screen", `exchange.json ${complaint}`);
    }
  });

  assert.deepEqual(exchange.mistakes, []);
});

test("the page dials only its host's proxies, whatever address an operator gives", () => {
  const urlOf = throughProxies({ "*.alpha.example:*": "wss://alpha.example/bid/", "[::1]:7100": "wss://beta.example" });
  assert.equal(urlOf("w0.alpha.example:7100"), "wss://alpha.example/bid/w0.alpha.example:7100");
  assert.equal(urlOf("[::1]:7100"), "wss://beta.example/[::1]:7100");
  for (const address of ["w0.alpha-example:1", "[::1]:71000", "../admin?.alpha.example:1", "w0.alpha.example:1/.."]) {
    assert.equal(urlOf(address), undefined, address);
  }
});
