// What the page shows in place of the board, one screen at a time.

/** @import { Child } from "./types.js" */

import { fill, make, sentence } from "./parts.js";

const screen = make("section.stack", { id: "screen", hidden: true });
document.querySelector("main")?.before(screen);

/**
 * @param {string} heading
 * @param {Child[]} parts
 */
export function showScreen(heading, ...parts) {
  const paragraphs = parts.map((it) => (typeof it === "string" ? make("p", it) : it));
  const title = make("h2", { tabIndex: -1 }, heading);
  fill(screen, make("div.card.stack", title, paragraphs)).hidden = false;
  title.focus();
}

export function showBoard() {
  fill(screen).hidden = true;
}

/**
 * @param {string} caption
 * @param {Partial<HTMLInputElement>} settings
 */
export const field = (caption, settings) => make("label.wide", caption, make("input", settings));

/**
 * A form that shows why its action has failed, and can then be sent again.
 * @param {Child[]} fields
 * @param {string} caption
 * @param {(values: Record<string, string>) => unknown} act
 * @returns {HTMLFormElement}
 */
export function form(fields, caption, act) {
  const button = make("button.primary", caption);
  const outcome = make("p.outcome", { role: "status" });
  const onsubmit = async (/** @type {Event} */ event) => {
    event.preventDefault();
    button.disabled = true;
    fill(outcome, make("span.faint", "One moment…"));
    try {
      await act(Object.fromEntries([...new FormData(element)].map(([name, value]) => [name, String(value)])));
      fill(outcome);
    } catch (error) {
      fill(outcome, make("span.bad", reasonOf(error)));
    }
    button.disabled = false;
  };
  const element = make("form.stack", { onsubmit }, fields.length > 0 && make("div.fields", fields), button, outcome);
  return element;
}

/** @param {unknown} error */
export const reasonOf = (error) => sentence((error instanceof Error && error.message) || String(error));
