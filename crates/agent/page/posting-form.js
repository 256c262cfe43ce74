// The form for one load. It asks before it replaces another, or tenders a reference a second time.

/** @import { Change } from "./sending.js" */
/** @import { Input, Load, Priced, Problem, Program, RecordSchema, Window } from "./types.js" */

import { call, stringify } from "./api.js";
import { announce } from "./failures.js";
import { Fields, inWords } from "./fields.js";
import { canChange, isLive, namesOf, pathOfLoad, takesBids } from "./loads.js";
import { NetworkChoice } from "./network-choice.js";
import { brief, fill, make, sentence, withCode } from "./parts.js";
import { ask, checkPrices } from "./questions.js";
import { WRONG_VALUE, outcomeBox, send } from "./sending.js";
import { SpanFields } from "./span-fields.js";
import { whileUnanswered } from "./unsent.js";

const NOT_FOUND = 404;
const LOST_ENDS = /the operators have lost how your loads ended in round \d+/;

/**
 * The last load under a reference.
 * @param {string} reference
 * @param {{unchecked: boolean}} options Whether this device's word will do.
 * @returns {Promise<Load | null>}
 */
const lookUp = (reference, { unchecked }) =>
  call(`${pathOfLoad(reference)}?unchecked=${unchecked}&inputs=true`).catch((/** @type {Problem} */ problem) => {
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
 * What to ask before a load's reference is posted again, and the answer that goes on. Nothing if it was refused.
 * @param {Load} load
 */
function questionAbout(load) {
  if (load.state === "cancelled" || (isLive(load) && load.cancel_requested))
    return ["You have cancelled this load. Bring it back?", "Bring it back"];
  if (isLive(load)) return ["Replace what you have posted?", "Replace"];
  if (["awarded", "ran", "unknown"].includes(load.state))
    return ["This has been awarded already, or may have been. Let it be awarded a second time?", "Tender it again"];
  if (load.state === "expired") return ["This load has expired. Does it still need a truck?", "Post it again"];
  return null;
}

/** @param {Load | null} load */
function whyUnchangeable(load) {
  if (load?.state === "awarded") return "has been awarded meanwhile";
  if (load?.state === "cancelled" || load?.cancel_requested) return "has been cancelled meanwhile";
  return "has no further round, and can no longer be changed";
}

export class PostingForm {
  #program;
  #others;
  /** @type {number | null} */
  #round = null;
  /** @type {Load | null} */
  #changing = null;
  /** Whether only its terms are changing. */
  #isAmending = false;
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
  #details = make("div.stack");
  #terms;
  #network = new NetworkChoice("all carriers");
  #span = new SpanFields(() => this.#label());
  #button = make("button.primary");
  #outcome = outcomeBox();

  /**
   * @param {Program & {posted_parameters: RecordSchema}} program
   * @param {Input[]} inputs Those that are saved with a load.
   * @param {(input: Input) => Priced[]} others The values to compare a price with.
   */
  constructor(program, inputs, others) {
    this.#program = program;
    this.#others = others;
    this.#parameters = new Fields(program.posted_parameters);
    this.#terms = inputs.map((input) => ({ input, fields: new Fields(input.schema, { isOptional: true }) }));
    const sections = this.#terms.map(({ input: { name, readers, description }, fields }) => [
      make("h3", inWords(name), make("small.faint", readers ? ` (${readers} may read this)` : " (sealed)")),
      description && make("p.faint", description),
      make("div.fields", fields.labels),
    ]);
    const reference = make("label", "reference", this.#reference, make("small", "Your own name for it, such as PO-4711. No carrier sees it."));
    fill(this.#details, make("h3", "details", make("small.faint", " (public)")), make("div.fields", this.#parameters.labels, reference), this.#network.element);
    const onsubmit = (/** @type {Event} */ event) => {
      event.preventDefault();
      this.#post();
    };
    /** @type {HTMLElement} */
    this.element = make(
      "form.card.stack.writes",
      { id: "posting-form", autocomplete: "off", onsubmit },
      this.#title,
      this.#details,
      sections,
      this.#span.element,
      make("div.row", this.#button, make("button", { type: "button", onclick: () => this.#reset() }, "Clear")),
      this.#outcome,
    );
  }

  /** @param {number | null} round The first in which a new load can run, or null if none can. */
  open(round) {
    this.#round = round;
    this.#label();
  }

  /**
   * Follows what files, other pages and colleagues have done. The form must undo none of it.
   * @param {Window | null} window The open one.
   * @param {string} highest The party's highest reference.
   */
  async refresh(window, highest) {
    this.#highest = highest;
    // A filled form keeps its own reference, so that sending it again never posts a second load.
    const isFree = this.#reference.value === this.#suggested && (this.#suggested === "" || this.#parameters.isEmpty);
    if (isFree && this.#changing === null) this.#suggest();

    const promised = this.#promised;
    const posted = promised && (await lookUp(promised.reference, { unchecked: true }));
    if (promised && (!posted || !isLive(posted) || posted.cancel_requested)) promised.words.remove();

    const changing = this.#changing;
    const load = changing && (await lookUp(changing.reference, { unchecked: true }));
    if (changing === null || changing !== this.#changing) return;
    const canAmend = this.#isAmending && load && !load.cancel_requested && takesBids(load, window);
    if (load && (canAmend || canChange(load, window))) {
      this.#parameters.fillUntouched(load.parameters);
      if (!this.#network.isTouched) this.#network.show(load.network);
      for (const { input, fields } of this.#terms) fields.fillUntouched(load.inputs[input.name]);
      return this.#span.follow(this.#spanOf(load));
    }
    this.#reset();
    fill(this.#outcome, make("p.wait", `Load ${changing.reference} ${whyUnchangeable(load)}.`));
  }

  /** @param {Load} load */
  change(load) {
    this.copy(load);
    this.#changing = load;
    this.#span.show(this.#spanOf(load));
    if (load.state !== "open") return;
    const advice = `A change counts from the next round on. Auction ${load.run?.auction} stays as it is, and may award the load.`;
    this.#outcome.append(make("p.wait", advice));
  }

  /** @param {Load} load Only its terms are to change, which its open auction takes at once. */
  amend(load) {
    this.copy(load);
    this.#changing = load;
    this.#isAmending = true;
    this.#label();
    this.#terms[0].fields.focus();
  }

  /** @param {Load} load */
  copy(load) {
    this.#reset(load);
    this.#parameters.focus();
    const unknown = this.#terms.map((it) => it.input).filter(({ name }) => load.inputs[name] === null);
    if (unknown.length === 0) return;
    fill(this.#outcome, make("p.wait", `Only the device that sealed its ${namesOf(unknown)} can show that. Fill it in again.`));
  }

  /** @param {string} reference Of one that is being cancelled, and that a change must not bring back. */
  forget(reference) {
    if (this.#changing?.reference === reference) this.#reset();
  }

  /** @param {Load} [load] What to fill the form with. */
  #reset(load) {
    this.#changing = null;
    this.#isAmending = false;
    this.#suggest();
    if (load) this.#reference.value = load.reference;
    this.#parameters.value = load?.parameters;
    // The next load is for the same carriers as the last, so that no slip shows it to all.
    this.#network.reset(load ? load.network : this.#network.value);
    for (const { input, fields } of this.#terms) fields.value = load?.inputs[input.name];
    this.#span.show(null);
    fill(this.#outcome);
    this.#label();
  }

  #suggest() {
    this.#reference.value = this.#suggested = following(this.#highest);
  }

  #label() {
    const changing = this.#changing;
    const names = namesOf(this.#terms.map((it) => it.input));
    const posting = this.#span.repeats ? "Post until it is awarded" : `Post for round ${this.#span.query.first_round ?? this.#round}`;
    const changed = this.#isAmending ? `Amend the ${names} of load` : "Change load";
    fill(this.#title, changing ? `${changed} ${changing.reference}` : "Post a load");
    fill(this.#button, changing ? "Send the change" : posting);
    this.#details.hidden = this.#span.element.hidden = this.#isAmending;
    this.#reference.readOnly = changing !== null;
    // A retiring rule takes no more loads, but its last auctions still take terms.
    this.element.hidden = this.#round === null && !this.#isAmending && !this.#promised?.words.isConnected;
    this.#button.toggleAttribute("disabled", this.#round === null && !this.#isAmending);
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
   * What the query needs to post under a reference, or null if nothing is to be sent.
   * @param {string} reference
   * @returns {Promise<{again?: number, replace?: boolean} | null>}
   */
  async #checkReference(reference) {
    let last;
    this.#isLookingUp = true;
    try {
      // Another device may have used the reference.
      last = await whileUnanswered(`Your load ${reference}`, lookUp(reference, { unchecked: false }));
    } catch (problem) {
      const { status, error } = /** @type {Problem} */ (problem);
      const reason = status ? sentence(error) : "The agent does not answer.";
      fill(this.#outcome, make("p.bad", "Nothing was sent. ", withCode(reason)));
      if (status !== WRONG_VALUE) announce(`Your load ${reference} was not sent. ${reason}`);
      return null;
    } finally {
      this.#isLookingUp = false;
    }
    const question = last && questionAbout(last);
    if (!last || !question) return {};
    const details = `Load ${reference}: ${brief(last.parameters, this.#program.posted_parameters)}`;
    if (!(await ask(question[0], [details], question[1]))) return this.#goBack();
    // The id names this very load, so the answer does not cover a later award.
    return isLive(last) ? { replace: true } : { again: last.id ?? 0 };
  }

  #goBack() {
    fill(this.#outcome, make("p.wait", "Nothing was sent."));
    return null;
  }

  /**
   * After a disaster at the exchange, only the poster can know whether a reference is free.
   * @param {Change} change
   * @param {Problem} problem
   */
  #askAfterLoss(change, { error }) {
    const [loss] = LOST_ENDS.exec(error) ?? [];
    if (!loss) return null;
    const query = { ...change.query, again: 0 };
    const asking = ask("Are you sure that this load has no truck?", [sentence(loss)], "Post it");
    return asking.then((isSure) => (isSure ? send({ ...change, query }) : this.#goBack()));
  }

  /**
   * A changed load keeps the rounds that are left to it.
   * @param {Load} load
   */
  #spanOf({ span }) {
    const isAhead = (span.first_round ?? 0) >= (this.#round ?? 0);
    return { ...span, first_round: isAhead ? span.first_round : null };
  }

  async #post() {
    if (this.#isLookingUp) return;
    const reference = this.#reference.value.trim();
    const content = this.#content();
    const span = this.#span.query;
    const isNew = this.#changing === null;
    // A menu that is hidden has let the user choose nothing, so the reference keeps the network that it had.
    const network = this.#network.element.hidden ? null : { network: this.#network.value };
    const isAmending = this.#isAmending;
    if (isAmending && this.#terms.every((it) => it.fields.isEmpty))
      return void fill(this.#outcome, make("p.bad", "Nothing was sent, because the boxes are empty."));
    if (!(await this.#checkTerms(content))) return;
    const consent = isNew ? await this.#checkReference(reference) : {};
    if (!consent) return;
    // A change keeps the rounds that it leaves out, while an empty box means the next round, and one run.
    if ((!isNew || consent.replace) && this.#round !== null) {
      span.first_round ??= this.#round;
      if (!span.expires) span.last_round ??= span.first_round;
    }
    const path = pathOfLoad(reference);
    const request = isAmending
      ? { path: `${path}/terms`, body: stringify(content.inputs) }
      : { path, body: stringify(content), query: { ...span, ...network, ...consent } };
    const change = { what: `Your load ${reference}`, outcome: this.#outcome, method: "PUT", ...request };
    const sent = await send({ ...change, recover: (problem) => this.#askAfterLoss(change, problem) });
    if (!sent) return;
    if (reference === this.#suggested) this.#highest = reference;
    // The user may have begun the next one.
    if (stringify(this.#content()) === stringify(content)) this.#reset();
    const saved = make("p.good", `Load ${reference} is saved. You may go offline.`);
    const pending = make("p.wait", `Load ${reference} is not saved yet. Keep your agent running until it is.`);
    this.#promised = { reference, words: sent.status === "saved" ? saved : pending };
    fill(this.#outcome, this.#promised.words);
    this.#label();
    this.#outcome.scrollIntoView({ block: "nearest" });
  }
}
