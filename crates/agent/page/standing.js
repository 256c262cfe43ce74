// Standing bids: those that the agent holds, beside the form for another.

/** @import { Board, Program, Scope, StandingBid } from "./types.js" */

import { call } from "./api.js";
import { covers, describeScope } from "./limits.js";
import { count, fill, make, refill, sentence } from "./parts.js";
import { ask } from "./questions.js";
import { outcomeBox, send } from "./sending.js";
import { StandingForm, describeValue, pathOf } from "./standing-form.js";

const LOOK_MS = 1_000;
const STATES = {
  bidding: ["good", "Bidding"],
  hindered: ["bad", "Held back"],
  awaiting_results: ["wait", "Waiting for the last round's results"],
  full: ["faint", "Cap reached"],
  expired: ["faint", "Expired"],
};

export class Standing {
  #program;
  #board;
  #form;
  #lookAt = 0;
  #list = make("div.stack");
  #outcome = outcomeBox();

  /**
   * @param {HTMLElement} element
   * @param {Program} program
   * @param {Board} board The view of the open auctions.
   */
  constructor(element, program, board) {
    this.#program = program;
    this.#board = board;
    this.#form = new StandingForm(program, board, () => (this.#lookAt = 0));
    const rules =
      "Your agent places these in every round, as long as it runs. It holds no more bids than you may still win, " +
      "and leaves alone any auction in which you have bid by hand. A new device of your account gets them back.";
    const heading = make("div", make("h2", "Your standing bids"), make("p.faint", rules));
    fill(element, this.#form.element, make("div.card.stack.first", heading, this.#list, this.#outcome));
  }

  /** @param {Scope} scope */
  begin(scope) {
    this.#form.begin(scope);
  }

  async follow() {
    if (performance.now() < this.#lookAt) return;
    this.#lookAt = performance.now() + LOOK_MS;
    /** @type {StandingBid[]} */
    const all = await call("standing-bids");
    this.#form.keepTo(all);
    this.#form.follow();
    refill(this.#list, all.length > 0 ? all.map((it) => this.#card(it)) : [make("p.faint", "You have none.")]);
  }

  /** @param {StandingBid} standing */
  #card(standing) {
    const { name, terms, won, state, hindrance, backup_refusal: refusal } = standing;
    const [tone, words] = STATES[state];
    const covered = this.#board.auctions.filter((it) => covers(this.#program, terms, it.parameters));
    const open = covered.filter((it) => this.#board.hasBidIn(it)).length;
    const expiry = new Date(terms.expires).toLocaleString("en", { dateStyle: "medium", timeStyle: "short" });
    return make(
      "div.held",
      make("div.row", make("h3.grow.verbatim", name), make(`span.status.${tone}`, words)),
      hindrance && make("p.bad", sentence(hindrance)),
      refusal && make("p.wait", sentence(`a new device would not get it back yet: ${refusal}`)),
      make("p", describeScope(this.#program, terms) || "Every auction"),
      make("p.faint", describeValue(this.#program, terms)),
      make("p", `Won ${won} of ${terms.wins_max} · ${count(open, "open bid")} · until ${expiry}`),
      make(
        "div.row.writes",
        make("button.link", { ariaLabel: `Change ${name}`, onclick: () => this.#form.change(standing) }, "Change"),
        make("button.link", { ariaLabel: `Remove ${name}`, onclick: () => this.#remove(name) }, "Remove"),
      ),
    );
  }

  /** @param {string} name */
  async #remove(name) {
    const rest = "The bids that it has placed stay, unless you withdraw them.";
    if (!(await ask(`Remove “${name}”?`, [rest], "Remove it"))) return;
    const what = `The removal of your standing bid “${name}”`;
    if (!(await send({ what, outcome: this.#outcome, method: "DELETE", path: pathOf(name) }))) return;
    fill(this.#outcome, `“${name}” is removed. ${rest}`);
    this.#lookAt = 0;
  }
}
