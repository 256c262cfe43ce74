// The part of a form that says to whom its loads are offered.

/** @import { NetworkSummary } from "./types.js" */

import { count, fill, make } from "./parts.js";

/**
 * The party's networks, as they were last read.
 * @type {NetworkSummary[]}
 */
let networks = [];
/** @type {Set<NetworkChoice>} */
const choices = new Set();

/** @param {NetworkSummary[]} latest */
export function offerNetworks(latest) {
  if (JSON.stringify(latest) === JSON.stringify(networks)) return;
  networks = latest;
  for (const choice of choices) choice.show(choice.value);
}

export class NetworkChoice {
  /** @type {HTMLSelectElement} */
  #menu = make("select", { name: "network", onchange: () => (this.#isTouched = true) });
  #isTouched = false;
  #none;

  /** @param {string} none What it is called to choose no network. */
  constructor(none) {
    this.#none = none;
    /** @type {HTMLElement} */
    this.element = make("div.fields", make("label.wide", "offer to", this.#menu));
    this.show(null);
    choices.add(this);
  }

  /** A network's name, or "" for none. */
  get value() {
    return this.#menu.value;
  }

  /** Whether the user has chosen since the form was last filled. */
  get isTouched() {
    return this.#isTouched;
  }

  /** @param {string | null | undefined} name */
  reset(name) {
    this.#isTouched = false;
    this.show(name);
  }

  /** @param {string | null | undefined} name It stays in the menu even if it is gone, lest its load be offered to all. */
  show(name) {
    const options = networks.map((it) => make("option", { value: it.name }, `only ${it.name} (${count(it.size, "carrier")})`));
    if (name && networks.every((it) => it.name !== name)) options.push(make("option", { value: name }, `only ${name}`));
    fill(this.#menu, make("option", { value: "" }, this.#none), options);
    this.#menu.value = name ?? "";
    this.element.hidden = options.length === 0;
  }
}
