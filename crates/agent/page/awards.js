// The dated list of all this party's awards. The agent searches it, so the page holds one page of it.

import { call, download } from "./api.js";
import { fill, make, names, refill, show, withUnits } from "./parts.js";

const ROWS_IN_A_PAGE = 14;
const PROOF = "Proof";

// As `withUnits`, for a value of an earlier version of the rule, whose schemas the page lacks.
function withKeptUnits(value, path, units) {
  if (value == null) return value;
  if (path in units) return withUnits(value, { "x-unit": units[path] });
  if (typeof value !== "object" || Array.isArray(value)) return names.get(value) ?? value;
  const field = ([name, part]) => [name, withKeptUnits(part, `${path}.${name}`, units)];
  return Object.fromEntries(Object.entries(value).map(field));
}

export class Awards {
  #element;
  #program;
  #search = make("input", { type: "search", placeholder: "Search", ariaLabel: "Search awards" });
  #from = make("input", { type: "date" });
  #to = make("input", { type: "date" });
  #headings = make("tr");
  #rows = make("tbody");
  #note = make("p.faint", { role: "status" });
  #failure = make("p.bad", { role: "alert", hidden: true });
  #newer = make("button", { onclick: () => this.#pages.pop() }, "Newer");
  #older = make("button", { onclick: () => this.#turn() }, "Older");
  // For each page that the user has left behind, its last id.
  #pages = [];
  #lastId;
  #shown;

  constructor(element, program) {
    this.#element = element;
    this.#program = program;
    this.#search.oninput = this.#from.oninput = this.#to.oninput = () => (this.#pages = []);
    const tools = make(
      "div.row",
      make("h2.grow", "All your awards"),
      make("label.row", "From", this.#from),
      make("label.row", "To", this.#to),
      this.#search,
      make("button", { onclick: () => this.#save(`awards.csv?${this.#query()}`, `awards-${program.party}.csv`) }, "Export to CSV"),
    );
    const table = make("div.scroll", make("table", make("thead", this.#headings), this.#rows));
    const foot = make("div.row", make("span.faint.grow", "Times are in UTC."), this.#newer, this.#older);
    fill(element, make("div.card", make("div.listing", tools, this.#failure, table, this.#note, foot)));
  }

  #turn() {
    if (this.#pages.at(-1) !== this.#lastId) this.#pages.push(this.#lastId);
  }

  #query(more) {
    const all = { search: this.#search.value, from: this.#from.value, to: this.#to.value, ...more };
    return new URLSearchParams(Object.entries(all).filter(([, value]) => value));
  }

  async follow({ latest_award: latest }) {
    const query = this.#query({ before: this.#pages.at(-1), limit: ROWS_IN_A_PAGE + 1 });
    if (this.#element.hidden || this.#shown === `${latest} ${query}`) return;
    const found = await call(`awards?${query}`);
    this.#shown = `${latest} ${query}`;
    const awards = found.slice(0, ROWS_IN_A_PAGE);
    this.#lastId = awards.at(-1)?.id;
    this.#newer.disabled = this.#pages.length === 0;
    this.#older.disabled = found.length === awards.length;
    fill(this.#note, latest ? "No award matches." : "No awards yet.").hidden = awards.length > 0;

    const rows = awards.map((award) => this.#cells(award));
    const headings = [...new Set(rows.flatMap((row) => [...row.keys()]))];
    headings.sort((one, other) => (one === PROOF) - (other === PROOF));
    const cell = (row, heading) => {
      const element = make("td", row.get(heading));
      element.dataset.label = heading;
      return element;
    };
    fill(this.#headings, headings.map((heading) => make("th", heading)));
    refill(this.#rows, rows.map((row) => make("tr", headings.map((heading) => cell(row, heading)))));
  }

  // By heading.
  #cells({ id, time, deployment, round, auction, parameters, outputs, units, error }) {
    const program = deployment === this.#program.deployment ? this.#program : null;
    const cells = new Map([
      ["Time", [make("time", time.slice(0, 10)), " ", time.slice(11, 16)]],
      ["Auction", `${program ? "" : `${deployment}, `}round ${round}, no.\u00a0${auction}`],
    ]);
    const written = (value, path, schema) => (program ? withUnits(value, schema) : withKeptUnits(value, path, units));
    for (const [name, value] of Object.entries(written(parameters, "parameters", program?.parameters)))
      cells.set(name, program?.parameters.properties[name].format === "date" ? make("time", value) : show(value));
    for (const [name, value] of Object.entries(outputs)) {
      const text = show(written(value, `outputs.${name}`, program?.outputs.find((it) => it.name === name).schema));
      cells.set(name in parameters ? `${name} (output)` : name, text);
    }
    if (error) cells.set("Problem", make("span.bad", error));
    const onclick = () => this.#save(`awards/${id}/proof`, `award-${id}.json`);
    return cells.set(PROOF, make("button.link", { onclick, ariaLabel: `Save the proof of award ${id}` }, "Save"));
  }

  async #save(path, name) {
    try {
      await download(path, name);
      this.#failure.hidden = true;
    } catch ({ status, error }) {
      fill(this.#failure, `Nothing was saved: ${status ? error : "the agent did not answer"}.`).hidden = false;
    }
  }
}
