// Limits on an auction's parameters. A search and a standing bid take the same.

/** @import { Auction, Limit, Limits, Program, Schema, Scope, Value, Values } from "./types.js" */

import { captionOf, inWords, isNumber, read, roughly, write } from "./fields.js";
import { fill, hasWords, make, rankOf, show, withUnits } from "./parts.js";

/**
 * As the agent judges where a standing bid bids.
 * @param {Program} program
 * @param {Scope} scope
 * @param {Values} parameters
 */
export function covers({ parameters: { properties: schemas } }, { limits, search }, parameters) {
  const isWorded = (/** @type {string} */ name) => typeof parameters[name] === "string" && !isNumber(schemas[name]);
  const texts = search ? Object.keys(schemas).filter(isWorded) : [];
  const worded = texts.map((name) => parameters[name]);
  if (search && !hasWords(worded, search)) return false;
  return Object.entries(limits).every(([name, limit]) => admits(limit, parameters[name], schemas[name]));
}

/**
 * @param {Limit} limit
 * @param {Value} value
 * @param {Schema} schema
 */
function admits({ min, max, contains, one_of: oneOf, none_of: noneOf }, value, schema) {
  const rank = (/** @type {Value} */ it) => (isNumber(schema) ? roughly(it) : rankOf(it, schema));
  const isValue = (/** @type {Value} */ it) => write(it) === write(value);
  // Half a number, such as "$", is no limit yet. The agent refuses it in a standing bid.
  if (min !== undefined && rank(value) < rank(min)) return false;
  if (max !== undefined && rank(value) > rank(max)) return false;
  if (contains !== undefined && !value.toLowerCase().includes(contains.toLowerCase())) return false;
  return (oneOf?.some(isValue) ?? true) && !noneOf?.some(isValue);
}

/**
 * `origin has “VA” · distance up to 600 miles`. Empty if there is no limit.
 * @param {Program} program
 * @param {Scope} scope
 */
export function describeScope({ parameters: { properties: schemas } }, { limits, search }) {
  const phrases = Object.entries(limits).map(([name, { min, max, contains, one_of: oneOf, none_of: noneOf }]) => {
    const one = (/** @type {Value} */ value) => show(withUnits(value, schemas[name]));
    const parts = [
      contains !== undefined && `has “${contains}”`,
      min !== undefined && `from ${one(min)}`,
      max !== undefined && `up to ${one(max)}`,
      oneOf && `is ${oneOf.map(one).join(" or ")}`,
      noneOf && `is not ${noneOf.map(one).join(" or ")}`,
    ];
    return `${inWords(name)} ${parts.filter(Boolean).join(" ")}`;
  });
  return [...(search ? [`with the words “${search}”`] : []), ...phrases].join(" · ");
}

/** A range, or a part of a string. Its `limit` is null while it is empty. */
class Boxes {
  /** @type {[keyof Limit, HTMLInputElement][]} */
  #boxes;
  #schema;

  /**
   * @param {string} name
   * @param {Schema} schema
   */
  constructor(name, schema) {
    const type = schema.format === "date" ? "date" : "text";
    /** @param {string} word */
    const box = (word) => make("input", { type, placeholder: word, ariaLabel: `${inWords(name)} ${word}` });
    this.#schema = schema;
    this.#boxes = [["contains", box("contains")]];
    if (isNumber(schema) || type === "date") {
      this.#boxes = [
        ["min", box("from")],
        ["max", box("to")],
      ];
    }
    const boxes = this.#boxes.map(([, it]) => it);
    const kind = type === "date" ? "div.limit.dates" : "div.limit";
    this.element = make(kind, make("span", captionOf(name, schema)), make("div.pair", boxes));
  }

  /** @returns {Limit | null} */
  get limit() {
    const filled = this.#boxes.filter(([, box]) => box.value.trim() !== "");
    const parts = filled.map(([part, box]) => [part, read(box.value.trim(), this.#schema)]);
    return parts.length > 0 ? Object.fromEntries(parts) : null;
  }

  set limit(limit) {
    for (const [part, box] of this.#boxes) box.value = write(limit?.[part]);
  }
}

/** For parties, variants and whatever else has no order: some of the values that have been seen. */
class Choices {
  #schema;
  /** @type {Map<string, {value: Value, words: string, box: HTMLInputElement}>} */
  #boxes = new Map();
  #list = make("div.choices");
  #summary = make("summary");
  #except = make("input", { type: "checkbox" });

  /**
   * @param {string} name
   * @param {Schema} schema
   */
  constructor(name, schema) {
    this.#schema = schema;
    const menu = make("div.card.menu", this.#list, make("label.except", this.#except, "All but these"));
    /** @type {HTMLDetailsElement} */
    const details = make("details", { name: "limits", oninput: () => this.#sum() }, this.#summary, menu);
    details.onkeydown = ({ key }) => {
      if (key !== "Escape") return;
      details.open = false;
      this.#summary.focus();
    };
    document.addEventListener("click", (event) => (details.open &&= event.composedPath().includes(details)));
    this.element = make("div.limit", { role: "group", ariaLabel: inWords(name) }, make("span", inWords(name)), details);
    this.offer(schema.enum ?? []);
    this.#sum();
  }

  /** @param {Value[]} values */
  offer(values) {
    const before = this.#boxes.size;
    for (const value of values) {
      if (this.#boxes.has(write(value))) continue;
      const words = show(withUnits(value, this.#schema));
      this.#boxes.set(write(value), { value, words, box: make("input", { type: "checkbox" }) });
    }
    if (this.#boxes.size === before) return;
    const sorted = [...this.#boxes.values()].sort((one, other) => one.words.localeCompare(other.words));
    const labels = sorted.map(({ box, words }) => make("label", box, words));
    fill(this.#list, labels);
  }

  #checked() {
    return [...this.#boxes.values()].filter(({ box }) => box.checked);
  }

  #sum() {
    const words = this.#checked().map((it) => it.words);
    fill(this.#summary, words.length > 0 ? [this.#except.checked && "not ", words.join(", ")] : "any");
  }

  /** @returns {Limit | null} */
  get limit() {
    const values = this.#checked().map((it) => it.value);
    return values.length > 0 ? { [this.#except.checked ? "none_of" : "one_of"]: values } : null;
  }

  set limit(limit) {
    const values = limit?.one_of ?? limit?.none_of ?? [];
    this.offer(values);
    for (const [key, { box }] of this.#boxes) box.checked = values.some((value) => write(value) === key);
    this.#except.checked = !!limit?.none_of;
    this.#sum();
  }
}

/** A control for each parameter. */
export class LimitControls {
  /** @type {Map<string, Boxes | Choices>} */
  #controls = new Map();

  /**
   * @param {Program} program
   * @param {() => void} oninput
   */
  constructor(program, oninput) {
    for (const [name, schema] of Object.entries(program.parameters.properties)) {
      const hasBoxes = isNumber(schema) || schema.format === "date" || "x-max-bytes" in schema;
      this.#controls.set(name, hasBoxes ? new Boxes(name, schema) : new Choices(name, schema));
    }
    const controls = [...this.#controls.values()].map((it) => it.element);
    /** @type {HTMLElement} */
    this.element = make("div.limits", { oninput }, controls);
  }

  /** @param {Auction[]} auctions */
  offer(auctions) {
    for (const [name, control] of this.#controls)
      if (control instanceof Choices) control.offer(auctions.map((it) => it.parameters[name]));
  }

  /** Half a date reads as no limit. This points it out, and says whether all are whole. */
  reportValidity() {
    return [...this.element.querySelectorAll("input")].every((box) => box.reportValidity());
  }

  /** @returns {Limits} */
  get value() {
    return Object.fromEntries([...this.#controls].flatMap(([name, { limit }]) => (limit ? [[name, limit]] : [])));
  }

  set value(limits) {
    for (const [name, control] of this.#controls) control.limit = limits[name];
  }
}
