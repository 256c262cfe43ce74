// The form for one load. It asks before it replaces another, or tenders a reference a second time.

/** @import { Input, Load, LoadContent, LoadList, Priced, Problem, Program, RecordSchema } from "./types.js" */

import { call, stringify } from "./api.js";
import { Fields, inWords } from "./fields.js";
import { canChange, isLive, pathOfLoad } from "./loads.js";
import { brief, fill, make } from "./parts.js";
import { ask, checkPrices } from "./questions.js";
import { outcomeBox, send } from "./sending.js";
import { SpanFields } from "./span-fields.js";

const NOT_FOUND = 404;

/**
 * The last load under a reference, as far as the folder knows.
 * @param {string} reference
 * @returns {Promise<Load | null>}
 */
const lookUp = (reference) =>
  call(`${pathOfLoad(reference)}?unchecked=true`).catch((/** @type {Problem} */ problem) => {
    if (problem.status !== NOT_FOUND) throw problem;
    return null;
  });

/**
 * PO-4712 follows PO-4711. Nothing follows a reference that ends in no number.
 * @param {string} reference
 */
function following(reference) {
  const [, start, digits] = /^(.*?)(\d+)$/.exec(reference) ?? [];
  return digits ? start + String(BigInt(digits) + 1n).padStart(digits.length, "0") : "";
}

/**
 * What to ask before a load's reference is posted again, and the answer that goes on. Nothing if it went unsold.
 * @param {Load} load
 */
function questionAbout(load) {
  if (load.state === "cancelled" || (isLive(load) && load.cancel_requested))
    return ["You have cancelled this load. Bring it back?", "Bring it back"];
  if (isLive(load)) return ["Replace what you have posted?", "Replace"];
  if (["awarded", "ran", "unknown"].includes(load.state))
    return ["This has been awarded already, or may have been. Let it be awarded a second time?", "Tender it again"];
  return null;
}

export class PostingForm {
  #program;
  #others;
  #onSent;
  /** @type {number | null} */
  #round = null;
  /** @type {Load | null} */
  #changing = null;
  /** The party's highest reference, once the list has come. */
  #highest = "";
  #title = make("h2");
  #reference = make("input", { name: "reference", required: true });
  /** The reference that the form put into its box, unless the user has typed another. */
  #suggested = "";
  #isLookingUp = false;
  /**
   * What the form has last said will run. It is shown until that is cancelled.
   * @type {{reference: string, words: HTMLElement} | null}
   */
  #promised = null;
  #parameters;
  #terms;
  #span = new SpanFields(() => this.#label());
  #button = make("button.primary");
  #outcome = outcomeBox();

  /**
   * @param {Program & {posted_parameters: RecordSchema}} program
   * @param {Input[]} inputs Those that are saved with a load.
   * @param {(input: Input) => Priced[]} others The values to compare a price with.
   * @param {(loads: LoadContent[]) => void} onSent
   */
  constructor(program, inputs, others, onSent) {
    this.#program = program;
    this.#others = others;
    this.#onSent = onSent;
    this.#parameters = new Fields(program.posted_parameters);
    this.#terms = inputs.map((input) => ({ input, fields: new Fields(input.schema, { isOptional: true }) }));
    const sections = this.#terms.map(({ input: { name, readers, description }, fields }) => [
      make("h3", inWords(name), make("small.faint", readers ? ` (${readers} may read this)` : " (sealed)")),
      description && make("p.faint", description),
      make("div.fields", fields.labels),
    ]);
    const reference = make("label", "reference", this.#reference, make("small", "Your own name for it, such as PO-4711."));
    const onsubmit = (/** @type {Event} */ event) => {
      event.preventDefault();
      this.#post();
    };
    /** @type {HTMLElement} */
    this.element = make(
      "form.card.stack.writes",
      { id: "posting-form", autocomplete: "off", onsubmit },
      this.#title,
      make("h3", "details", make("small.faint", " (public)")),
      make("div.fields", this.#parameters.labels, reference),
      sections,
      this.#span.element,
      make("div.row", this.#button, make("button", { type: "button", onclick: () => this.#reset() }, "Clear")),
      this.#outcome,
    );
  }

  /** @param {number | null} round The first in which a new load can run, or null if none can. */
  open(round) {
    this.#round = round;
    this.element.hidden = round === null;
    this.#label();
  }

  /**
   * Follows what files, other pages and colleagues have done. The form must undo none of it.
   * @param {number} openRound
   */
  async refresh(openRound) {
    /** @type {LoadList} */
    const { loads } = await call("loads?limit=1&unchecked=true");
    this.#highest = loads[0]?.reference ?? "0";
    // A filled form keeps its own reference, so that sending it again never posts a second load.
    const isFree = this.#reference.value === this.#suggested && (this.#suggested === "" || this.#parameters.isEmpty);
    if (isFree && this.#changing === null) this.#suggest();

    const promised = this.#promised;
    const posted = promised && (await lookUp(promised.reference));
    if (promised && (!posted || !isLive(posted) || posted.cancel_requested)) promised.words.remove();

    const changing = this.#changing;
    const load = changing && (await lookUp(changing.reference));
    if (changing === null || changing !== this.#changing) return;
    if (load && canChange(load, openRound)) return this.#parameters.fillUntouched(load.parameters);
    const isCancelled = load?.cancel_requested || load?.state === "cancelled";
    this.#reset();
    const why = isCancelled ? "has been cancelled meanwhile" : "has no further round, and can no longer be changed";
    fill(this.#outcome, make("p.wait", `Load ${changing.reference} ${why}.`));
  }

  /** @param {Load} load */
  change(load) {
    this.copy(load);
    this.#changing = load;
    this.#label();
  }

  /** @param {Load} load */
  copy(load) {
    this.#reset(load);
    this.#parameters.focus();
    if (this.#terms.length > 0) fill(this.#outcome, make("p.wait", "What was sealed is not shown. Give it again."));
  }

  /** @param {string} reference Of one that is being cancelled, and that a change must not bring back. */
  forget(reference) {
    if (this.#changing?.reference === reference) this.#reset();
  }

  /** @param {Load} [load] What to fill the form with. */
  #reset(load) {
    this.#changing = null;
    this.#suggest();
    if (load) this.#reference.value = load.reference;
    this.#parameters.value = load?.parameters;
    for (const { fields } of this.#terms) fields.value = undefined;
    this.#span.clear();
    fill(this.#outcome);
    this.#label();
  }

  #suggest() {
    this.#reference.value = this.#suggested = following(this.#highest);
  }

  #label() {
    const changing = this.#changing;
    fill(this.#title, changing ? `Change load ${changing.reference}` : "Post a load");
    const { expires, first_round: round = this.#round } = this.#span.query;
    const posting = expires ? "Post until it is awarded" : `Post for round ${round}`;
    fill(this.#button, changing ? "Send the change" : posting);
    this.#span.element.hidden = changing !== null;
    this.#reference.readOnly = changing !== null;
  }

  #content() {
    const given = this.#terms.filter(({ fields }) => !fields.isEmpty);
    const inputs = Object.fromEntries(given.map(({ input, fields }) => [input.name, fields.value]));
    return { parameters: this.#parameters.value, inputs };
  }

  /**
   * Whether to go on.
   * @param {{parameters: Priced["parameters"], inputs: Record<string, unknown>}} content
   */
  async #checkTerms({ parameters, inputs }) {
    for (const { input } of this.#terms) {
      const advice = [input.description, "You can still give them while the auction is open."];
      const isMeant =
        input.name in inputs
          ? await checkPrices(this.#program, input, { value: inputs[input.name], parameters }, this.#others(input))
          : await ask(`Post without ${inWords(input.name)}?`, advice, "Post it");
      if (!isMeant) return false;
    }
    return true;
  }

  /**
   * The query that posts under a reference, or null if the user does not mean to.
   * @param {string} reference
   */
  async #checkReference(reference) {
    this.#isLookingUp = true;
    // Without the agent, the request itself fails and says so.
    const last = await lookUp(reference).catch(() => null);
    this.#isLookingUp = false;
    const question = last && questionAbout(last);
    if (!last || !question) return this.#span.query;
    const details = `Load ${reference}: ${brief(last.parameters, this.#program.posted_parameters)}`;
    if (!(await ask(question[0], [details], question[1]))) return null;
    // The id names this very load, so the answer does not cover a later award.
    return isLive(last) ? this.#span.query : { ...this.#span.query, again: last.id ?? 0 };
  }

  /**
   * A changed load keeps its rounds.
   * @param {Load} load
   */
  #spanOf({ span }) {
    const isAhead = (span.first_round ?? 0) >= (this.#round ?? 0);
    const kept = Object.entries({ ...span, first_round: isAhead ? span.first_round : null });
    return Object.fromEntries(kept.flatMap(([name, value]) => (value === null ? [] : [[name, value]])));
  }

  async #post() {
    if (this.#isLookingUp) return;
    const reference = this.#reference.value.trim();
    const content = this.#content();
    const body = stringify(content);
    const changing = this.#changing;
    if (!(await this.#checkTerms(content))) return;
    const query = changing ? this.#spanOf(changing) : await this.#checkReference(reference);
    if (!query) return void fill(this.#outcome, make("p.wait", "Nothing was sent."));
    const what = `Your load ${reference}`;
    const sent = await send({ what, outcome: this.#outcome, method: "PUT", path: pathOfLoad(reference), query, body });
    if (!sent) return;
    this.#onSent([content]);
    if (reference === this.#suggested) this.#highest = reference;
    // The user may have begun the next one.
    if (stringify(this.#content()) === body) this.#reset();
    const saved = make("p.good", `Load ${reference} is saved. You may go offline.`);
    const pending = make("p.wait", `Load ${reference} is not saved yet. Keep your agent running until it is.`);
    this.#promised = { reference, words: sent.status === "saved" ? saved : pending };
    fill(this.#outcome, this.#promised.words);
    this.#outcome.scrollIntoView({ block: "nearest" });
  }
}
