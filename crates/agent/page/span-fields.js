// The part of a form that says in which rounds its loads run.

/** @import { Span } from "./types.js" */

import { localTime } from "./fields.js";
import { make } from "./parts.js";

/** @returns {HTMLInputElement} */
const numberBox = () => make("input", { pattern: "[1-9][0-9]{0,8}", inputMode: "numeric", title: "A whole number, from 1 on" });

export class SpanFields {
  /** @type {HTMLInputElement} */
  #expires = make("input", { type: "datetime-local", max: "9999-01-01T00:00" });
  #firstRound = numberBox();
  #lastRound = numberBox();
  #every = numberBox();
  /** @type {HTMLDetailsElement} */
  #rounds;
  /**
   * What the boxes were filled from, until the user changes one. A box cannot hold a time's seconds.
   * @type {Span | null}
   */
  #untouched = null;
  #onChange;

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
    const rounds = make(
      "div.fields",
      make("label", "from round", this.#firstRound, make("small", "Leave it empty for the next.")),
      make("label", "to round", this.#lastRound, make("small", "It repeats up to this one.")),
      make("label", "rounds between runs", this.#every, make("small", "1 is every round.")),
    );
    this.#rounds = make("details", make("summary.faint", "Choose its rounds"), rounds);
    // The browser cannot point out a wrong box that is folded away.
    this.#rounds.addEventListener("invalid", () => (this.#rounds.open = true), { capture: true });
    const advice = make("small", "Until then it runs again while it is unsold. Leave it empty for one round.");
    const oninput = () => {
      this.#untouched = null;
      onChange();
    };
    /** @type {HTMLElement} */
    this.element = make("div.stack", { oninput }, make("div.fields", make("label", "repeat until", this.#expires, advice)), this.#rounds);
  }

  /** @param {Span | null} span */
  show(span) {
    const { first_round: first, last_round: last, every, expires } = span ?? {};
    const isOnce = first === last;
    this.#untouched = span;
    this.#expires.value = expires ? localTime(new Date(expires)) : "";
    this.#firstRound.value = String(first ?? "");
    this.#lastRound.value = String(isOnce ? "" : (last ?? ""));
    this.#every.value = String(isOnce && !expires ? "" : (every ?? ""));
    this.#rounds.open = this.#lastRound.value !== "";
    this.#onChange();
  }

  /** @param {Span} span Of the load that it shows, which somebody else may have changed. */
  follow(span) {
    if (this.#untouched && JSON.stringify(span) !== JSON.stringify(this.#untouched)) this.show(span);
  }

  /** Whether an unsold load would run again. */
  get repeats() {
    return this.#expires.value !== "" || this.#lastRound.value !== "";
  }

  /** @returns {Record<string, string | number>} */
  get query() {
    const span = this.#untouched ?? {
      first_round: this.#firstRound.value,
      last_round: this.#lastRound.value,
      every: this.#every.value,
      expires: this.#expires.value && new Date(this.#expires.value).toISOString(),
    };
    return Object.fromEntries(Object.entries(span).filter(([, value]) => value !== null && value !== ""));
  }
}
