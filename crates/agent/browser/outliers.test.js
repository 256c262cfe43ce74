// The page's doubts about a price. They need no browser.

import assert from "node:assert/strict";
import { test } from "node:test";

// What api.js looks at as it is loaded.
Object.assign(globalThis, { location: { hash: "" }, history: {}, addEventListener() {} });
const { doubts, firstPrices } = await import("../page/outliers.js");

test("a first price is read back in full", () => {
  const price = { format: "decimal", "x-unit": "dollars", "x-currency-sign": "$", "x-maximum": "99999.99" };
  const readBack = (value, others = []) => firstPrices({ schema: price }, { value }, others).join();
  assert.equal(readBack("2400"), "Your value is $2,400.00.");
  assert.equal(readBack("$2,400.5"), "Your value is $2,400.50.");
  assert.equal(readBack("24,00"), "Your value is 24,00.");
  assert.equal(readBack("2400", [{ value: "2000.00" }]), "");
});

test("a price is judged against the parameter that the other bids follow", () => {
  const whole = { type: "integer" };
  const program = { parameters: { properties: { weight: whole, distance: whole } } };
  const price = { format: "decimal", "x-unit": "dollars", "x-currency-sign": "$" };
  const input = { schema: { properties: { price } } };
  const bid = (price, distance, weight) => ({ value: { price }, parameters: { distance, weight } });
  const others = [bid("250.00", 110, 40_000), bid("1300.00", 650, 9_000), bid("5000.00", 2_600, 30_000)];
  const judge = (...words) => doubts(program, input, bid(...words), others);
  assert.deepEqual(judge("$2,400", 1_200, 20_000), []);
  assert.deepEqual(judge("260", 100, 20_000), []);
  assert.deepEqual(judge("260", 1_200, 20_000), [
    "Your price is $260. Your others come to about $2,400 for this distance.",
  ]);
  assert.equal(judge("2400", 120, 20_000).length, 1);
});
