// The page knows no rule, so it must serve every example.

import { readdirSync } from "node:fs";
import { basename, join } from "node:path";
import { describe, test } from "node:test";
import { root, visitAgain } from "./visit.js";

const files = readdirSync(join(root, "examples"), { recursive: true });
const examples = files.filter((name) => name.endsWith(".bh") && !name.includes("common/"));
const visits = [
  ...examples.map((name) => [name]),
  ["capacity.bh", "--as", "shipper-0"],
  ["budget.bh", "--as", "buyer-0"],
];

// Fills the first auction's first form with whatever its boxes suggest, and sends it.
async function give({ page, see }, input) {
  await page.locator("tr.choice").first().click();
  const form = page.locator("#panel form").first();
  for (const menu of await form.locator("select[required]").all()) await menu.selectOption({ index: 1 });
  for (const box of await form.locator("input[name][required]").all()) {
    const hint = await box.getAttribute("title");
    await box.fill(hint.includes(" to ") ? "1" : hint.replace(" or false", ""));
  }
  await form.getByText(/(Seal|Sign) and send/).click();
  // A question about a price waits for nothing, so it is open by now if there is one.
  if (await page.locator("dialog").isVisible()) await page.locator("dialog .primary").click();
  await see(".held", new RegExp(`^${input.name},.*saved`));
}

async function answerAnOffer({ tab, button, see }) {
  await tab("To confirm");
  await button(/^(Confirm|Stand by) \d/).first().click();
  await see("#confirming td", "saved");
}

async function playARound(context, example, options) {
  const title = [basename(example, ".bh"), ...options].join("");
  const visit = await visitAgain(context, "--auctions", "12", "--rule", join(root, "examples", example), ...options);
  const { see, tab, close, picture, ask } = visit;
  const { stages, inputs, source, confirming_stage: confirming } = await ask("program");
  // Where parties post the auctions, round 0 only takes those of round 1.
  const round = source.includes(") posted by ") ? "Round 1" : "Round 0";
  for (const [stage, name] of stages.entries()) {
    const window = stages.length > 1 ? `${round}, ${name}` : round;
    await see("#window", window);
    await tab("Auctions");
    const input = inputs.find((it) => it.mine && !it.of_group && it.stage === stage);
    if (input) await (stage === confirming ? answerAnOffer(visit) : give(visit, input));
    if (stage === 0) await picture(`${title}-form`);
    await close();
    await tab("Results");
    await see("#results h2", window);
  }
  await see("#results tbody tr", "saved");
  await picture(title);
}

describe("it builds a page", { concurrency: 2 }, () => {
  for (const [example, ...options] of visits)
    test(`for ${[example, ...options].join(" ")}`, (context) => playARound(context, example, options));
});
