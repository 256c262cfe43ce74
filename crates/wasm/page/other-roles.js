// The page shows one of an account's roles. What is not saved in the others is told all the same.

/** @import { Agent } from "./bulkhead_wasm.js" */

import { parse } from "./api.js";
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
  let unsaved;
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
    // The tab's settings say what has been told already.
    if (!recall("deployment")) continue;
    try {
      unsaved ??= new Unsaved(bar, await get("program"), { role, get });
      unsaved.keepUp();
      await unsaved.follow(await get("status"));
    } catch (problem) {
      // A failed request is made again at the next look.
      if (problem instanceof Error) reportError(problem);
    }
  }
}
