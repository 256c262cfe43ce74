// The form for a standing bid. It will bid unwatched, so the user first sees where, and what that comes to.

/** @import { Board, Input, Program, Scope, StandingBid, StandingTerms, StandingTrial } from "./types.js" */

import { stringify } from "./api.js";
import { Fields, fieldsOf, inWords, isNumber, isPrice, localTime } from "./fields.js";
import { LimitControls, covers, describeScope } from "./limits.js";
import { doubtsOfFit } from "./mismatches.js";
import { doubts } from "./outliers.js";
import { brief, count, fill, isAnswer, make, required, show, withUnits } from "./parts.js";
import { SHAM_POSTINGS, ask, giveNotice } from "./questions.js";
import { outcomeBox, send } from "./sending.js";

const USUAL_TERM_MS = 7 * 24 * 3_600_000;
const EXAMPLES_SHOWN = 2;
const WINS_MAX = 2 ** 32 - 1;
// The choice that a number is no rate. No parameter can have this name.
const FLAT = "-";

/**
 * Those for one auction come before those for a group, such as trucks.
 * @param {Program} program
 */
export const standingInputs = (program) =>
  program.inputs
    .filter((it) => it.mine && !it.with_posting && !isAnswer(program, it))
    .sort((one, other) => Number(one.of_group) - Number(other.of_group));

/** @param {string} name */
export const pathOf = (name) => `standing-bids/${encodeURIComponent(name)}`;

/**
 * `linehaul $1.85 × distance · transit 24 hours`.
 * @param {Program} program
 * @param {StandingTerms} terms
 */
export function describeValue(program, { input, value, times }) {
  const schema = program.inputs.find((it) => it.name === input)?.schema;
  const shown = withUnits(value, schema);
  for (const [field, part] of Object.entries(schema?.properties ?? {})) {
    if (field in times) shown[field] = `${show(shown[field])} × ${inWords(times[field])}`;
    else if (isPrice(part)) shown[field] = `${show(shown[field])} in all`;
  }
  return show(shown);
}

export class StandingForm {
  #program;
  #board;
  #onKept;
  #inputs;
  /**
   * The one that the form is changing.
   * @type {StandingBid | null}
   */
  #changing = null;
  #title = make("h2");
  #name = make("input", { name: "title", required: true, pattern: ".*[^\\s.].*", autocomplete: "off" });
  #cap = make("input", { name: "cap", type: "number", min: 1, max: WINS_MAX, required: true });
  #expiry = make("input", { name: "expiry", type: "datetime-local", required: true });
  #kind;
  #wonBy;
  #limits;
  #words = make("input", { name: "words", autocomplete: "off", oninput: () => this.follow() });
  #where = make("div.stack");
  #matches = make("p.faint", { role: "status" });
  #fields = new Fields({});
  /**
   * By field, the choice of the parameter that it is multiplied by.
   * @type {Map<string, HTMLSelectElement>}
   */
  #factors = new Map();
  #value = make("div.fields");
  #onlySuited = make("input", { type: "checkbox", name: "only_suited" });
  #suiting = make("div");
  #outcome = outcomeBox();

  /**
   * @param {Program} program
   * @param {Board} board
   * @param {() => void} onKept
   */
  constructor(program, board, onKept) {
    this.#program = program;
    this.#board = board;
    this.#onKept = onKept;
    this.#inputs = standingInputs(program);
    this.#limits = new LimitControls(program, () => this.follow());
    const outputs = program.outputs.filter((output) => output.may_count_wins);
    const parties = outputs.filter(({ schema }) => required(schema).format === "party");
    parties.sort((one, other) => Number(other.name === "winner") - Number(one.name === "winner"));
    const flags = outputs.filter(({ schema }) => required(schema).type === "boolean");
    const signs = program.confirming_stage === null ? [...parties, ...flags] : [parties[0]];
    const option = (/** @type {{name: string}} */ it) => make("option", it.name);
    this.#wonBy = make("select", { name: "won_by" }, signs.map(option));
    this.#kind = make("select", { name: "input", onchange: () => this.#drawValue() }, this.#inputs.map(option));
    const capAdvice =
      signs.length > 0
        ? "Wins by hand within these limits count too."
        : "This rule keeps the winner from the operators, so each bid counts as a win.";
    const wordsAdvice = make("small", "Each must begin a word of the auction's details.");
    fill(
      this.#where,
      this.#limits.element,
      make("div.fields", make("label", "with the words", this.#words, wordsAdvice)),
    );
    const onsubmit = (/** @type {Event} */ event) => {
      event.preventDefault();
      this.#keep();
    };
    const clear = make("button", { type: "button", onclick: () => this.#reset({ limits: {} }) }, "Clear");
    /** @type {HTMLElement} */
    this.element = make(
      "form.card.stack.writes",
      { onsubmit },
      this.#title,
      make(
        "div.fields",
        make("label", "name", this.#name, make("small", "For your own use.")),
        make("label", "most wins", this.#cap, make("small", capAdvice)),
        make("label", "expires", this.#expiry),
        this.#inputs.length > 1 && make("label", "input", this.#kind),
        signs.length > 1 && make("label", "output that says you won", this.#wonBy),
      ),
      make("h3", "Where"),
      this.#where,
      this.#matches,
      make("h3", "What"),
      this.#value,
      this.#suiting,
      make("p.wait", SHAM_POSTINGS, " Limit it to those whom you know."),
      make("div.row", make("button.primary", "Keep this standing bid"), clear),
      this.#outcome,
    );
    this.#reset({ limits: {} });
  }

  /**
   * A new one. The price of one lane does not carry over to another.
   * @param {Scope} scope
   */
  begin(scope) {
    this.#reset(scope);
    this.#name.focus();
  }

  /** @param {StandingBid} standing */
  change(standing) {
    const { terms } = standing;
    this.#wonBy.value = terms.won_by ?? "";
    this.#reset(terms, standing);
    this.#cap.focus();
  }

  /** @param {StandingBid[]} kept A change must not bring back one that has been removed, from whichever page. */
  keepTo(kept) {
    if (this.#changing && kept.every((it) => it.name !== this.#changing?.name)) this.#reset({ limits: {} });
  }

  /** Keeps up with the open auctions. */
  follow() {
    const scope = this.#scope();
    this.#limits.offer(this.#board.auctions);
    const covered = this.#board.auctions.filter((it) => covers(this.#program, scope, it.parameters));
    const fixed = this.#changing ? " For other limits, make a new standing bid." : "";
    const words = `${count(covered.length, "open auction")} within these limits.${fixed}`;
    if (this.#matches.textContent !== words) fill(this.#matches, words);
  }

  /**
   * @param {Scope} scope
   * @param {StandingBid | null} changing
   */
  #reset({ limits, search }, changing = null) {
    this.#changing = changing;
    this.#kind.value = changing?.terms.input ?? this.#inputs[0].name;
    fill(this.#title, changing ? `Change “${changing.name}”` : "Make a standing bid");
    this.#name.value = changing?.name ?? "";
    this.#cap.value = changing?.terms.wins_max ?? 1;
    this.#expiry.value = localTime(new Date(changing?.terms.expires ?? Date.now() + USUAL_TERM_MS));
    this.#limits.value = limits;
    this.#words.value = search ?? "";
    // These say which wins are counted, so they cannot change.
    this.#name.readOnly = this.#where.inert = this.#kind.disabled = this.#wonBy.disabled = !!changing;
    this.#drawValue();
    fill(this.#outcome);
    this.follow();
  }

  /** @returns {Scope} */
  #scope() {
    // The API can state limits that the controls cannot.
    const { limits, search } = this.#changing?.terms ?? {
      limits: this.#limits.value,
      search: this.#words.value.trim(),
    };
    return search ? { limits, search } : { limits };
  }

  /** @returns {Input} */
  #input() {
    // The API takes inputs that the form does not offer.
    const changed = this.#program.inputs.find((it) => it.name === this.#changing?.terms.input);
    return changed ?? this.#inputs[this.#kind.selectedIndex];
  }

  #drawValue() {
    const input = this.#input();
    const terms = this.#changing?.terms;
    this.#fields = new Fields(input.schema);
    this.#fields.value = terms?.value;
    this.#factors.clear();
    const whole = Object.entries(this.#program.parameters.properties).filter(([, it]) => it.type === "integer");
    for (const [index, [field, schema]] of fieldsOf(input).entries()) {
      // A rate such as dollars per mile is multiplied already.
      const isRate = "x-currency-sign" in schema && !isPrice(schema);
      const mayScale = input.schema.properties && isNumber(schema) && !isRate && whole.length > 0;
      const factor = terms?.times[field];
      if (!mayScale && !factor) continue;
      const names = new Set([...whole.map(([name]) => name), ...(factor ? [factor] : [])]);
      const select = make(
        "select",
        { ariaLabel: `${inWords(field)} is`, required: true },
        // $1.85 may be meant in all or for each mile, so for a price the user must say which.
        isPrice(schema) && make("option", { value: "" }, "in all, or as a rate?"),
        make("option", { value: FLAT }, isPrice(schema) ? "in all" : "as it is"),
        [...names].map((name) => make("option", { value: name }, `times the ${inWords(name)}`)),
      );
      if (terms) select.value = factor ?? FLAT;
      this.#factors.set(field, select);
      this.#fields.boxes[index].after(select);
    }
    fill(this.#value, this.#fields.labels);
    this.#onlySuited.checked = terms?.only_suited ?? false;
    const shows = "Operators see where you bid, so they can tell what it suits, as they can when you bid by hand.";
    const choice = [make("label.row", this.#onlySuited, "only where my offer suits the load"), make("small", shows)];
    fill(this.#suiting, input.claims_to_suit && choice);
  }

  /** @returns {StandingTerms} */
  #terms() {
    const factors = [...this.#factors].map(([field, select]) => [field, select.value]);
    return {
      input: this.#input().name,
      value: this.#fields.value,
      times: Object.fromEntries(factors.filter(([, factor]) => factor !== FLAT)),
      ...this.#scope(),
      expires: new Date(this.#expiry.value).toISOString(),
      wins_max: this.#cap.valueAsNumber,
      won_by: this.#wonBy.value || null,
      ...(this.#input().claims_to_suit && { only_suited: this.#onlySuited.checked }),
    };
  }

  async #keep() {
    const name = this.#changing?.name ?? this.#name.value.trim();
    const input = this.#input();
    const body = stringify(this.#terms());
    const query = { new: !this.#changing };
    const change = {
      what: `Your standing bid “${name}”`,
      outcome: this.#outcome,
      method: "PUT",
      path: pathOf(name),
      body,
    };
    if (!(await giveNotice())) return;
    /** @type {StandingTrial | undefined} */
    const trial = await send({ ...change, query: { ...query, dry_run: true } });
    if (!trial || !(await this.#confirm(name, input, trial))) return;
    if (!(await send({ ...change, query: { ...query, unmatched: trial.matches === 0 } }))) return;
    if (this.#name.value.trim() === name) this.#reset({ limits: {} });
    fill(this.#outcome, make("p.good", `“${name}” is kept.`));
    this.#onKept();
  }

  /**
   * @param {string} name
   * @param {Input} input
   * @param {StandingTrial} trial
   */
  #confirm(name, input, { terms, matches, unsuited, examples }) {
    const program = this.#program;
    const where = describeScope(program, terms);
    const shown = examples.slice(0, EXAMPLES_SHOWN);
    const others = this.#board.otherBids(input);
    const now = matches > 0 ? `It covers ${count(matches, "open auction")}.` : "It covers no auction that is open now.";
    const covered = this.#board.auctions.filter((it) => covers(program, terms, it.parameters));
    // A rate is not what would be bid.
    const value = input.schema.properties && Object.fromEntries(Object.entries(terms.value).filter(([it]) => !(it in terms.times)));
    const guessed = () => doubtsOfFit(program, input, covered.map(({ parameters }) => ({ value, parameters })));
    const known = unsuited > 0 ? [`Your offer does not suit ${count(unsuited, "open auction")} of those.`] : [];
    const misfits = input.claims_to_suit ? known : guessed();
    const remedy = input.claims_to_suit ? "go back and tick “only where my offer suits the load”" : "narrow its limits";
    const outcome = terms.only_suited ? "It passes them over." : `Those would use up its cap too, so ${remedy}.`;
    const paragraphs = [
      make("b", describeValue(program, terms)),
      where ? `Where: ${where}.` : make("b.wait", "It has no limits, so it bids in any auction."),
      `${now} It bids until it has won ${count(terms.wins_max, "auction")}.`,
      misfits.length > 0 && make("b.wait", `${misfits.join(" ")} ${outcome}`),
      ...shown.map((it) =>
        make(
          "div.held",
          make(
            "p.faint",
            `For ${matches > 0 ? "" : "one like "}${brief(it.parameters, program.parameters)}, it would bid:`,
          ),
          make("p", show(withUnits(it.value, input.schema))),
          doubts(program, input, it, others).map((doubt) => make("p.bad", doubt)),
        ),
      ),
    ];
    return ask(`Keep the standing bid “${name}”?`, paragraphs, "Keep it");
  }
}
