// The bar of what is not saved, after the clock has run past a close that an outage then moved.

import { test } from "node:test";
import { nodes, visitAgain } from "./visit.js";

test("the bar follows a round that the clock had left", async (context) => {
  const { page, see, ask, folder } = await visitAgain(context, "--auctions", "5");
  const offer = { linehaul: 900, fuel: 0, transit: 1, trailer: "Van", payload: 45_000, available: "2020-01-01" };
  await ask("rounds/1/bids/offers/0/0", "PUT", offer);
  // For one look, the bar gets the status of an outage across the close.
  await page.evaluate(async () => {
    const { prototype } = (await import("unsaved.js")).Unsaved;
    const { follow } = prototype;
    await new Promise((resolve) => {
      prototype.follow = async function (status) {
        if (status.last_signed_round !== 1) return;
        await follow.call(this, { ...status, window: { ...status.window, round: 2 }, bids_revision: -1 });
        prototype.follow = follow;
        resolve();
      };
    });
  });
  const operators = nodes(folder);
  for (const id of operators) process.kill(id, "SIGSTOP");
  try {
    await ask("rounds/1/bids/offers/0/0?wait_ms=0", "DELETE");
    await see("#unsaved", "Not saved yet: 1 change");
  } finally {
    for (const id of operators) process.kill(id, "SIGCONT");
  }
});
