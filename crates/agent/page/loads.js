// The list of a poster's loads, and what has become of each. The agent searches them, so the page holds one page.

/** @import * as api from "./types.js" */

import { call, stringify } from "./api.js";
import { inWords } from "./fields.js";
import { brief, cellsOf, columnsOf, count, fill, make, nameOf, refill, sentence, show, withUnits } from "./parts.js";
import { ask } from "./questions.js";
import { outcomeBox, saveFile, send } from "./sending.js";

const ROWS_IN_A_PAGE = 14;
// One of so many letters stays on one line.
const SHORT_REFERENCE = 12;

const STATES = {
  waiting: ["good", "Saved, and waiting"],
  open: ["good", "Open"],
  awarded: ["good", "Awarded"],
  expired: ["faint", "Expired unsold"],
  cancelled: ["faint", "Cancelled"],
  refused: ["bad", "Refused"],
  ran: ["faint", "It has run"],
  unknown: ["bad", "It may be awarded: look among your awards"],
  draft: ["bad", "A draft, until you resume it"],
};
const WHY_DRAFTS = "A draft is a load that an earlier release left on this device.";

/** @param {api.Load} load */
export const isLive = ({ state }) => state === "waiting" || state === "open";

/** @param {string} reference */
export const pathOfLoad = (reference) => `loads/${encodeURIComponent(reference)}`;

/**
 * Whether a change, which counts from the next round on, would still reach one of its auctions.
 * @param {api.Load} load
 * @param {api.Window | null} window The open one.
 */
export const canChange = (load, window) =>
  isLive(load) && !load.cancel_requested && (load.span.last_round ?? Infinity) > (window?.round ?? Infinity);

/**
 * Whether it has an auction that takes bids now.
 * @param {api.Load} load
 * @param {api.Window | null} window The open one.
 */
export const takesBids = (load, window) => isLive(load) && window?.stage === 0 && load.run?.round === window.round;

/**
 * `terms`, or whatever else the rule has a poster seal with its load.
 * @param {api.Input[]} inputs
 */
export const namesOf = (inputs) => inputs.map((it) => inWords(it.name)).join(" and ");

/**
 * What a row's buttons lead to.
 * @typedef {object} Actions
 * @property {(load: api.Load) => void} change
 * @property {(load: api.Load) => void} amend
 * @property {(load: api.Load) => void} postAgain
 * @property {(load: api.Load) => void} cancelling
 */

export class Loads {
  #program;
  /** Those that are saved with a load. */
  #inputs;
  #actions;
  /** @type {api.Status | undefined} */
  #status;
  #heading = make("h2.grow");
  #drafts = make("p.bad", { hidden: true });
  #doubt = make("p.wait", { hidden: true }, "Not checked with the operators. Another device of yours may have posted.");
  #search = make("input", { type: "search", placeholder: "Search", ariaLabel: "Search loads" });
  #state = make(
    "select",
    { ariaLabel: "State" },
    ["", ...Object.keys(STATES)].map((value) => make("option", { value }, value || "any state")),
  );
  #rows = make("tbody");
  #none = make("p.faint", { role: "status" });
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
   * By round, for the rows that are shown.
   * @type {Map<number, {auctions: api.AuctionResult[]}[]>}
   */
  #results = new Map();

  /**
   * @param {api.Program & {posted_parameters: api.RecordSchema}} program
   * @param {Actions} actions
   */
  constructor(program, actions) {
    this.#program = program;
    this.#inputs = program.inputs.filter((input) => input.with_posting);
    this.#actions = actions;
    this.#search.oninput = this.#state.onchange = () => (this.#pages = []);
    const onclick = () => saveFile(`loads.csv?${this.#query()}`, `loads-${program.party}.csv`);
    const exporting = make("button", { onclick }, "Export loads");
    const tools = make("div.row", this.#heading, make("label", this.#state), this.#search, exporting);
    const terms = this.#inputs.map((input) => inWords(input.name));
    const headings = ["Ref.", ...columnsOf(program.posted_parameters).headings, ...terms, "Status"];
    this.#headings = headings.map((it) => make("th", it));
    const table = make("div.scroll", make("table", make("thead", make("tr", this.#headings)), this.#rows));
    const advice = "The exchange runs a saved load until it is awarded, cancelled or expired. You may go offline.";
    const foot = make("div.row", make("span.faint.advice", advice), this.#previous, this.#next);
    const notes = [this.#doubt, this.#drafts, this.#outcome];
    /** @type {HTMLElement} */
    this.element = make("div.card", make("div.listing", tools, notes, table, this.#none, foot));
  }

  #turn() {
    if (this.#pages.at(-1) !== this.#lastReference) this.#pages.push(this.#lastReference);
  }

  /** @param {Record<string, string | number | undefined>} [more] */
  #query(more) {
    const all = { search: this.#search.value, state: this.#state.value, ...more };
    return new URLSearchParams(Object.entries(all).filter(([, value]) => value));
  }

  /** What the user has asked to see. */
  get wanted() {
    return String(this.#query({ before: this.#pages.at(-1), limit: ROWS_IN_A_PAGE + 1 }));
  }

  /**
   * Shows what the folder has, without waiting for the operators.
   * @param {api.Status} status
   */
  async refresh(status) {
    /** @type {api.LoadList} */
    const { loads: found, counts, resumable } = await call(`loads?${this.wanted}&unchecked=true&inputs=true`);
    const loads = found.slice(0, ROWS_IN_A_PAGE);
    await this.#fetchResults(loads, status.latest_results);
    this.#status = status;
    const total = Object.values(counts).reduce((sum, it) => sum + it, 0);
    fill(this.#heading, count(total, "load"));
    this.#doubt.hidden = status.cluster === "connected";
    const resumeAll = make("button.link.writes", { onclick: () => this.#resumeAll(resumable) }, "Resume all");
    if (resumable) fill(this.#drafts, `${count(resumable, "draft")}. ${WHY_DRAFTS} `, resumeAll);
    this.#drafts.hidden = !resumable;
    this.#lastReference = String(loads.at(-1)?.reference);
    this.#previous.disabled = this.#pages.length === 0;
    this.#next.disabled = found.length === loads.length;
    fill(this.#none, total > 0 ? "No load matches." : "You have posted nothing yet.").hidden = loads.length > 0;
    const rows = loads.map((it) => this.#row(it));
    refill(this.#rows, rows);
  }

  /**
   * @param {api.Load[]} loads
   * @param {api.Window | null} latest The last window that has results.
   */
  async #fetchResults(loads, latest) {
    const rounds = new Set(loads.flatMap(({ run }) => (run && latest && run.round <= latest.round ? [run.round] : [])));
    for (const round of this.#results.keys()) if (!rounds.has(round)) this.#results.delete(round);
    for (const round of rounds) {
      if (this.#results.get(round)?.length === this.#program.stages.length) continue;
      // A row does without results that this folder lacks.
      this.#results.set(round, await call(`rounds/${round}/results`).catch(() => []));
    }
  }

  /** @param {api.Load} load */
  #row(load) {
    const { reference, id, deployment, parameters } = load;
    // An earlier version of the rule may have had other parameters.
    const isCurrent = deployment === this.#program.deployment;
    const name = [
      make(reference.length > SHORT_REFERENCE ? "b.long" : "b.whole", reference),
      id !== null && make("div.faint", { title: "The number by which carriers know it" }, `no.\u00a0${id}`),
      load.network && make("div.faint", `only ${load.network}`),
      !isCurrent && make("div.faint", `${deployment}: ${show(parameters)}`),
    ];
    const details = cellsOf(isCurrent ? parameters : null, this.#program.posted_parameters);
    const terms = this.#inputs.map((input) => isCurrent && termsOf(load, input));
    const cells = [name, ...details, ...terms].map((it) => make("td", it));
    const buttons = make("div.row", this.#buttons(load, isCurrent));
    cells.push(make("td.fate", this.#fate(load), this.#rounds(load), isCurrent && this.#lastRun(load), buttons));
    cells.forEach((cell, column) => (cell.dataset.label = this.#headings[column].textContent));
    return make("tr", cells);
  }

  /** @param {api.Load} load */
  #fate(load) {
    const { state, run, reason, pending, cancel_requested: isCancelled, change_requested: isChanged } = load;
    if (isCancelled && isLive(load)) {
      const when = state === "open" ? ", unless it is awarded first" : " when the next round opens";
      return make("div.wait", `To be cancelled${when}${pending ? ". That is not saved yet" : ""}`);
    }
    if (pending) return make("div.wait", "Not saved yet");
    if (state === "open" && run) {
      const change = isChanged && make("div.wait", "That auction has it as it was. Your change counts from the next round on.");
      if (takesBids(load, this.#window)) return [make("div.good", `Open as auction ${run.auction}`), change];
      return [make("div.wait", "Bidding has closed"), change];
    }
    const [tone, words] = STATES[state];
    return [make(`div.${tone}`, words), reason && make("div.faint", sentence(reason))];
  }

  /**
   * Those that a live load still has before it.
   * @param {api.Load} load
   */
  #rounds(load) {
    const { first_round: first, last_round: last, expires } = load.span;
    if (!canChange(load, this.#window)) return false;
    if (first === last) return make("div.faint", `It runs once, in round ${first}.`);
    const time = expires && new Date(expires).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
    const ends = [time, last !== null && `round\u00a0${last}`].filter(Boolean).join(" or ");
    const start = load.run === null ? `from round\u00a0${first} ` : "";
    return make("div.faint", `It runs ${start}until ${ends || "it is awarded"}.`);
  }

  get #window() {
    return this.#status?.window ?? null;
  }

  /** @param {api.Load} load */
  #lastRun({ run }) {
    const stages = run && this.#results.get(run.round);
    if (!stages?.length) return false;
    const own = stages.flatMap((stage) => stage.auctions.filter((it) => it.auction === run?.auction));
    const guilty = own.find((it) => it.guilty)?.guilty;
    if (guilty) return make("div.bad", `Aborted: ${guilty} is to blame.`);
    const outputs = Object.assign({}, ...own.flatMap((result) => [result.public, result.private]));
    const awaitsAnswer = this.#program.confirming_stage !== null && stages.length < this.#program.stages.length;
    if (awaitsAnswer && "offered" in outputs)
      return make("div.wait", outputs.offered ? `Offered to ${nameOf(outputs.offered)}, to confirm` : "Offered to nobody");
    const given = this.#program.outputs.filter(({ name }) => name in outputs);
    const lines = given.map(({ name, schema }) =>
      make("div", make("span.faint", `${inWords(name)} `), show(withUnits(outputs[name], schema))),
    );
    return [make("div.faint", `In round ${run?.round}:`), lines];
  }

  /**
   * @param {api.Load} load
   * @param {boolean} isCurrent Whether it is of the version of the rule that the page shows.
   */
  #buttons(load, isCurrent) {
    /** @type {(words: string, onclick: () => void) => HTMLElement} */
    const button = (words, onclick) =>
      make("button.link.writes", { ariaLabel: `${words} ${load.reference}`, onclick }, words);
    const cancel = button("Cancel", () => this.#cancel(load));
    if (load.state === "draft") return [button("Resume", () => this.#resume([load])), cancel];
    const mayPost = isCurrent && load.parameters !== null && this.#status?.posting_round != null;
    const mayAmend = takesBids(load, this.#window) && this.#inputs.length > 0;
    // The open auction has the terms from before a change.
    const sealed = this.#inputs.filter(({ name }) => name in load.inputs || load.change_requested);
    const withdraw = mayAmend && sealed.length > 0 && button(`Withdraw ${namesOf(sealed)}`, () => this.#withdraw(load, sealed));
    if (!isLive(load) || load.cancel_requested) return [withdraw, mayPost && button("Post again", () => this.#actions.postAgain(load))];
    return [
      mayAmend && button(`Amend ${namesOf(this.#inputs)}`, () => this.#actions.amend(load)),
      withdraw,
      mayPost && canChange(load, this.#window) && button("Change", () => this.#actions.change(load)),
      cancel,
    ];
  }

  /** @param {api.Load} load */
  async #cancel(load) {
    const { reference, parameters, state } = load;
    const risk = state === "open" ? "Its open auction may still award it. " : "";
    const advice = `${risk}It is free once it shows as cancelled, which is when the next round opens.`;
    const paragraphs = [brief(parameters, this.#program.posted_parameters), advice];
    if (!(await ask(`Cancel load ${reference}?`, paragraphs, "Cancel the load"))) return;
    this.#actions.cancelling(load);
    const what = `The cancellation of your load ${reference}`;
    await send({ what, outcome: this.#outcome, method: "DELETE", path: pathOfLoad(reference) });
  }

  /**
   * Unlike a cancellation, this counts in the open auction.
   * @param {api.Load} load
   * @param {api.Input[]} inputs
   */
  async #withdraw({ reference, run }, inputs) {
    const which = `the ${namesOf(inputs)} of load ${reference}`;
    const paragraphs = [...inputs.map((it) => it.description), "That counts at once, and in its later auctions too."];
    if (!run || !(await ask(`Withdraw ${which}?`, paragraphs, "Withdraw"))) return;
    for (const { name } of inputs) {
      const path = `rounds/${run.round}/bids/${name}/${run.auction}/0`;
      send({ what: `The withdrawal of ${which}`, outcome: this.#outcome, method: "DELETE", path });
    }
  }

  /** @param {number} limit */
  async #resumeAll(limit) {
    const query = { state: "draft", limit };
    const drafts = await send({ what: "Your drafts", outcome: this.#outcome, method: "GET", path: "loads", query });
    if (drafts) await this.#resume(drafts.loads);
  }

  /** @param {api.Load[]} loads */
  async #resume(loads) {
    const which = loads.length === 1 ? `load ${loads[0].reference}` : count(loads.length, "load");
    const advice = "If you have restored a backup, or use another device, resume only what still needs a truck.";
    if (!(await ask(`Resume ${which}?`, [WHY_DRAFTS, advice], "Resume"))) return;
    const body = stringify(loads.map((it) => it.reference));
    await send({ what: `Resuming ${which}`, outcome: this.#outcome, method: "POST", path: "loads/resume", body });
  }
}

/**
 * @param {api.Load} load
 * @param {api.Input} input
 */
function termsOf(load, { name, schema }) {
  if (!(name in load.inputs)) return isLive(load) && make("span.wait", "none");
  if (load.inputs[name] === null) return make("span.faint", "not known on this device");
  const value = withUnits(load.inputs[name], schema);
  return Object.values(typeof value === "object" ? value : [value]).map((it) => make("div", show(it)));
}
