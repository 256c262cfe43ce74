// The filters above the board, and the searches that the party has kept.

/** @import { Auction, KeptSearch, Limits, Problem, Program, Scope } from "./types.js" */
/** @import { Listing } from "./parts.js" */

import { announce } from "./failures.js";
import { Following } from "./following.js";
import { LimitControls, covers } from "./limits.js";
import { count, fill, make, show } from "./parts.js";
import { prefer, preferences, recall, remember } from "./preferences.js";
import { ask } from "./questions.js";

/**
 * @typedef {object} SearchOptions
 * @property {Program} program
 * @property {Listing} listing The table that it filters.
 * @property {() => Auction[]} auctions All that the table could show.
 * @property {() => void} onChange
 * @property {false | ((scope: Scope) => void)} onStanding Begins a standing bid, if this party can have one.
 */

export class Search {
  #options;
  #kept = make("span.row.grow");
  #summary = make("summary");

  /** @param {SearchOptions} options */
  constructor(options) {
    const { program, listing, onStanding } = options;
    this.#options = options;
    this.limits = new LimitControls(program, () => this.#change());
    this.following = new Following(program);
    listing.onView = () => this.#note();
    /** @type {HTMLInputElement} */
    const name = make("input.writes", {
      placeholder: "Name this search",
      ariaLabel: "Name this search",
      required: true,
    });
    const onsubmit = (/** @type {Event} */ event) => {
      event.preventDefault();
      this.#replace(name.value, { name: name.value, limits: this.limits.value, view: listing.view });
      name.value = "";
    };
    const clear = make("button.link", { type: "button", onclick: () => this.#apply({ limits: {} }) }, "Clear");
    const onclick = () => this.#beginStanding();
    const standing = onStanding && make("button.writes", { type: "button", onclick }, "Make it a standing bid");
    const keeping = make("form.row", { onsubmit }, this.#kept, clear, name, make("button.writes", "Keep"), standing);
    // A phone has no room for them above the first row.
    const open = matchMedia("(min-width: 700px)").matches;
    const content = make("div.stack", this.limits.element, keeping, this.following.element);
    this.element = make("details.search", { open }, this.#summary, content);
    this.element.hidden = Object.keys(program.parameters.properties).length === 0;
    this.#set(recall("search") ?? { limits: {} });
    this.#note();
    this.#drawKept();
  }

  /** @param {{limits: Limits, view?: object}} search */
  #set({ limits, view }) {
    this.limits.value = limits;
    this.#options.listing.view = /** @type {Listing["view"]} */ (view);
  }

  /** @param {{limits: Limits, view?: object}} search */
  #apply(search) {
    this.#set(search);
    this.#change();
  }

  #change() {
    this.#note();
    this.#options.onChange();
  }

  #note() {
    const limits = this.limits.value;
    remember("search", { limits, view: this.#options.listing.view });
    const used = Object.keys(limits).length;
    fill(this.#summary, "Filters and kept searches", used > 0 && make("b", ` (${show(used)} in use)`));
  }

  /** The table also goes by numbers, names and the party's own bids. The agent cannot, so the two are compared. */
  async #beginStanding() {
    const { program, listing, auctions, onStanding } = this.#options;
    if (!onStanding || !this.limits.reportValidity()) return;
    const scope = { limits: this.limits.value, search: listing.view.words.trim() };
    const covered = auctions().filter((it) => covers(program, scope, it.parameters));
    const shown = new Set(listing.found);
    if (listing.view.only || covered.length !== shown.size || !covered.every((it) => shown.has(it))) {
      const paragraphs = [
        make("b", `The table shows ${count(shown.size, "auction")}, and it would cover ${show(covered.length)}.`),
        "It does not go by “Only with my bids”, and its words find no number and no company’s name. " +
          "The filters above the table can say those.",
      ];
      if (!(await ask("A standing bid cannot follow this search", paragraphs, "Go on anyway"))) return;
    }
    onStanding(scope);
  }

  /**
   * @param {string} name
   * @param {KeptSearch[]} searches
   */
  async #replace(name, ...searches) {
    await prefer((kept) => ({
      searches: [...(kept.searches ?? []).filter((it) => it.name !== name), ...searches],
    })).catch((/** @type {Problem} */ { error }) => announce(`Your search “${name}”: ${error}.`));
    this.#drawKept();
  }

  #drawKept() {
    /** @param {KeptSearch} search */
    const chip = (search) => {
      const forget = { type: "button", ariaLabel: `Forget ${search.name}`, onclick: () => this.#replace(search.name) };
      const apply = { type: "button", onclick: () => this.#apply(search) };
      return make("span.chip", make("button.link", apply, search.name), make("button.link.writes", forget, "×"));
    };
    fill(this.#kept, (preferences.searches ?? []).map(chip));
  }
}
