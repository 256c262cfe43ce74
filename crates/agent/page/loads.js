// Loads: postings that the agent repeats until they are awarded, expire or are cancelled.

/** @import { Load, Program, RecordSchema, Status } from "./types.js" */

import { call } from "./api.js";
import { Listing, brief, cellsOf, columnsOf, count, fill, make } from "./parts.js";
import { ask } from "./questions.js";
import { outcomeBox, send } from "./sending.js";

// No event tells of a colleague's request to cancel, or of a hindrance.
const RECHECK_MS = 15_000;

const STATES = {
  waiting: ["wait", "Waiting for its next round"],
  open: ["good", "Open"],
  awarded: ["good", "Awarded"],
  expired: ["faint", "Expired"],
  cancelled: ["faint", "Cancelled"],
  unknown: ["bad", "It may be awarded: look among your awards"],
};

/** @param {Load} load */
const isLive = ({ state }) => state === "waiting" || state === "open";

// The part of a form that makes its postings loads.
export class SpanFields {
  /** @type {HTMLInputElement} */
  #expires = make("input", { type: "datetime-local", max: "9999-01-01T00:00" });
  /** @type {HTMLInputElement} */
  #firstRound = make("input", { pattern: "[0-9]+", inputMode: "numeric" });

  /** @param {() => void} [onChange] */
  constructor(onChange) {
    const oninput = () => {
      this.#expires.required = this.#firstRound.value !== "";
      onChange?.();
    };
    /** @type {HTMLElement} */
    this.element = make(
      "div.fields",
      { oninput },
      make("label", "repeat until", this.#expires, make("small", "Leave it empty for one round.")),
      make("label", "from round", this.#firstRound, make("small", "Leave it empty for the next.")),
    );
  }

  /** @returns {Record<string, string> | null} */
  get query() {
    if (this.#expires.value === "") return null;
    const expires = new Date(this.#expires.value).toISOString();
    return this.#firstRound.value === "" ? { expires } : { expires, first_round: this.#firstRound.value };
  }
}

export class Loads {
  #element;
  #tab;
  #schema;
  #revision = "";
  #heading = make("div.grow");
  #listing = new Listing(this.#heading, "Only those that still run");
  #card = make("div.card", this.#listing.element);
  #outcome = outcomeBox();

  /**
   * @param {HTMLElement} element
   * @param {HTMLElement} tab It is shown once there is a load.
   * @param {Program & {posted_parameters: RecordSchema}} program
   */
  constructor(element, tab, program) {
    this.#element = element;
    this.#tab = tab;
    this.#schema = program.posted_parameters;
    fill(this.#listing.tools, this.#outcome);
  }

  /** @param {Status} status */
  async follow({ latest_event: latest }) {
    // The list may be long, so it is not kept fresh for nobody.
    if (this.#element.hidden && !this.#tab.hidden) return;
    const revision = `${latest} ${Math.floor(performance.now() / RECHECK_MS)}`;
    if (revision === this.#revision) return;
    /** @type {{loads: Load[], hindrance: string | null}} */
    const { loads, hindrance } = await call("loads");
    this.#revision = revision;
    if (loads.length === 0) return;
    this.#tab.hidden = false;
    if (!this.#card.isConnected) fill(this.#element, this.#card);
    fill(
      this.#heading,
      make("h2", count(loads.length, "load")),
      make("p.faint", "Your agent posts each in every second round until it is awarded, as long as the agent runs."),
      hindrance && make("p.bad", `Some could not be posted or withdrawn: ${hindrance}`),
    );
    const { headings, keys } = columnsOf(this.#schema);
    this.#listing.show({
      headings: ["Ref.", ...headings, "Until", "Status"],
      keys: [(/** @type {Load} */ it) => BigInt(it.reference), ...keys],
      items: loads.toReversed(),
      row: (/** @type {Load} */ it) => this.#row(it),
      words: (/** @type {Load} */ it) => [it.reference, it.state, ...Object.values(it.parameters)],
      isChosen: isLive,
    });
  }

  /** @param {Load} load */
  #row(load) {
    const { reference, parameters, span, state, run } = load;
    const until = span.expires ? new Date(span.expires).toLocaleString() : `round ${span.last_round}`;
    const cells = [make("b", String(reference)), ...cellsOf(parameters, this.#schema), until];
    const [tone, words] = STATES[state];
    const onclick = () => this.#cancel(load);
    const cancel = load.cancel_requested
      ? make("div.wait", "To be cancelled, unless it is awarded first")
      : make("button.link.writes", { ariaLabel: `Cancel load ${reference}`, onclick }, "Cancel");
    const latest = run && make("div.faint", `Last listed in round ${run.round}, as auction ${run.auction}`);
    return make(
      "tr",
      cells.map((cell) => make("td", cell)),
      make("td.fate", make(`div.${tone}`, words), latest, isLive(load) && cancel),
    );
  }

  /** @param {Load} load */
  async #cancel({ reference, parameters }) {
    const advice = "If its auction is open already, that may still award it.";
    if (!(await ask(`Cancel load ${reference}?`, [brief(parameters, this.#schema), advice], "Cancel the load"))) return;
    const what = `The cancellation of your load ${reference}`;
    await send({ what, outcome: this.#outcome, method: "DELETE", path: `loads/${reference}` });
    this.#revision = "";
  }
}
