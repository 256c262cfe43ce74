// The part of a form that says in which rounds its loads run.

import { make } from "./parts.js";

export class SpanFields {
  /** @type {HTMLInputElement} */
  #expires = make("input", { type: "datetime-local", max: "9999-01-01T00:00" });
  /** @type {HTMLInputElement} */
  #firstRound = make("input", { pattern: "[0-9]+", inputMode: "numeric" });

  /** @param {() => void} [onChange] */
  constructor(onChange) {
    /** @type {HTMLElement} */
    this.element = make(
      "div.fields",
      { oninput: () => onChange?.() },
      make("label", "repeat until", this.#expires, make("small", "Leave it empty for one round.")),
      make("label", "from round", this.#firstRound, make("small", "Leave it empty for the next.")),
    );
  }

  clear() {
    this.#expires.value = this.#firstRound.value = "";
    this.element.dispatchEvent(new Event("input"));
  }

  get query() {
    /** @type {{expires?: string, first_round?: string}} */
    const query = {};
    if (this.#expires.value !== "") query.expires = new Date(this.#expires.value).toISOString();
    if (this.#firstRound.value !== "") query.first_round = this.#firstRound.value;
    return query;
  }
}
