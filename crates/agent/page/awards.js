// The dated list of all this party's awards. The agent searches it, so the page holds one page of it.

/** @import { Award, Child, Program, Schema, Status, Value } from "./types.js" */

import { call } from "./api.js";
import { inWords } from "./fields.js";
import { fill, make, names, refill, show, withUnits } from "./parts.js";
import { learnNames, showProfile } from "./profiles.js";
import { saveFile } from "./sending.js";

const ROWS_IN_A_PAGE = 14;
const PROOF = "Proof";

/**
 * As `withUnits`, for a value of an earlier version of the rule, whose schemas the page lacks.
 * @param {Value} value
 * @param {string} path
 * @param {Award["units"]} units
 * @returns {Value}
 */
function withKeptUnits(value, path, units) {
  if (value == null) return value;
  if (path in units) return withUnits(value, { "x-unit": units[path] });
  if (typeof value !== "object" || Array.isArray(value)) return names.get(value) ?? value;
  const fields = Object.entries(value).map(([name, part]) => [name, withKeptUnits(part, `${path}.${name}`, units)]);
  return Object.fromEntries(fields);
}

export class Awards {
  #element;
  #program;
  #title = make("h2.grow", "Your awards");
  #search = make("input", { type: "search", placeholder: "Search", ariaLabel: "Search awards" });
  #from = make("input", { type: "date" });
  #to = make("input", { type: "date" });
  #headings = make("tr");
  #rows = make("tbody");
  #note = make("p.faint", { role: "status" });
  #newer = make("button", { onclick: () => this.#pages.pop() }, "Newer");
  #older = make("button", { onclick: () => this.#turn() }, "Older");
  /**
   * For each page that the user has left behind, its last id.
   * @type {number[]}
   */
  #pages = [];
  #lastId = 0;
  #shown = "";

  /**
   * @param {HTMLElement} element
   * @param {Program} program
   */
  constructor(element, program) {
    this.#element = element;
    this.#program = program;
    this.#search.oninput = this.#from.oninput = this.#to.oninput = () => (this.#pages = []);
    const onclick = () => saveFile(`awards.csv?${this.#query()}`, `awards-${program.party}.csv`);
    const tools = make(
      "div.row",
      this.#title,
      make("label.row", "From", this.#from),
      make("label.row", "To", this.#to),
      this.#search,
      make("button", { onclick }, "Export to CSV"),
    );
    const table = make("div.scroll", make("table", make("thead", this.#headings), this.#rows));
    const foot = make("div.row", make("span.faint.grow", "Times are in UTC."), this.#newer, this.#older);
    fill(element, make("div.card", make("div.listing", tools, table, this.#note, foot)));
  }

  #turn() {
    if (this.#pages.at(-1) !== this.#lastId) this.#pages.push(this.#lastId);
  }

  /** @param {Record<string, number | undefined>} [more] */
  #query(more) {
    const all = { search: this.#search.value, from: this.#from.value, to: this.#to.value, ...more };
    return new URLSearchParams(Object.entries(all).filter(([, value]) => value));
  }

  /** @param {Status} status */
  async follow({ latest_award: latest, latest_event: latestEvent, has_all_awards: hasAll, lost_rounds: lost }) {
    const query = this.#query({ before: this.#pages.at(-1), limit: ROWS_IN_A_PAGE + 1 });
    // An award that is voided leaves the list, and only an event shows that.
    const wanted = `${latest} ${latestEvent} ${hasAll} ${lost.length} ${query}`;
    if (this.#element.hidden || this.#shown === wanted) return;
    /** @type {Award[]} */
    const found = await call(`awards?${query}&unchecked=true`);
    this.#shown = wanted;
    const rounds = [...new Set(lost.map((it) => it.round))].join(", ");
    const all = rounds ? `Your awards, but for any in rounds that the exchange has lost: ${rounds}` : "All your awards";
    fill(this.#title, hasAll ? all : "Your awards so far: still checking for more");
    const awards = found.slice(0, ROWS_IN_A_PAGE);
    this.#lastId = awards.at(-1)?.id ?? 0;
    this.#newer.disabled = this.#pages.length === 0;
    this.#older.disabled = found.length === awards.length;
    fill(this.#note, latest ? "No award matches." : "No awards yet.").hidden = awards.length > 0 || !hasAll;

    awards.toReversed().forEach((award) => learnNames(award.profiles));
    const rows = awards.map((award) => this.#cells(award));
    const headings = [...new Set(rows.flatMap((row) => [...row.keys()]))];
    headings.sort((one, other) => Number(one === PROOF) - Number(other === PROOF));
    /** @param {Map<string, Child>} row */
    const draw = (row) => {
      const cells = headings.map((heading) => make("td", row.get(heading)));
      cells.forEach((cell, column) => (cell.dataset.label = inWords(headings[column])));
      return make("tr", cells);
    };
    const titles = headings.map((heading) => make("th", inWords(heading)));
    fill(this.#headings, titles);
    refill(this.#rows, rows.map(draw));
  }

  /**
   * By heading.
   * @param {Award} award
   */
  #cells({ id, time, deployment, round, auction, reference, parameters, outputs, units, profiles = {} }) {
    const program = deployment === this.#program.deployment ? this.#program : null;
    /** @type {Map<string, Child>} */
    const cells = new Map();
    cells.set("Time", [make("time", time.slice(0, 10)), " ", time.slice(11, 16)]);
    if (reference != null) cells.set("Ref.", make("b", String(reference)));
    cells.set("Auction", `${program ? "" : `${deployment}, `}round ${round}, no.\u00a0${auction}`);
    /** @type {(value: Value, path: string, schema?: Schema) => Value} */
    const written = (value, path, schema) => (program ? withUnits(value, schema) : withKeptUnits(value, path, units));
    for (const [name, value] of Object.entries(written(parameters, "parameters", program?.parameters)))
      cells.set(name, program?.parameters.properties[name].format === "date" ? make("time", value) : show(value));
    for (const [name, value] of Object.entries(outputs)) {
      const text = show(written(value, `outputs.${name}`, program?.outputs.find((it) => it.name === name)?.schema));
      cells.set(name in parameters ? `${name} (output)` : name, text);
    }
    const others = Object.entries(profiles).filter(([party]) => party !== this.#program.party);
    if (others.length > 0) cells.set("With", others.map(showProfile));
    const onclick = () => saveFile(`awards/${id}/proof`, `award-${id}.json`);
    return cells.set(PROOF, make("button.link", { onclick, ariaLabel: `Save the proof of award ${id}` }, "Save"));
  }
}
