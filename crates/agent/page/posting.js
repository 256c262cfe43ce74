// A poster's own auctions, from the form to the award.

/** @import * as api from "./types.js" */

import { call, stringify } from "./api.js";
import { announceSetbacks } from "./failures.js";
import { inWords } from "./fields.js";
import { SpanFields, TO_BE_CANCELLED, cancelLoad, isLive } from "./loads.js";
import { doubtsOfRows } from "./outliers.js";
import { Listing, brief, cellsOf, columnsOf, count, fill, make, nameOf, receipts, required, sentence, show, withUnits } from "./parts.js";
import { PostingForm } from "./posting-form.js";
import { ask } from "./questions.js";
import { outcomeBox, send } from "./sending.js";
import { Upload } from "./upload.js";

// Older ones are among the awards.
const ROUNDS_SHOWN = 6;
// Another folder of the party may post without the agent hearing of it.
const RECHECK_MS = 15_000;

const DOUBTS_OF_LOADS = { repost: true, unrecorded: true, unusual: true };
const DOUBTS = { ...DOUBTS_OF_LOADS, replace: true, reaward: true, revive: true };

/** @type {Record<string, string>} */
const FATES = {
  withdrawn: "Cancelled",
  key_taken: "Not listed: another auction has its key",
  equivocated: "Not listed: two versions were signed",
  too_many_keys: "Not listed: you may add no more keys of state",
  overdrawn: "Not listed: more than twice your quota was signed",
  void: "Not listed: the exchange has lost it with its disks",
  retired: "Not listed: the rule is retired",
  unknown: "It may have run: look among your awards",
};

/**
 * A posting, with what has become of it. `parameters` and `inputs` are those that a withdrawal took back, if it is one.
 * @typedef {api.Posting & {outputs: api.Values, guilty?: string | null, isCleared: boolean}} Row
 */

/**
 * The agent ends expired loads by withdrawing a reference that was never posted, and is too long for a number.
 * @param {Row} row
 */
const isNoExpiryMark = ({ reference, withdrawn, parameters }) =>
  typeof reference === "number" || !withdrawn || parameters != null;

/** @param {api.Load["state"]} state */
const mayBeAwarded = (state) => state === "awarded" || state === "unknown";

export class Posting {
  #program;
  #schema;
  #needed;
  #showAuction;
  /** Those that are saved with a posting. */
  #inputs;
  /**
   * The first round that takes postings, or null if none does.
   * @type {number | null | undefined}
   */
  #round;
  /** Whether that round takes only loads until this window is over. */
  #isEarly = false;
  /** The round that takes bids or answers now. */
  #openRound = 0;
  #revision = "";
  /** @type {number | undefined} */
  #signedRevision;
  #isRefreshing = false;
  /**
   * For each round, the last list that the agent gave.
   * @type {Map<number, api.Posting[]>}
   */
  #newest = new Map();
  /** @type {Map<number, Row[]>} */
  #byRound = new Map();
  /** @type {Set<number>} */
  #finishedRounds = new Set();
  #heading = make("div.grow");
  #listing = new Listing(this.#heading, "Only those not yet cleared");
  #doubt = make("p.wait", { hidden: true }, "Not checked with the operators. Another folder of yours may have posted.");
  #outcome = outcomeBox();
  #form;
  #upload;

  /**
   * @param {HTMLElement} element
   * @param {api.Program & {posted_parameters: api.RecordSchema}} program
   * @param {number} needed How many receipts save a posting.
   * @param {(place: {round: number, auction: number}) => void} showAuction
   */
  constructor(element, program, needed, showAuction) {
    this.#program = program;
    this.#schema = program.posted_parameters;
    this.#needed = needed;
    this.#showAuction = showAuction;
    this.#inputs = program.inputs.filter((input) => input.with_posting);
    this.#form = new PostingForm(program, this.#inputs, (input) => priced(this.#rows(), input));
    this.#upload = new Upload({
      heading: "Upload postings",
      advice: "A CSV file with a row for each auction.",
      template: program.posting_csv_template ?? "",
      fileName: "postings.csv",
      noun: "posting",
      span: new SpanFields(),
      pathOf: (round) => `rounds/${round}/postings`,
      doubts: (areLoads) => (areLoads ? DOUBTS_OF_LOADS : DOUBTS),
      review: (rows) => this.#review(rows),
    });
    const list = make("div.card", this.#listing.element);
    fill(this.#listing.tools, this.#outcome);
    // On a narrow screen the forms come first.
    const skip = make("button.link.narrow.writes", { onclick: () => list.scrollIntoView() }, "Skip to your postings");
    fill(element, list, make("div.stack.first", skip, this.#form.element, this.#upload.element));
  }

  /**
   * Shows what has been signed, even while `follow` waits for the operators.
   * @param {api.Status} status
   */
  async keepUp({ bids_revision: revision, latest_results: latest }) {
    if (this.#isRefreshing || revision === this.#signedRevision) return;
    this.#isRefreshing = true;
    try {
      for (const round of [...this.#byRound.keys()].filter((it) => it >= this.#openRound)) {
        await this.#fetch(round, latest, false);
        this.#draw();
      }
      this.#signedRevision = revision;
    } catch (problem) {
      // A failed request is made again at the next look.
      if (problem instanceof Error) reportError(problem);
    }
    this.#isRefreshing = false;
  }

  /** @param {api.Status} status */
  async follow(status) {
    const { cluster, window, posting_round: offered, last_round: lastRound, latest_results: latest } = status;
    // Terms can be sent only for a round that has opened.
    const later = window && window.stage > 0 && window.round + 2 <= (lastRound ?? Infinity) ? window.round + 2 : null;
    const round = offered ?? later;
    const isEarly = round !== offered;
    if (round !== this.#round || isEarly !== this.#isEarly) {
      this.#round = round;
      this.#isEarly = isEarly;
      this.#form.open(round, isEarly);
      this.#upload.open(round, isEarly);
    }
    this.#openRound = window?.round ?? Infinity;
    const changes = [status.bids_revision, status.loads_revision, Math.floor(performance.now() / RECHECK_MS)];
    const revision = stringify([cluster, round, window?.round, lastRound, latest, changes]);
    if (revision === this.#revision) return;
    const isChecked = cluster === "connected";
    this.#doubt.hidden = isChecked;
    // A retirement drops the postings for the round after its last.
    const last = lastRound === null ? (round ?? latest?.round ?? 0) : lastRound + 1;
    const first = Math.max(1, last - ROUNDS_SHOWN + 1);
    for (const old of this.#byRound.keys()) if (old < first) this.#byRound.delete(old);
    let isWhole = true;
    for (let number = last; number >= first; number -= 1) {
      if (this.#finishedRounds.has(number)) continue;
      if (!(await this.#fetch(number, latest, isChecked))) isWhole = false;
      this.#draw();
    }
    this.#draw();
    /** @type {api.LoadList} */
    const { loads: highest } = await call("loads?limit=1");
    if (isWhole) this.#revision = revision;
    this.#form.noteTaken([...this.#rows(), ...highest].map((it) => BigInt(it.reference)));
  }

  /** The latest round's first. */
  #rows() {
    return [...this.#byRound].sort(([one], [other]) => other - one).flatMap(([, rows]) => rows);
  }

  /**
   * False if a later list of the round has overtaken this one.
   * @param {number} round
   * @param {api.Window | null} latest
   * @param {boolean} isChecked Whether the agent is to ask the operators what other folders have sent.
   */
  async #fetch(round, latest, isChecked) {
    /** @type {api.Posting[]} */
    const postings = await call(`rounds/${round}/postings?unchecked=${!isChecked}`);
    this.#newest.set(round, postings);
    announceSetbacks("posting", round, postings);
    /** @type {{auctions: api.AuctionResult[]}[]} */
    const stages = latest && latest.round >= round ? await call(`rounds/${round}/results`) : [];
    const allResults = stages.flatMap((stage) => stage.auctions);
    const results = Map.groupBy(allResults, (result) => result.auction);
    const isCleared = stages.length === this.#program.stages.length;
    // What was amended or withdrawn after the listing is among the bids.
    /** @type {(api.Bid & {earlier: api.Bid | null})[]} */
    const bids = postings.some((it) => it.outcome) ? await call(`rounds/${round}/bids?unchecked=${!isChecked}`) : [];
    if (this.#newest.get(round) !== postings) return false;
    this.#newest.delete(round);
    const amendments = Map.groupBy(bids, (bid) => bid.auction);
    const rows = postings.map((posting) => {
      const auction = posting.outcome?.auction ?? -1;
      const own = results.get(auction) ?? [];
      const { parameters, inputs } = (posting.withdrawn && posting.cancelled) || posting;
      for (const bid of amendments.get(auction) ?? []) {
        const counting = bid.status === "saved" || bid.status === "contested" ? bid : bid.earlier;
        if (!counting || bid.slot > 0) continue;
        if (counting.withdrawn) delete inputs[bid.input];
        else inputs[bid.input] = counting.value;
      }
      const outputs = Object.assign({}, ...own.flatMap((result) => [result.public, result.private]));
      return { ...posting, parameters, inputs, outputs, guilty: own.find((it) => it.guilty)?.guilty, isCleared };
    });
    this.#byRound.set(round, rows.filter(isNoExpiryMark));
    if (isCleared) this.#finishedRounds.add(round);
    return true;
  }

  /**
   * What the user should know of a file's rows before they are sent.
   * @param {(api.PostingContent & {row: number, reference: number})[]} rows
   */
  #review(rows) {
    const posts = rows.filter((it) => it.parameters);
    const cancelled = rows.length - posts.length;
    const ofInputs = this.#inputs.flatMap((input) => {
      const without = posts.filter((it) => !(input.name in it.inputs));
      const lack = `It has ${count(without.length, "posting")} without ${inWords(input.name)}`;
      return [
        without.length > 0 && `${lack}, the first on line ${without[0].row}.`,
        ...doubtsOfRows(this.#program, input, priced(posts, input), priced(this.#rows(), input)),
      ];
    });
    return {
      samples: posts,
      describe: (/** @type {typeof posts[0]} */ it) => [
        `Posting ${it.reference}: ${brief(it.parameters, this.#schema)}`,
        this.#inputs.map(({ name, schema }) => show(withUnits(it.inputs[name], schema))).join(" · "),
      ],
      warnings: [cancelled > 0 && `It cancels ${count(cancelled, "posting")}.`, ...ofInputs],
    };
  }

  #draw() {
    const rows = this.#rows();
    this.#form.follow(rows);
    const advice =
      this.#round === null
        ? "This rule takes no more."
        : `You can change those for round ${this.#round} until it opens.`;
    fill(this.#heading, make("h2", count(rows.length, "posting")), make("p.faint", advice), this.#doubt);
    const { headings, keys } = columnsOf(this.#schema);
    this.#listing.show({
      headings: ["Ref.", ...headings, ...this.#inputs.map((input) => inWords(input.name)), "Status"],
      keys: [(/** @type {Row} */ it) => BigInt(it.reference), ...keys],
      items: rows,
      row: (/** @type {Row} */ it) => this.#row(it),
      words: (/** @type {Row} */ it) => [it.reference, ...Object.values(it.parameters ?? {})],
      isChosen: (/** @type {Row} */ it) => !it.isCleared,
      none: "You have posted nothing lately.",
    });
  }

  /** @param {Row} posting */
  #row(posting) {
    const { reference, round, parameters, inputs, withdrawn, status } = posting;
    /** @param {api.Input} input */
    const terms = ({ name, schema }) => {
      if (!(name in inputs)) return !withdrawn && make("span.wait", "none");
      if (inputs[name] === null) return "not on this disk";
      const value = withUnits(inputs[name], schema);
      return Object.values(typeof value === "object" ? value : [value]).map((it) => make("div", show(it)));
    };
    const cells = [
      [make("b", String(reference)), make("div.faint", `round\u00a0${round}`)],
      ...cellsOf(parameters, this.#schema),
      ...this.#inputs.map(terms),
    ];
    return make(
      withdrawn && status === "saved" ? "tr.faint" : "tr",
      cells.map((cell) => make("td", cell)),
      make("td.fate", this.#fate(posting), make("div.row", this.#actions(posting))),
    );
  }

  /** @param {Row} posting */
  #awaitsAnswer({ outputs, isCleared }) {
    return this.#program.confirming_stage !== null && !isCleared && "offered" in outputs;
  }

  /**
   * What earlier auctions have made of a reference, unless all have ended without an award.
   * @param {Row} posting
   * @returns {api.Load["state"] | undefined}
   */
  #stateBefore({ reference, round }) {
    const parties = this.#program.outputs.filter((it) => it.public && required(it.schema).format === "party");
    const winner = parties.length === 1 ? parties[0].name : "winner";
    const earlier = this.#rows().filter((it) => it.reference === reference && it.round < round);
    if (earlier.some((it) => it.outputs[winner])) return "awarded";
    if (earlier.some((it) => it.outcome?.fate === "unknown")) return "unknown";
    /** @param {Row} row */
    const mayRun = (row) => (row.outcome ? row.outcome.fate === "listed" : !row.withdrawn && row.status !== "refused");
    return earlier.some((it) => mayRun(it) && !it.isCleared) ? "open" : undefined;
  }

  /** @param {Row} posting */
  #fate(posting) {
    const { outcome, outputs, guilty, status, reason, earlier, withdrawn, load, round } = posting;
    if (guilty) return make("div.bad", `Aborted: ${guilty} is to blame.`);
    if (withdrawn && status === "saved" && reason) return make("div", sentence(reason));
    // An auction of an earlier round may still award the load, which may be another folder's.
    const state = withdrawn && outcome?.fate !== "listed" && (load ?? this.#stateBefore(posting));
    if (state) {
      if (isLive(state)) return make("div.wait", TO_BE_CANCELLED);
      // This took back a posting of its own round, which may have been meant for a second award.
      if (mayBeAwarded(state) && !load && posting.cancelled && (outcome ? outcome.fate === "withdrawn" : status === "saved"))
        return [make("div", "Cancelled"), make("div.wait", "Its earlier run stands: look among your awards")];
      if (mayBeAwarded(state)) return make("div.bad", "Too late to cancel: look among your awards");
      if (state === "expired") return make("div", "Expired");
    }
    if (outcome && outcome.fate !== "listed") return make("div", FATES[outcome.fate] ?? `Not listed: ${outcome.fate}`);
    const unsaved = status !== "saved" && [
      make("div", withdrawn && "To be cancelled: ", receipts(posting, this.#needed)),
      reason && make("div.bad", sentence(reason)),
      earlier && make("div.faint", "Unless this counts, its earlier version does."),
    ];
    if (!outcome) return unsaved || (withdrawn ? make("div", "Cancelled") : receipts(posting, this.#needed));
    if (this.#awaitsAnswer(posting))
      return make("div.wait", outputs.offered ? `Offered to ${nameOf(outputs.offered)}, to confirm` : "Offered to nobody");
    if (round > this.#openRound) return [unsaved, make("div.wait", `Listed as auction ${outcome.auction}, after this window`)];
    if (!posting.isCleared) return [unsaved, make("div.good", `Open as auction ${outcome.auction}`)];
    const given = this.#program.outputs.filter(({ name }) => name in outputs);
    const lines = given.map(({ name, schema }) =>
      make("div", make("span.faint", `${inWords(name)} `), show(withUnits(outputs[name], schema))),
    );
    return [unsaved, lines];
  }

  /** @param {Row} posting */
  #actions(posting) {
    const { round, reference, parameters, outcome, withdrawn, status, isCleared, load } = posting;
    /**
     * @param {string} words
     * @param {() => void} onclick
     */
    const action = (words, onclick) =>
      make("button.link.writes", { ariaLabel: `${words} ${reference}`, onclick }, words);
    const again = parameters && this.#round !== null && action("Post again", () => this.#postAgain(posting));
    const cancelsLoad = load && action("Cancel", () => cancelLoad(posting, this.#schema, this.#outcome));
    if (load && !isLive(load)) return !mayBeAwarded(load) && again;
    if (load && (withdrawn || isCleared)) return isCleared && again;
    if (load && (!outcome || round > this.#openRound || this.#awaitsAnswer(posting))) return cancelsLoad;
    if (round === this.#round) {
      const cancel = action("Cancel", () => this.#cancel(posting));
      if (!withdrawn) return [action("Change", () => this.#form.change(posting)), cancel];
      return status === "saved" || status === "pending" ? again : cancel;
    }
    const auction = outcome?.auction;
    if (isCleared || (outcome && auction == null)) return again;
    if (this.#awaitsAnswer(posting) || round > this.#openRound) return false;
    const inputs = this.#inputs.map((it) => inWords(it.name)).join(" and ");
    const mayAmend = auction != null && inputs !== "";
    return [mayAmend && action(`Amend ${inputs}`, () => this.#showAuction({ round, auction })), cancelsLoad];
  }

  /** @param {Row} posting */
  async #postAgain(posting) {
    if (!posting.load) return this.#form.copy(posting);
    // An old round's rows are not fetched again, and the load may have moved on.
    const { reference } = posting;
    const what = `Your load ${reference}`;
    const load = await send({ what, outcome: this.#outcome, method: "GET", path: `loads/${reference}` });
    if (!load) return;
    if (isLive(load.state)) fill(this.#outcome, make("p.wait", `Load ${reference} has not ended: look under My loads.`));
    else if (mayBeAwarded(load.state))
      fill(this.#outcome, make("p.bad", `Load ${reference} is awarded, or may be: look among your awards.`));
    else this.#form.copyAsNew(posting);
  }

  /** @param {Row} posting */
  async #cancel({ round, reference, parameters }) {
    if (!(await ask(`Cancel posting ${reference}?`, [brief(parameters, this.#schema)], "Cancel the posting"))) return;
    this.#form.forget(reference);
    const what = `The cancellation of your posting ${reference} for round ${round}`;
    const path = `rounds/${round}/postings/${reference}`;
    send({ what, outcome: this.#outcome, method: "DELETE", path, query: { wait_ms: 0 } });
  }
}

/**
 * The postings that give an input, each with its value.
 * @template {api.PostingContent} T
 * @param {T[]} postings
 * @param {api.Input} input
 */
function priced(postings, { name }) {
  return postings.flatMap((it) =>
    it.parameters && it.inputs[name] != null ? [{ ...it, parameters: it.parameters, value: it.inputs[name] }] : [],
  );
}
