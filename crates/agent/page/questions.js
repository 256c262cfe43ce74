// The questions that may come between a click and its request. None waits for the agent, and while one is open
// nothing else can be clicked, so requests keep the order of their clicks.

/** @import { Child, Input, Priced, Program } from "./types.js" */

import { doubts, firstPrices } from "./outliers.js";
import { make } from "./parts.js";
import { prefer, preferences } from "./preferences.js";

const PRESENCE =
  "The operators and their auditors see in which auctions you bid, and your rivals do not. What you bid is sealed.";
export const SHAM_POSTINGS =
  "A sham posting can learn a standing price: whoever puts up an auction within your limits gets your bid, " +
  "and may read your price from its result.";

/**
 * Whether the user says yes. The focus starts on no, so that a second Enter sends nothing.
 * @param {string} heading
 * @param {Child[]} paragraphs
 * @param {string} yes
 * @returns {Promise<boolean>}
 */
export function ask(heading, paragraphs, yes) {
  return new Promise((resolve) => {
    /** @param {boolean} isYes */
    const answer = (isYes) => {
      dialog.close();
      dialog.remove();
      resolve(isYes);
    };
    const buttons = make(
      "div.row",
      make("button", { autofocus: true, onclick: () => answer(false) }, "Go back"),
      make("button.primary", { onclick: () => answer(true) }, yes),
    );
    const texts = paragraphs.filter(Boolean).map((it) => make("div", it));
    /** @type {HTMLDialogElement} */
    const dialog = make(
      "dialog.card",
      { ariaLabel: heading, onclose: () => answer(false) },
      make("h2", heading),
      make("div.stack", texts),
      buttons,
    );
    document.body.append(dialog);
    dialog.showModal();
  });
}

/**
 * Whether to go on with a bid. Each price in it is either near those in `others`, or is read back to the user.
 * @param {Program} program
 * @param {Input} input
 * @param {Priced} bid
 * @param {Priced[]} others
 */
export async function checkPrices(program, input, bid, others) {
  const far = doubts(program, input, bid, others);
  const first = firstPrices(input, bid, others);
  if (far.length > 0) return ask("This is far from your other prices", [...far, ...first], "Send it anyway");
  if (first.length === 0) return true;
  const reason = "You have no recent price to compare it with.";
  return ask("Is this the price that you mean?", [...first.map((it) => make("b", it)), reason], "Yes, send it");
}

/** Before the first bid. Whether to go on. */
export async function giveNotice() {
  if (preferences.hasReadNotice) return true;
  const paragraphs = [PRESENCE, SHAM_POSTINGS, "The tab “Who learns what” has the whole account."];
  if (!(await ask("Before your first bid", paragraphs, "I understand"))) return false;
  preferences.hasReadNotice = true;
  // If this cannot be kept, the notice only comes again.
  prefer(() => ({ hasReadNotice: true })).catch(() => {});
  return true;
}
