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

/** The value of the entry that opens even a private load to all. No network's name has a line break. */
const TO_ALL = "\n";

export class NetworkChoice {
  /** @type {HTMLSelectElement} */
  #menu = make("select", { name: "network", onchange: () => (this.#isTouched = true) });
  #isTouched = false;
  #none;
  #toAll;

  /**
   * @param {string} none What it is called to choose no network.
   * @param {string} [toAll] A further entry, where that would leave a reference the network that it had.
   */
  constructor(none, toAll) {
    this.#none = none;
    this.#toAll = toAll;
    /** @type {HTMLElement} */
    this.element = make("div.fields", make("label.wide", "offer to", this.#menu));
    this.show(null);
    choices.add(this);
  }

  /** A network's name, or "" for none. */
  get value() {
    return this.#menu.value;
  }

  /** @returns {{network?: string}} */
  get query() {
    if (this.value === TO_ALL) return { network: "" };
    return this.value ? { network: this.value } : {};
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
    if (name && name !== TO_ALL && networks.every((it) => it.name !== name)) options.push(make("option", { value: name }, `only ${name}`));
    const toAll = this.#toAll && make("option", { value: TO_ALL }, this.#toAll);
    fill(this.#menu, make("option", { value: "" }, this.#none), toAll, options);
    this.#menu.value = name ?? "";
    this.element.hidden = options.length === 0;
  }
}
