// The page shows one of an account's roles. What is not saved in the others, or waits for an answer there, is told all the same.

/** @import { Agent } from "./bulkhead_wasm.js" */
/** @import { OfferedAuction, Program, Status, Value } from "./types.js" */

import { parse } from "./api.js";
import { count, fill, make } from "./parts.js";
import { recall } from "./preferences.js";
import { Unsaved } from "./unsaved.js";

const PAUSE_MS = 500;

/**
 * It never ends.
 * @param {string} role
 * @param {Agent} agent
 */
export async function watchRole(role, agent) {
  const get = async (/** @type {string} */ path) => {
    const head = { method: "GET", path: `/v1/${path}`, content_type: "application/json", after: 0 };
    const [status, , text] = await agent.answer(JSON.stringify(head), new Uint8Array());
    if (status >= 300) throw { status, ...parse(text) };
    return parse(text);
  };
  const bar = /** @type {HTMLElement} */ (document.getElementById("unsaved"));
  const notice = make("div.elsewhere", { role: "status", hidden: true });
  document.getElementById("failures")?.before(notice);
  const link = make("a", { href: `?${new URLSearchParams({ role })}` }, "Answer now");
  let program, unsaved, told;
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
    // The tab's settings say what has been told already.
    if (!recall("deployment")) continue;
    try {
      program ??= await get("program");
      unsaved ??= new Unsaved(bar, program, { role, get });
      unsaved.keepUp();
      const status = await get("status");
      await unsaved.follow(status);
      const due = await countDueOffers(program, status, get);
      if (due === told) continue;
      told = due;
      fill(notice, `${count(due, "auction")} offered to you as ${role} will be dropped at the close. `, link);
      notice.hidden = due === 0;
    } catch (problem) {
      // A failed request is made again at the next look.
      if (problem instanceof Error) reportError(problem);
    }
  }
}

/**
 * Those that the role has not answered.
 * @param {Program} program
 * @param {Status} status
 * @param {(path: string) => Promise<Value>} get
 */
async function countDueOffers(program, { window }, get) {
  if (!window || window.stage !== program.confirming_stage) return 0;
  /** @type {OfferedAuction[]} */
  const offers = await get(`rounds/${window.round}/offered?unchecked=true`);
  const ours = offers.filter((it) => it.offered === program.party);
  return ours.filter(({ answer }) => !answer || answer.withdrawn || answer.status === "refused").length;
}
