// What the sections of the staff's page have in common.

import { call } from "./api.js";
import { fill, make, refill, sentence } from "./parts.js";

const REFRESH_MS = 2_000;

/**
 * @param {string} title
 * @param {...(Node | string)} children
 * @returns {HTMLElement}
 */
export const section = (title, ...children) =>
  make("section.card.stack", { ariaLabel: title }, make("h2", title), children);

/** @param {unknown} problem As `call` throws it. */
export function complaint(problem) {
  const { status, error } = /** @type {{ status?: number, error?: string }} */ (problem);
  if (error === undefined) throw problem;
  const gone = "the command that printed this page's address does not answer. Run it again, and look at what has been done";
  return make("p.bad", { role: "alert" }, sentence(status === 0 || status === 401 ? gone : error));
}

/**
 * A box that shows the answer to a question, and asks it again every few seconds. It never shows an old answer as the present one.
 * @template T
 * @param {string} path
 * @param {(answer: T) => HTMLElement[]} draw
 * @returns {HTMLElement}
 */
export function live(path, draw) {
  const box = make("div.stack", make("p.faint", "Asking the operators…"));
  const refresh = async () => {
    refill(box, await call(path).then(draw, (problem) => [complaint(problem)]));
    setTimeout(refresh, REFRESH_MS);
  };
  refresh();
  return box;
}

/**
 * Shows that something is under way, and then its outcome.
 * @param {HTMLElement} box
 * @param {() => Promise<HTMLElement[]>} work
 */
export async function act(box, work) {
  const waiting = make("p.wait", { role: "status" }, "Waiting for the operators…");
  fill(box, waiting);
  const outcome = await work().catch((problem) => [complaint(problem)]);
  // A later click has taken the box.
  if (waiting.parentNode === box) fill(box, outcome);
}
