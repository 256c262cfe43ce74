// A carrier confirms one load, drops another and stands by on a third, in the demo.

import assert from "node:assert/strict";
import { test } from "node:test";
import { PHONE, isInSight, visitAgain } from "./visit.js";

const TRUCK = { fuel: 0, transit: 1, payload: 45_000, available: "2020-01-01" };

test("confirming and dropping", async (context) => {
  const { page, see, button, answer, tab, close, ask, picture } = await visitAgain(context, "--confirm", "--auctions", "20");
  const loads = await ask("rounds/1/auctions");
  const bid = (linehaul, auction) => ({ auction, value: { linehaul, trailer: loads[auction].parameters.equipment, ...TRUCK } });
  await ask("rounds/1/bids/offers", "POST", [99_000, 9, 9, 9, 9].map(bid));
  await close();

  await see("#unconfirmed", "4 auctions offered to you will be dropped");
  await button("Confirm or drop").click();
  await button("Confirm 1").click();
  await button("Drop 2").click();
  await button("Stand by 0").click();
  for (const words of ["Confirmed", "Dropping", "Standing by"]) await see("#confirming td", `${words}saved`);
  await see("#unconfirmed", "2 auctions");
  await picture("confirming");
  // Nobody in the demo has a profile.
  assert.equal(await page.locator("#confirming th", { hasText: /with$/i }).count(), 0);
  assert.deepEqual(await ask("awards"), []);
  await page.setViewportSize(PHONE);
  await picture("confirming-phone", true);
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  const isCutOff = (cells) => cells.some((it) => it.scrollHeight > it.clientHeight);
  assert.ok(!(await page.locator("#confirming td").evaluateAll(isCutOff)), "an answer or its mark is cut off");
  await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  assert.ok(await isInSight(page.locator("#unconfirmed [role=timer]")), "the clock has scrolled out of sight");
  await button("Confirm: all 2 unanswered").click();
  await answer("Confirm");
  await see("#unconfirmed", "You have answered every offer.");
  await page.locator("#confirming td", { hasText: "Confirmedsaved" }).nth(2).waitFor();
  await close();

  await page.locator("#unconfirmed").waitFor({ state: "hidden" });
  await tab("Awards");
  await see("#awards td", "round 1");
  assert.deepEqual((await ask("awards")).map((it) => it.auction), [4, 3, 1]);
  const [, verdicts] = await ask("rounds/1/results");
  assert.equal(verdicts.auctions.find((it) => it.auction === 2).private.dropped, "carrier-0");
  // It has lost this one, and is not told to whom.
  const lost = verdicts.auctions.find((it) => it.auction === 0);
  assert.deepEqual([lost.public, lost.private], [{}, null]);
});

// Bug 1506.
test("a click on a tab counts although an offer comes between its press and its release", async (context) => {
  const { page, see, close, ask } = await visitAgain(context, "--confirm", "--auctions", "20");
  const [{ auction, parameters }] = await ask("rounds/1/auctions");
  await ask("rounds/1/bids/offers", "POST", [{ auction, value: { linehaul: 9, trailer: parameters.equipment, ...TRUCK } }]);
  await page.setViewportSize(PHONE);
  await page.locator("[data-view=awards]").hover();
  const places = () => page.locator("nav button:visible").evaluateAll((all) => all.map((it) => [it.offsetLeft, it.offsetTop]));
  const before = await places();
  await page.mouse.down();
  await close();
  await see("#unconfirmed", "1 auction offered to you");
  await see("#news", "new");
  // A phone's header also grows when it learns the company's name.
  await page.locator("#title").evaluate((it) => it.append(" of a company with a long name".repeat(3)));
  await page.mouse.up();
  assert.ok(await page.locator("#awards").isVisible(), "the click is lost");
  assert.deepEqual((await places()).slice(0, before.length), before);
});

test("a carrier that is offered nothing is told that it can stand by", async (context) => {
  const { see, button, close, ask } = await visitAgain(context, "--confirm", "--auctions", "20");
  const loads = await ask("rounds/1/auctions");
  const bid = ({ auction, parameters }) => ({ auction, value: { linehaul: 99_000, trailer: parameters.equipment, ...TRUCK } });
  await ask("rounds/1/bids/offers", "POST", loads.slice(0, 1).map(bid));
  await close();
  await see("#unconfirmed", "1 auction offered to others may still go to you");
  await button("Stand by or pass").click();
  await button("Stand by 0").click();
  await see("#unconfirmed", "You have answered every offer.");
});

test("a shipper sees to whom its load is offered, and what it wrote stays text", async (context) => {
  const options = ["--confirm", "--auctions", "5"];
  const { page, see, tab, close, ask, restart, rivalsHaveBid } = await visitAgain(context, ...options, "--as", "shipper-0");
  const origin = "<img src=x onerror=a()>";
  const parameters = { origin, destination: "=1+1", distance: 300, pickup: "2099-03-01", equipment: "Van", weight: 9000 };
  await ask("loads/1", "PUT", { parameters, inputs: { terms: { reserve: 5000, max_transit: 99 } } });
  await close();
  await close();
  await rivalsHaveBid(2);
  await close();
  await tab("My loads");
  await see("#posting td div", /^Offered to \w+ \w+, to confirm$/);
  await restart(...options);
  await tab("To confirm");
  await see("#confirming td", origin);
  assert.equal(await page.locator("main img").count(), 0);
});
