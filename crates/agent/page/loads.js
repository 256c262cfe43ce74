// Loads: postings that the agent repeats until they are awarded, expire or are cancelled.

/** @import { Load, LoadList, Program, RecordSchema, Status } from "./types.js" */

import { call, stringify } from "./api.js";
import { brief, cellsOf, columnsOf, count, fill, make, refill, show } from "./parts.js";
import { ask } from "./questions.js";
import { outcomeBox, saveFile, send } from "./sending.js";

// The status does not tell of a hindrance.
const RECHECK_MS = 15_000;
const ROWS_IN_A_PAGE = 14;

const STATES = {
  waiting: ["wait", "Waiting for its next round"],
  open: ["good", "Open"],
  held: ["bad", "Held until you resume it"],
  awarded: ["good", "Awarded"],
  expired: ["faint", "Expired"],
  cancelled: ["faint", "Cancelled"],
  unknown: ["bad", "It may be awarded: look among your awards"],
};
const WHY_HELD = "Their terms were changed by hand, or the exchange has lost a round in which they may have been cancelled.";
export const TO_BE_CANCELLED = "To be cancelled, unless it is awarded first";

/** @param {Load["state"]} state */
export const isLive = (state) => ["waiting", "open", "held"].includes(state);

/**
 * Asks first.
 * @param {{reference: Load["reference"], parameters: Load["parameters"] | null}} load
 * @param {RecordSchema} schema
 * @param {HTMLElement} outcome
 */
export async function cancelLoad({ reference, parameters }, schema, outcome) {
  const advice = "It may still be awarded until it shows as cancelled, which takes until the next close.";
  if (!(await ask(`Cancel load ${reference}?`, [brief(parameters, schema), advice], "Cancel the load"))) return;
  const what = `The cancellation of your load ${reference}`;
  await send({ what, outcome, method: "DELETE", path: `loads/${reference}` });
}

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

  clear() {
    this.#expires.value = this.#firstRound.value = "";
    this.element.dispatchEvent(new Event("input"));
  }

  /** @returns {Record<string, string> | null} */
  get query() {
    if (this.#expires.value === "") return null;
    const expires = new Date(this.#expires.value).toISOString();
    return this.#firstRound.value === "" ? { expires } : { expires, first_round: this.#firstRound.value };
  }
}

// The agent searches the loads, so the page holds one page of them.
export class Loads {
  #element;
  #tab;
  #program;
  #shown = "";
  #heading = make("h2.grow");
  #notes = make("div.row");
  #search = make("input", { type: "search", placeholder: "Search", ariaLabel: "Search loads" });
  #state = make(
    "select",
    { ariaLabel: "State" },
    ["", ...Object.keys(STATES)].map((value) => make("option", { value }, value || "any state")),
  );
  #rows = make("tbody");
  #none = make("p.faint", { role: "status" }, "No load matches.");
  #previous = make("button", { onclick: () => this.#pages.pop() }, "Previous");
  #next = make("button", { onclick: () => this.#turn() }, "Next");
  #outcome = outcomeBox();
  #headings;
  /**
   * For each page that the user has left behind, its last reference.
   * @type {string[]}
   */
  #pages = [];
  #lastReference = "";

  /**
   * @param {HTMLElement} element
   * @param {HTMLElement} tab It is shown once there is a load.
   * @param {Program & {posted_parameters: RecordSchema}} program
   */
  constructor(element, tab, program) {
    this.#element = element;
    this.#tab = tab;
    this.#program = program;
    this.#search.oninput = this.#state.onchange = () => (this.#pages = []);
    const onclick = () => saveFile(`loads.csv?${this.#query()}`, `loads-${program.party}.csv`);
    const exporting = make("button", { onclick }, "Export to CSV");
    const tools = make("div.row", this.#heading, make("label", this.#state), this.#search, exporting);
    const headings = ["Ref.", ...columnsOf(program.posted_parameters).headings, "Until", "Status"];
    this.#headings = headings.map((it) => make("th", it));
    const table = make("div.scroll", make("table", make("thead", make("tr", this.#headings)), this.#rows));
    const advice = "Your agent posts each in every second round until it is awarded, as long as the agent runs.";
    const foot = make("div.row", make("span.faint.grow", advice), this.#previous, this.#next);
    fill(element, make("div.card", make("div.listing", tools, this.#notes, this.#outcome, table, this.#none, foot)));
  }

  #turn() {
    if (this.#pages.at(-1) !== this.#lastReference) this.#pages.push(this.#lastReference);
  }

  /** @param {Record<string, string | number | undefined>} [more] */
  #query(more) {
    const all = { search: this.#search.value, state: this.#state.value, ...more };
    return new URLSearchParams(Object.entries(all).filter(([, value]) => value));
  }

  /** @param {Status} status */
  async follow({ loads_revision: latest }) {
    const query = this.#query({ before: this.#pages.at(-1), limit: ROWS_IN_A_PAGE + 1 });
    const revision = `${latest} ${query} ${Math.floor(performance.now() / RECHECK_MS)}`;
    if (revision === this.#shown) return;
    /** @type {LoadList} */
    const { loads: found, counts, hindrance } = await call(`loads?${query}`);
    this.#shown = revision;
    const total = Object.values(counts).reduce((sum, it) => sum + it, 0);
    this.#tab.hidden = total === 0 && this.#element.hidden;
    fill(this.#tab, "My loads", counts.held > 0 && [" ", make("span.badge", `${show(counts.held)} held`)]);
    fill(this.#heading, count(total, "load"));
    const resumeAll = make("button.link.writes", { onclick: () => this.#resumeAll(counts.held) }, "Resume all");
    fill(
      this.#notes,
      hindrance && make("p.bad", `Some could not be posted or withdrawn: ${hindrance}`),
      counts.held > 0 && make("p.bad", `${count(counts.held, "load")} held. ${WHY_HELD} `, resumeAll),
    );
    this.#notes.hidden = !hindrance && !counts.held;
    const loads = found.slice(0, ROWS_IN_A_PAGE);
    this.#lastReference = String(loads.at(-1)?.reference);
    this.#previous.disabled = this.#pages.length === 0;
    this.#next.disabled = found.length === loads.length;
    this.#none.hidden = loads.length > 0;
    const rows = loads.map((it) => this.#row(it));
    refill(this.#rows, rows);
  }

  /** @param {Load} load */
  #row(load) {
    const { reference, deployment, parameters, span, state, run } = load;
    const until = span.expires ? new Date(span.expires).toLocaleString() : `round ${span.last_round}`;
    // An earlier version of the rule may have had other parameters.
    const isCurrent = deployment === this.#program.deployment;
    const name = [make("b", String(reference)), !isCurrent && make("div.faint", `${deployment}: ${show(parameters)}`)];
    const contents = [name, ...cellsOf(isCurrent ? parameters : null, this.#program.posted_parameters), until];
    /** @type {(words: string, onclick: () => void) => HTMLElement} */
    const action = (words, onclick) =>
      make("button.link.writes", { ariaLabel: `${words} load ${reference}`, onclick }, words);
    const resume = state === "held" && action("Resume", () => this.#resume([load]));
    const cancel = action("Cancel", () => this.#cancel(load));
    const actions = load.cancel_requested
      ? make("div.wait", TO_BE_CANCELLED)
      : make("div.row", resume, cancel);
    const [tone, words] = STATES[state];
    const latest = run && make("div.faint", `Last listed in round ${run.round}, as auction ${run.auction}`);
    const cells = contents.map((it) => make("td", it));
    cells.push(make("td.fate", make(`div.${tone}`, words), latest, isLive(state) && actions));
    cells.forEach((cell, column) => (cell.dataset.label = this.#headings[column].textContent));
    return make("tr", cells);
  }

  /** @param {Load} load */
  async #cancel(load) {
    await cancelLoad(load, this.#program.posted_parameters, this.#outcome);
    this.#shown = "";
  }

  /** @param {number} limit */
  async #resumeAll(limit) {
    const query = { state: "held", limit };
    const held = await send({ what: "Your held loads", outcome: this.#outcome, method: "GET", path: "loads", query });
    if (held) await this.#resume(held.loads);
  }

  /** @param {Load[]} loads */
  async #resume(loads) {
    const which = loads.length === 1 ? `load ${loads[0].reference}` : count(loads.length, "load");
    const advice = "If you have restored this folder, or use another device, resume only what still needs a truck.";
    if (!(await ask(`Resume ${which}?`, [WHY_HELD, advice], "Resume"))) return;
    const body = stringify(loads.map((it) => it.reference));
    await send({ what: `Resuming ${which}`, outcome: this.#outcome, method: "POST", path: "loads/resume", body });
    this.#shown = "";
  }
}
