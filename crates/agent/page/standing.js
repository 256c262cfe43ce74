// Standing bids: those that the agent holds, and a form for another.

import { call, stringify } from "./api.js";
import { Fields, inWords, isNumber, isPrice, roughly } from "./fields.js";
import { doubts } from "./outliers.js";
import { count, fill, make, refill, required, show, withUnits } from "./parts.js";
import { Limits, describeLimits, meets } from "./search.js";
import { SHAM_POSTINGS, ask, giveNotice, outcomeBox, send } from "./sending.js";

const LOOK_MS = 1_000;
const USUAL_TERM_MS = 7 * 24 * 3_600_000;
const STATES = {
  bidding: ["good", "Bidding"],
  awaiting_results: ["wait", "Waiting for the last round's results"],
  full: ["faint", "Cap reached"],
  expired: ["faint", "Expired"],
};

// A group's input is for no one auction, so limits and wins mean nothing to it.
export const standingInputs = (program) => program.inputs.filter((it) => it.mine && !it.of_group && !it.with_posting);

// As a `datetime-local` box holds it.
const localTime = (date) => new Date(date - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
const pathOf = (name) => `standing-bids/${encodeURIComponent(name)}`;

export class Standing {
  #program;
  #board;
  #all = [];
  #lookAt = 0;
  #list = make("div.stack");
  #outcome = outcomeBox();
  #limits;
  #matches = make("p.faint", { role: "status" });
  #name = make("input", { name: "title", required: true, autocomplete: "off" });
  #cap = make("input", { name: "cap", type: "number", min: 1, value: 1, required: true });
  #expiry = make("input", { name: "expiry", type: "datetime-local", required: true });
  #input;
  #fields;
  // By field: the parameter that it is multiplied by.
  #factors;
  #value = make("div.fields");
  #wonBy;

  // `board` is the view of the open auctions.
  constructor(element, program, board) {
    this.#program = program;
    this.#board = board;
    this.#limits = new Limits(program, () => this.#countMatches());
    this.#expiry.value = localTime(new Date(Date.now() + USUAL_TERM_MS));
    const rules =
      "Your agent places these in every round, as long as it runs. It holds no more bids than you may still win, " +
      "and leaves alone any auction in which you have bid by hand.";
    const held = make(
      "div.card.stack",
      make("div", make("h2", "Your standing bids"), make("p.faint", rules)),
      this.#list,
      this.#outcome,
    );
    fill(element, this.#form(), held);
  }

  // Begins one for the auctions of a search.
  begin(limits) {
    this.#limits.value = limits;
    this.#countMatches();
    this.#name.focus();
  }

  async follow() {
    if (performance.now() < this.#lookAt) return;
    this.#lookAt = performance.now() + LOOK_MS;
    this.#all = await call("standing-bids");
    this.#limits.offer(this.#board.auctions);
    this.#countMatches();
    const none = make("p.faint", "You have none.");
    refill(this.#list, this.#all.length > 0 ? this.#all.map((it) => this.#card(it)) : [none]);
  }

  #within(limits) {
    return this.#board.auctions.filter((it) => meets(it.parameters, limits, this.#program.parameters.properties));
  }

  #countMatches() {
    const words = `${count(this.#within(this.#limits.value).length, "open auction")} within these limits.`;
    if (this.#matches.textContent !== words) fill(this.#matches, words);
  }

  #form() {
    const inputs = standingInputs(this.#program);
    const select = (name, options) =>
      make(
        "select",
        { name },
        options.map((it) => make("option", it.name)),
      );
    const kind = select("input", inputs);
    kind.onchange = () => this.#chooseInput(inputs[kind.selectedIndex]);
    this.#chooseInput(inputs[0]);
    const outputs = this.#program.outputs.filter((output) => output.public);
    const parties = outputs.filter(({ schema }) => required(schema).format === "party");
    const flags = outputs.filter(({ schema }) => required(schema).type === "boolean");
    const signs = [...parties, ...flags];
    this.#wonBy = select("won_by", signs);
    const button = make("button.primary", "Keep this standing bid");
    const outcome = outcomeBox();
    const onsubmit = (event) => {
      event.preventDefault();
      this.#keep(outcome, button);
    };
    const capAdvice =
      signs.length > 0
        ? "Wins by hand within these limits count too."
        : "This rule names no winner in public, so each bid counts as a win.";
    return make(
      "form.card.stack.writes",
      { onsubmit },
      make("h2", "Make a standing bid"),
      make(
        "div.fields",
        make("label", "name", this.#name, make("small", "For your own use.")),
        make("label", "most wins", this.#cap, make("small", capAdvice)),
        make("label", "expires", this.#expiry),
        inputs.length > 1 && make("label", "input", kind),
        signs.length > 1 && make("label", "output that says you won", this.#wonBy),
      ),
      make("h3", "Where"),
      this.#limits.element,
      this.#matches,
      make("h3", "What"),
      this.#value,
      make("p.wait", SHAM_POSTINGS, " Limit it to those whom you know."),
      button,
      outcome,
    );
  }

  #chooseInput(input) {
    this.#input = input;
    this.#fields = new Fields(input.schema);
    this.#factors = new Map();
    const whole = Object.entries(this.#program.parameters.properties).filter(([, it]) => it.type === "integer");
    this.#fields.boxes.forEach((box, index) => {
      const schema = input.schema.properties?.[box.name];
      if (!schema || !isNumber(schema) || whole.length === 0) return;
      // A rate such as dollars per mile is multiplied already.
      if ("x-currency-sign" in schema && !isPrice(schema)) return;
      const option = ([name]) => make("option", { value: name }, `times the ${inWords(name)}`);
      const ariaLabel = `${inWords(box.name)} is`;
      const factor = make("select", { ariaLabel }, make("option", { value: "" }, "as it is"), whole.map(option));
      this.#factors.set(box.name, factor);
      this.#fields.labels[index].insertBefore(factor, box.nextSibling);
    });
    fill(this.#value, this.#fields.labels);
  }

  async #keep(outcome, button) {
    const name = this.#name.value.trim();
    const times = [...this.#factors].map(([field, select]) => [field, select.value]).filter(([, factor]) => factor);
    const terms = {
      input: this.#input.name,
      value: this.#fields.value,
      times: Object.fromEntries(times),
      limits: this.#limits.value,
      expires: new Date(this.#expiry.value).toISOString(),
      wins_max: this.#cap.valueAsNumber,
      won_by: this.#wonBy.value || null,
    };
    if (!(await giveNotice()) || !(await this.#confirm(terms))) return;
    const kept = await send(outcome, button, pathOf(name), { method: "PUT", body: stringify(terms) });
    if (kept) fill(outcome, make("p.good", `“${name}” is kept.`));
    this.#lookAt = 0;
  }

  // It will bid unwatched, so the user is shown what it comes to in a real auction.
  async #confirm({ value, times, limits, wins_max: cap }) {
    const [auction] = this.#within(limits);
    const paragraphs = [`It bids until it has won ${count(cap, "auction")}.`];
    if (auction) {
      const example = Object.keys(times).length > 0 ? { ...value } : value;
      for (const [field, factor] of Object.entries(times)) {
        const places = this.#input.schema.properties[field]["x-maximum"]?.split(".")[1]?.length ?? 0;
        example[field] = (roughly(value[field]) * roughly(auction.parameters[factor])).toFixed(places);
      }
      const others = await this.#board.otherBids(this.#input);
      paragraphs.push(
        `For ${show(withUnits(auction.parameters, this.#program.parameters))}, it would bid:`,
        make("b", show(withUnits(example, this.#input.schema))),
        ...doubts(this.#program, this.#input, { ...auction, value: example }, others).map((it) => make("span.bad", it)),
      );
    }
    return ask("Keep this standing bid?", paragraphs, "Keep it");
  }

  #change({ name, terms }) {
    this.#chooseInput(this.#program.inputs.find((it) => it.name === terms.input));
    this.#name.value = name;
    this.#cap.value = terms.wins_max;
    this.#expiry.value = localTime(new Date(terms.expires));
    this.#fields.value = terms.value;
    this.#wonBy.value = terms.won_by ?? "";
    for (const [field, select] of this.#factors) select.value = terms.times[field] ?? "";
    this.begin(terms.limits);
  }

  #card(standing) {
    const { name, terms, won, state } = standing;
    const [tone, words] = STATES[state];
    const value = withUnits(terms.value, this.#program.inputs.find((it) => it.name === terms.input).schema);
    for (const [field, factor] of Object.entries(terms.times))
      value[field] = `${show(value[field])} × ${inWords(factor)}`;
    const limits = describeLimits(terms.limits, this.#program.parameters.properties);
    const open = this.#within(terms.limits).filter((it) => this.#board.hasBidIn(it)).length;
    const expiry = new Date(terms.expires).toLocaleString("en", { dateStyle: "medium", timeStyle: "short" });
    const remove = make("button.link", { ariaLabel: `Remove ${name}` }, "Remove");
    remove.onclick = async () => {
      const rest = await send(this.#outcome, remove, pathOf(name), { method: "DELETE" });
      if (rest) fill(this.#outcome, `“${name}” is removed. Bids that it has placed stay, unless you withdraw them.`);
      this.#lookAt = 0;
    };
    return make(
      "div.held",
      make("div.row", make("h3.grow", name), make(`span.status.${tone}`, words)),
      make("p", limits.join(" · ") || "Every auction"),
      make("p.faint", show(value)),
      make("p", `Won ${won} of ${terms.wins_max} · ${count(open, "open bid")} · until ${expiry}`),
      make(
        "div.row.writes",
        make("button.link", { ariaLabel: `Change ${name}`, onclick: () => this.#change(standing) }, "Change"),
        remove,
      ),
    );
  }
}
