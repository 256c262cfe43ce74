// Times the phone's page, and prints a line of JSON for each way of following. `make phone` must have run.
//
//     BULKHEAD=$PWD/target/release/bulkhead node crates/wasm/browser/timing.js LOADS [SLOWDOWN]
//
// SLOWDOWN is how many times slower Chromium makes the page's processor.

import { TRUCK, addDevice, firstBid, follow, openExchange } from "./exchange.js";

const [loads, slowdown = 1] = process.argv.slice(2).map(Number);
const LOADS_OF_AN_ORIGIN = 50;
const REPEATS = 5;

/** @type {(_: unknown, number: number) => string} */
const load = (_, number) =>
  `shipper-${number % 3},From ${Math.floor(number / LOADS_OF_AN_ORIGIN)},To ${(number * 7919) % 1000},${100 + (number % 1900)},2099-01-01,Van,20000`;

/** @type {(() => Promise<void>)[]} */
const endings = [];
try {
  const context = { after: (/** @type {() => Promise<void>} */ end) => endings.push(end) };
  const exchange = await openExchange(context, "freight", Array.from({ length: loads }, load));
  for (const shown of new Set([LOADS_OF_AN_ORIGIN, loads])) {
    const code = await exchange.admit(`office-${shown}`, "carrier");
    const tab = await (await exchange.openPhone(`phone-${shown}`)).openTab();
    const { page } = tab;
    await addDevice(tab, code, "phone");
    if (shown < loads) await follow(tab, { origin: "From 0" });
    await tab.button("Open the board").click();
    await firstBid(tab, 0, 2400);
    await tab.see("#tally", "1 saved");
    await (await page.context().newCDPSession(page)).send("Emulation.setCPUThrottlingRate", { rate: slowdown });

    /**
     * The page's clock once it shows the text.
     * @type {(selector: string, text: string) => Promise<number>}
     */
    const when = async (...sought) => {
      const look = (/** @type {string[]} */ [selector, text]) => document.querySelector(selector)?.textContent.includes(text) && performance.now();
      return (await page.waitForFunction(look, sought)).jsonValue();
    };
    /** @type {Record<string, number[]>} */
    const figures = { open_ms: [], open_kb: [], bid_ms: [] };
    for (let repeat = 1; repeat <= REPEATS; repeat += 1) {
      const bytesBefore = exchange.proxy.receivedBytes;
      await page.reload();
      figures.open_ms.push(await when("#bidding h2", `${shown.toLocaleString("en")} open auctions`));
      figures.open_kb.push((exchange.proxy.receivedBytes - bytesBefore) / 1000);
      await page.evaluate(() => addEventListener("submit", () => performance.mark("sent")));
      await tab.bid(repeat, { linehaul: 2400, ...TRUCK });
      const saved = await when("#tally", `${repeat + 1} saved`);
      figures.bid_ms.push(saved - (await page.evaluate(() => performance.getEntriesByName("sent")[0].startTime)));
    }
    console.log(JSON.stringify({ loads, shown, slowdown, ...figures }, (_, it) => (typeof it === "number" ? Math.round(it) : it)));
  }
} finally {
  for (const end of endings) await end();
}
