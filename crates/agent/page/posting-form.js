// The form for one posting. The agent asks before it replaces another, or posts a reference a second time.

/** @import { Input, Posting, Priced, Program, RecordSchema } from "./types.js" */

import { stringify } from "./api.js";
import { Fields, inWords } from "./fields.js";
import { SpanFields } from "./loads.js";
import { fill, make, sentence, withCode } from "./parts.js";
import { prefer, preferences } from "./preferences.js";
import { ask, checkPrices } from "./questions.js";
import { outcomeBox, send } from "./sending.js";

/** @param {Posting} posting */
const versionOf = ({ round, version }) => `${round} ${version}`;

export class PostingForm {
  #program;
  #others;
  /** @type {number | null} */
  #round = null;
  #isEarly = false;
  /**
   * The reference of the posting that the form is changing.
   * @type {string | null}
   */
  #changing = null;
  /** The highest reference that is known to be used. The list alone forgets it after a few rounds. */
  #highest = BigInt(/^\d+$/.exec(preferences.lastReference ?? "")?.[0] ?? 0);
  #title = make("h2");
  #reference = make("input", { name: "reference", required: true, pattern: "[0-9]+", inputMode: "numeric" });
  /** The reference that the form put into its box, unless the user has typed another. */
  #suggested = "";
  /** Whether that was before the lists had loaded, and nothing has been sent under it. */
  #isGuess = true;
  /**
   * What the form has last said will run, and the version of the withdrawal that this has undone, if any.
   * @type {{reference: string, words: HTMLElement, undone?: string} | null}
   */
  #promised = null;
  /** @type {Posting[]} */
  #postings = [];
  #parameters;
  #terms;
  #span = new SpanFields(() => this.#label());
  #button = make("button.primary");
  #outcome = outcomeBox();

  /**
   * @param {Program & {posted_parameters: RecordSchema}} program
   * @param {Input[]} inputs Those that are saved with a posting.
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
    const reference = make("label", "reference", this.#reference, make("small", "Any number of your own."));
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
    this.#suggest();
  }

  /**
   * @param {number | null} round The first that takes postings, or null if none does.
   * @param {boolean} isEarly Whether only loads can be sent for it yet.
   */
  open(round, isEarly) {
    const lost = this.#changing;
    this.#round = round;
    this.#isEarly = isEarly;
    this.element.hidden = round === null;
    this.#label();
    if (lost === null) return;
    // A change must not become a second auction in the next round.
    this.#reset();
    fill(this.#outcome, make("p.wait", `Posting ${lost} has been listed, and can no longer be changed.`));
  }

  /**
   * A file or a colleague may have used the number that the empty form suggests. A filled form keeps its own, so that
   * sending it again never posts a second auction.
   * @param {bigint[]} references
   */
  noteTaken(references) {
    this.#noteUsed(references.reduce((highest, it) => (it > highest ? it : highest), 0n));
    const isUnused = this.#isGuess || this.#parameters.isEmpty;
    this.#isGuess = false;
    const isFree = this.#reference.value === "" || (this.#reference.value === this.#suggested && isUnused);
    if (isFree && this.#changing === null) this.#suggest();
  }

  /**
   * Another page or a colleague may change or cancel the posting that the form is changing. The form must undo neither.
   * @param {Posting[]} postings
   */
  follow(postings) {
    const promised = postings.find((it) => String(it.reference) === this.#promised?.reference);
    if (promised?.withdrawn && versionOf(promised) !== this.#promised?.undone) this.#promised?.words.remove();
    this.#postings = postings;
    const posting = postings.find((it) => it.round === this.#round && String(it.reference) === this.#changing);
    if (posting?.withdrawn) {
      this.#reset();
      fill(this.#outcome, make("p.wait", `Posting ${posting.reference} has been cancelled meanwhile.`));
    } else if (posting) {
      this.#parameters.fillUntouched(posting.parameters);
      for (const { input, fields } of this.#terms) fields.fillUntouched(posting.inputs[input.name]);
    }
  }

  /** @param {Posting} posting One for the round that takes postings. */
  change(posting) {
    this.copy(posting);
    // The row may have been drawn before the close.
    if (posting.round === this.#round) this.#changing = String(posting.reference);
    this.#label();
  }

  /** @param {Posting} posting */
  copy(posting) {
    this.#reset(posting);
    this.#parameters.focus();
  }

  /** @param {Posting} posting One of a load that has ended, and whose reference runs no more. */
  copyAsNew(posting) {
    this.copy(posting);
    this.#suggest();
    const words = `Load ${posting.reference} has ended, so this is a new one with the reference ${this.#suggested}.`;
    fill(this.#outcome, make("p.wait", words));
  }

  /** @param {Posting["reference"]} reference Of one that is being cancelled, and that a change must not bring back. */
  forget(reference) {
    if (this.#changing === String(reference)) this.#reset();
  }

  /** @param {Posting} [posting] What to fill the form with. */
  #reset(posting) {
    this.#changing = null;
    this.#suggest();
    if (posting) this.#reference.value = posting.reference;
    this.#parameters.value = posting?.parameters;
    for (const { input, fields } of this.#terms) fields.value = posting?.inputs[input.name];
    this.#span.clear();
    fill(this.#outcome);
    this.#label();
  }

  /** @param {bigint} reference */
  #noteUsed(reference) {
    if (reference <= this.#highest) return;
    this.#highest = reference;
    // If this cannot be kept, the agent only has to ask about a reference that is suggested twice.
    prefer(() => ({ lastReference: String(this.#highest) })).catch(() => {});
  }

  #suggest() {
    this.#reference.value = this.#suggested = String(this.#highest + 1n);
  }

  #label() {
    const isChange = this.#changing !== null;
    fill(this.#title, isChange ? `Change posting ${this.#changing}` : "Post an auction");
    const when = this.#isEarly ? " after this window" : "";
    const posting = this.#span.query ? "Post until it is awarded" : `Post for round ${this.#round}${when}`;
    this.#button.toggleAttribute("disabled", this.#isEarly && !this.#span.query);
    fill(this.#button, isChange ? "Send the change" : posting);
    this.#span.element.hidden = isChange;
    this.#reference.readOnly = isChange;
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
   * @param {bigint} reference
   * @param {object} content
   * @param {Record<string, string>} query
   */
  async #addLoad(reference, content, query) {
    const body = stringify([{ reference, ...content }]);
    const what = `Your load ${reference}`;
    const added = await send({ what, outcome: this.#outcome, method: "POST", path: "loads", query, body });
    if (!added) return;
    const [ending] = added.notes;
    if (ending) return void fill(this.#outcome, make("p.bad", withCode(sentence(ending)), " Use another reference."));
    this.#noteUsed(reference);
    if (stringify(this.#content()) === stringify(content)) this.#reset();
    this.#promise(reference, make("p.good", `Load ${reference} is under My loads. Keep your agent running to post it.`));
  }

  /**
   * @param {bigint} posted
   * @param {HTMLElement} words They are shown until it is cancelled.
   */
  #promise(posted, words) {
    const reference = String(posted);
    const undone = this.#postings.find((it) => String(it.reference) === reference && it.withdrawn);
    this.#promised = { reference, words, undone: undone && versionOf(undone) };
    fill(this.#outcome, words);
    this.#outcome.scrollIntoView({ block: "nearest" });
  }

  async #post() {
    this.#isGuess = false;
    const round = this.#round;
    const reference = BigInt(this.#reference.value);
    const content = this.#content();
    const body = stringify(content);
    const query = { replace: this.#changing !== null };
    const span = this.#changing === null && this.#span.query;
    if (!(await this.#checkTerms(content))) return;
    if (span) return this.#addLoad(reference, content, span);
    const what = `Your posting ${reference} for round ${round}`;
    const path = `rounds/${round}/postings/${reference}`;
    const sent = await send({ what, outcome: this.#outcome, method: "PUT", path, query, body });
    if (!sent) return;
    this.#noteUsed(reference);
    // The user may have begun the next one.
    if (stringify(this.#content()) === body) this.#reset();
    const saved = make("p.good", `Posting ${reference} is saved, and runs in round ${round}. You may go offline.`);
    const pending = make("p.wait", `Posting ${reference} is not saved yet. Keep your agent running until it is.`);
    this.#promise(reference, sent.status === "saved" ? saved : pending);
  }
}
