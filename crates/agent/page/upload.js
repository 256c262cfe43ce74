// The form for a spreadsheet. The agent reads the file first, and the user sees what it says before it is sent.

/** @import { Child, Value } from "./types.js" */

import { NetworkChoice } from "./network-choice.js";
import { count, fill, make, show, withCode } from "./parts.js";
import { ask } from "./questions.js";
import { outcomeBox, send } from "./sending.js";
import { SpanFields } from "./span-fields.js";

const SAMPLES_SHOWN = 3;

/**
 * @typedef {object} Review
 * @property {Value[]} samples The rows that can be read back.
 * @property {(row: Value) => string[]} describe A row's subject, and what it says of that.
 * @property {(string | false)[]} warnings
 * @property {Value[]} [revived] The rows that would undo a withdrawal.
 */

/**
 * @typedef {object} UploadOptions
 * @property {string} heading
 * @property {Child} advice
 * @property {Child} [warning]
 * @property {string} template An empty file.
 * @property {string} fileName The template's.
 * @property {"bid" | "load"} noun
 * @property {(round: number) => string} pathOf
 * @property {(rows: Value[]) => Review} review
 * @property {() => Promise<boolean>} [mayGo] Asked first.
 */

export class Upload {
  #options;
  /** @type {number | null} */
  #round = null;
  /** @type {HTMLInputElement} */
  #file = make("input", { type: "file", accept: ".csv,.tsv,.txt", required: true, ariaLabel: "CSV file" });
  #button = make("button");
  #outcome = outcomeBox();
  /** Only loads have one, since they are for no round in particular. */
  #span;
  #network;

  /** @param {UploadOptions} options */
  constructor(options) {
    const { heading, advice, warning, template, fileName } = options;
    this.#options = options;
    const onsubmit = (/** @type {Event} */ event) => {
      event.preventDefault();
      this.#submit();
    };
    this.#span = options.noun === "load" ? new SpanFields(() => this.#label()) : null;
    this.#network = this.#span && new NetworkChoice("the row's network, its last one, or else all", "all carriers, unless the row names a network");
    const href = `data:text/csv;charset=utf-8,${encodeURIComponent(template)}`;
    const link = make("a", { href, download: fileName }, "Download an empty one");
    const words = make("div", make("h2", heading), make("p.faint", advice, " ", link, "."));
    /** @type {HTMLElement} */
    this.element = make(
      "form.card.stack.writes",
      { onsubmit },
      words,
      warning,
      this.#file,
      this.#network?.element,
      this.#span?.element,
      this.#button,
      this.#outcome,
    );
  }

  /**
   * Bids that were chosen for one round are not sent to the next. Complaints stay, since they are still to be mended.
   * @param {number | null} round Null if none takes such a file now.
   */
  open(round) {
    const chosen = this.#file.files?.[0];
    if (chosen && !this.#span) {
      fill(this.#outcome, make("p.wait", `${chosen.name} was not sent before the close.`));
      this.#file.value = "";
    }
    this.#round = round;
    this.#label();
    this.#file.hidden = this.#button.hidden = round === null;
    this.element.hidden = round === null && !this.#outcome.hasChildNodes();
  }

  #label() {
    const round = this.#span?.query.first_round ?? this.#round;
    fill(this.#button, this.#span?.repeats ? "Post until they are awarded" : `Send to round ${round}`);
  }

  async #submit() {
    const { noun, pathOf, mayGo } = this.#options;
    const round = this.#round;
    const file = this.#file.files?.[0];
    if (round === null || !file || (mayGo && !(await mayGo()))) return;
    // A browser will not send a file that was mended after it was chosen.
    this.#file.value = "";
    const outcome = this.#outcome;
    const span = this.#span && { ...this.#span.query, ...this.#network?.query };
    const path = pathOf(round);
    const what = span ? "Your upload of loads" : `Your upload to round ${round}`;
    const change = { what, outcome, method: "POST", path, body: file };
    // Only the user, who is shown the rows that differ, has a file replace a live load.
    let replace = false;
    const onConfirm = (/** @type {string[]} */ flags) => (replace ||= flags.includes("replace"));
    // What else the agent doubts is asked about after the preview.
    const reading = await send({ ...change, onConfirm, query: span ? { ...span, unusual: true, dry_run: true } : { revive: true, dry_run: true } });
    if (!reading) return;
    if (!span && round !== this.#round) return fill(outcome, make("p.wait", `${file.name} was not sent before the close.`));
    const review = this.#options.review(reading.rows);
    if (!(await this.#confirm(round, review, reading))) return fill(outcome, make("p.wait", "Nothing was sent."));
    const given = review.revived?.length ? { revive: true } : null;
    const sent = await send({ ...change, query: span ? { ...span, replace } : { wait_ms: 0, ...given } });
    if (!sent) return;
    const rows = reading.rows.length;
    if (!span) return fill(outcome, `${count(rows, noun)} signed for round ${round}. The table shows what is saved.`);
    const named = `${sent.ended.slice(0, SAMPLES_SHOWN).join(", ")}${sent.ended.length > SAMPLES_SHOWN ? " and more" : ""}`;
    const ended = sent.ended.length > 0 && make("p.wait", `It passed over ${count(sent.ended.length, "load")} that had ended: ${named}.`);
    const words = `${show(sent.saved)} of ${count(sent.postings, "row")} saved, with ${count(sent.new, "new load")}.`;
    fill(outcome, make(sent.status === "saved" ? "p.good" : "p.wait", words), ended);
  }

  /**
   * @param {number} round
   * @param {Review} review
   * @param {{rows: Value[], notes?: string[]}} reading
   */
  async #confirm(round, review, { rows, notes = [] }) {
    const { samples, describe, warnings, revived = [] } = review;
    const shown = samples.slice(0, SAMPLES_SHOWN).map(describe);
    const paragraphs = [
      ...warnings.map((it) => it && make("b.wait", it)),
      ...notes.map((it) => make("span.wait", withCode(it))),
      ...shown.map(([subject, words]) => make("div.held", make("p.faint", subject), make("p", words))),
      samples.length > shown.length && `… and ${show(samples.length - shown.length)} more.`,
    ];
    const first = this.#span?.query.first_round ?? round;
    const question = this.#span?.repeats
      ? `Post ${count(rows.length, "load")} until awarded?`
      : `Send ${count(rows.length, this.#options.noun)} to round ${first}?`;
    if (!(await ask(question, paragraphs, "Send the file"))) return false;
    if (revived.length === 0) return true;
    const lines = revived.map((it) => make("li", make("b", `Line ${it.row}: `), describe(it)[0]));
    const heading = `Bring back ${count(revived.length, this.#options.noun)} that you have withdrawn?`;
    return ask(heading, [make("ul.complaints", lines)], "Bring it back");
  }
}
