// A change that the agent has not answered. Without the operators it may be unable to sign, and then it keeps nothing.

import { announce } from "./failures.js";
import { make } from "./parts.js";

const USUAL_WAIT_MS = 1_000;
// Others may read this storage, so a note has only its time.
const NOTE_PREFIX = "unanswered since ";

/**
 * Shows the change over every view while its answer is overdue, and leaves a note in case the page is closed.
 * @template T
 * @param {string} what
 * @param {Promise<T>} answer
 * @returns {Promise<T>}
 */
export async function whileUnanswered(what, answer) {
  const bar = /** @type {HTMLElement} */ (document.getElementById("unsaved"));
  const line = make("div", `${what} may not be sent yet. Keep this page open.`);
  const note = `${NOTE_PREFIX}${Date.now()} ${Math.random()}`;
  const timer = setTimeout(() => {
    bar.append(line);
    bar.hidden = false;
  }, USUAL_WAIT_MS);
  useStorage(() => localStorage.setItem(note, ""));
  try {
    return await answer;
  } finally {
    clearTimeout(timer);
    line.remove();
    useStorage(() => localStorage.removeItem(note));
  }
}

/** Tells of the changes that an earlier page has left unanswered. */
export function announceUnanswered() {
  useStorage(() => {
    for (const note of Object.keys(localStorage).filter((it) => it.startsWith(NOTE_PREFIX))) {
      const time = new Date(parseInt(note.slice(NOTE_PREFIX.length))).toLocaleString();
      announce(`The page was closed before your change of ${time} was answered. It may not have been sent, so check it.`);
      localStorage.removeItem(note);
    }
  });
}

/** @param {() => void} use */
function useStorage(use) {
  try {
    use();
  } catch {
    // A browser may allow none, and the change must still be sent.
  }
}
