// A poster's own auctions, from the form to the award.

import { call, stringify } from "./api.js";
import { Fields, captionOf, fieldsOf, inWords } from "./fields.js";
import { Listing, cellsOf, columnsOf, count, fill, make, receipts, sentence, show, withUnits } from "./parts.js";
import { ask, checkPrices, outcomeBox, send, uploadForm } from "./sending.js";

// Older ones are among the results.
const ROUNDS_SHOWN = 6;
const FATES = {
  withdrawn: "Cancelled",
  key_taken: "Not listed: another auction has its key",
  equivocated: "Not listed: two versions were signed",
  too_many_keys: "Not listed: you may add no more keys of state",
  overdrawn: "Not listed: more than twice your quota was signed",
};

export class Posting {
  #program;
  #needed;
  // Those that are saved with a posting.
  #inputs;
  // The first round that takes postings, or null if none does.
  #round;
  #revision;
  // By round. Each posting has its `outputs` once there are some.
  #postings = new Map();
  #finishedRounds = new Set();
  #heading = make("div.grow");
  #listing = new Listing(this.#heading, "Only those not yet cleared");
  #panel = make("form.card.stack.writes", { id: "posting-form" });
  #title = make("h2");
  #reference = make("input", {
    name: "reference",
    required: true,
    pattern: "[0-9]+",
    inputMode: "numeric",
    autocomplete: "off",
  });
  #parameters;
  #terms;
  #button = make("button.primary");
  #outcome = outcomeBox();
  #upload = make("div");
  // The posting that the form is changing.
  #changing = null;

  constructor(element, program, needed) {
    this.#program = program;
    this.#needed = needed;
    this.#inputs = program.inputs.filter((input) => input.with_posting);
    this.#parameters = new Fields(program.posted_parameters);
    this.#terms = new Map(this.#inputs.map((input) => [input.name, new Fields(input.schema, false)]));
    this.#panel.onsubmit = (event) => {
      event.preventDefault();
      this.#post();
    };
    const section = (input) => [
      make(
        "h3",
        inWords(input.name),
        make("small.faint", input.readers ? ` (${input.readers} may read this)` : " (sealed)"),
      ),
      input.description && make("p.faint", input.description),
      make("div.fields", this.#terms.get(input.name).labels),
    ];
    const reference = make("label", "reference", this.#reference, make("small", "Any number of your own."));
    fill(
      this.#panel,
      this.#title,
      make("h3", "details", make("small.faint", " (public)")),
      make("div.fields", this.#parameters.labels, reference),
      this.#inputs.map(section),
      make("div.row", this.#button, make("button", { type: "button", onclick: () => this.#edit(null) }, "Clear")),
      this.#outcome,
    );
    fill(element, make("div.card", this.#listing.element), make("div.stack", this.#panel, this.#upload));
  }

  async follow({ window, posting_round: round, bids_revision: bids, latest_results: latest }) {
    if (round !== this.#round) this.#open(round);
    const revision = stringify([round, bids, latest]);
    if (revision === this.#revision) return;
    const last = round ?? window?.round ?? latest?.round ?? 0;
    const first = Math.max(1, last - ROUNDS_SHOWN + 1);
    for (const old of this.#postings.keys()) if (old < first) this.#postings.delete(old);
    for (let number = last; number >= first; number -= 1) {
      if (!this.#finishedRounds.has(number)) await this.#fetch(number, latest);
      this.#draw();
    }
    this.#revision = revision;
    // A file or a colleague may have used the number that the empty form suggests.
    const isStale = !this.#changing && this.#parameters.isEmpty && this.#isTaken(this.#reference.value);
    if (this.#reference.value === "" || isStale) this.#reference.value = this.#freshReference();
  }

  #isTaken(reference) {
    return this.#postings.get(this.#round)?.some((it) => String(it.reference) === String(reference) && !it.withdrawn);
  }

  async #fetch(round, latest) {
    const postings = await call(`rounds/${round}/postings`);
    const stages = latest?.round >= round ? await call(`rounds/${round}/results`) : [];
    const results = Map.groupBy(
      stages.flatMap((stage) => stage.auctions),
      (result) => result.auction,
    );
    const isCleared = stages.length === this.#program.stages.length;
    // What was amended or withdrawn after the listing is among the bids.
    const bids = postings.some((it) => it.outcome) ? await call(`rounds/${round}/bids`) : [];
    const amendments = Map.groupBy(
      bids.filter((bid) => bid.status === "saved" && bid.slot === 0),
      (bid) => bid.auction,
    );
    for (const posting of postings) {
      const own = results.get(posting.outcome?.auction) ?? [];
      posting.outputs = Object.assign({}, ...own.flatMap((result) => [result.public, result.private]));
      posting.trouble = own.map((it) => (it.guilty ? `aborted: ${it.guilty} is to blame` : it.error)).find(Boolean);
      posting.isCleared = isCleared;
      for (const bid of amendments.get(posting.outcome?.auction) ?? []) {
        if (bid.withdrawn) delete posting.inputs[bid.input];
        else posting.inputs[bid.input] = bid.value;
      }
    }
    this.#postings.set(round, postings);
    if (isCleared) this.#finishedRounds.add(round);
  }

  #open(round) {
    this.#round = round;
    this.#panel.hidden = round === null;
    // A change must not become a second auction in the next round.
    if (this.#changing) {
      const words = `Posting ${this.#changing.reference} has been listed, and your change was not sent.`;
      this.#edit(null);
      fill(this.#outcome, make("p.wait", words));
    }
    this.#label();
    fill(this.#upload, round !== null && this.#uploadForm(round));
  }

  #label() {
    fill(this.#title, this.#changing ? `Change posting ${this.#changing.reference}` : "Post an auction");
    fill(this.#button, this.#changing ? "Send the change" : `Post for round ${this.#round}`);
    this.#reference.readOnly = !!this.#changing;
  }

  #freshReference() {
    const references = [...this.#postings.values()].flat().map((it) => BigInt(it.reference));
    return references.reduce((highest, it) => (it > highest ? it : highest), 0n) + 1n;
  }

  // Fills the form from a posting, or empties it.
  #edit(posting) {
    this.#changing = posting?.round === this.#round ? posting : null;
    this.#reference.value = posting?.reference ?? this.#freshReference();
    this.#parameters.value = posting?.parameters;
    for (const [name, fields] of this.#terms) fields.value = posting?.inputs[name];
    fill(this.#outcome);
    this.#label();
    if (posting) this.#parameters.boxes[0]?.focus();
  }

  async #post() {
    const round = this.#round;
    const reference = BigInt(this.#reference.value);
    const given = [...this.#terms].filter(([, fields]) => !fields.isEmpty);
    const inputs = Object.fromEntries(given.map(([name, fields]) => [name, fields.value]));
    const parameters = this.#parameters.value;
    const body = stringify({ parameters, inputs });
    if (this.#isTaken(reference) && !this.#changing) {
      const advice = `You have a posting ${reference} for round ${round} already.`;
      if (!(await ask("Replace it?", [advice], "Replace it"))) return;
    }
    for (const { name, description } of this.#inputs.filter((input) => !(input.name in inputs))) {
      const advice = [description, "You can still give them while the auction is open."].filter(Boolean);
      if (!(await ask(`Post without ${inWords(name)}?`, advice, "Post it"))) return;
    }
    for (const input of this.#inputs.filter(({ name }) => name in inputs)) {
      const earlier = [...this.#postings.values()].flat().filter((it) => it.parameters && it.inputs[input.name] != null);
      const others = earlier.map((it) => ({ value: it.inputs[input.name], parameters: it.parameters }));
      if (!(await checkPrices(this.#program, input, { value: inputs[input.name], parameters }, others))) return;
    }
    const sent = await send(this.#outcome, this.#button, `rounds/${round}/postings/${reference}`, {
      method: "PUT",
      body,
    });
    if (!sent) return;
    this.#edit(null);
    if (BigInt(this.#reference.value) <= reference) this.#reference.value = reference + 1n;
    const saved = make("p.good", `Posting ${reference} is saved, and runs in round ${round}. You may go offline.`);
    const pending = make("p.wait", `Posting ${reference} is not saved yet. Keep your agent running until it is.`);
    fill(this.#outcome, sent.status === "saved" ? saved : pending);
  }

  #uploadForm(round) {
    const columns = [
      "reference",
      ...fieldsOf({ schema: this.#program.posted_parameters }).map((it) => captionOf(...it)),
    ];
    for (const input of this.#inputs)
      columns.push(...fieldsOf(input).map(([name, schema]) => captionOf(`${input.name}.${name}`, schema)));
    return uploadForm({
      heading: "Upload postings",
      advice: "A CSV file with a row for each auction. Columns of your own are passed over.",
      template: `${columns.join(",")},withdraw\n`,
      fileName: "postings.csv",
      round,
      path: `rounds/${round}/postings`,
      noun: "posting",
    });
  }

  #draw() {
    const rounds = [...this.#postings.keys()].sort((one, other) => other - one);
    const postings = rounds.flatMap((round) => this.#postings.get(round));
    const advice =
      this.#round === null
        ? "This rule takes no more."
        : `You can change those for round ${this.#round} until it opens.`;
    fill(this.#heading, make("h2", count(postings.length, "posting")), make("p.faint", advice));
    const { headings, keys } = columnsOf(this.#program.posted_parameters);
    this.#listing.show({
      headings: ["Ref.", ...headings, ...this.#inputs.map((input) => inWords(input.name)), "Status"],
      keys: [(it) => BigInt(it.reference), ...keys],
      items: postings,
      row: (posting) => this.#row(posting),
      words: (it) => [it.reference, ...Object.values(it.parameters ?? {})],
      isChosen: (posting) => !posting.isCleared,
      none: "You have posted nothing lately.",
    });
  }

  #row(posting) {
    const { reference, round, parameters, inputs } = posting;
    const lines = (value) =>
      Object.values(typeof value === "object" ? value : [value]).map((it) => make("div", show(it)));
    const terms = ({ name, schema }) => {
      if (!(name in inputs)) return !posting.withdrawn && make("span.wait", "none");
      return inputs[name] === null ? "not on this disk" : lines(withUnits(inputs[name], schema));
    };
    const cells = [
      [make("b", String(reference)), make("div.faint", `round\u00a0${round}`)],
      ...cellsOf(parameters, this.#program.posted_parameters),
      ...this.#inputs.map(terms),
    ];
    return make(
      "tr",
      cells.map((cell) => make("td", cell)),
      make("td.fate", this.#fate(posting), this.#actions(posting)),
    );
  }

  #fate(posting) {
    const { outcome, outputs, trouble, status, reason, earlier } = posting;
    if (trouble) return make("div.bad", sentence(trouble));
    if (outcome && outcome.fate !== "listed") return make("div.faint", FATES[outcome.fate]);
    const unsaved = status !== "saved" && [
      make("div", receipts(posting, this.#needed)),
      reason && make("div.bad", sentence(reason)),
      earlier && make("div.faint", "Unless this counts, its earlier version does."),
    ];
    if (!outcome)
      return unsaved || (posting.withdrawn ? make("div.faint", "Cancelled") : receipts(posting, this.#needed));
    if (!posting.isCleared) return [unsaved, make("div.good", `Open as auction ${outcome.auction}`)];
    const line = ({ name, schema }) =>
      make("div", make("span.faint", `${inWords(name)} `), show(withUnits(outputs[name], schema)));
    return [unsaved, this.#program.outputs.filter(({ name }) => name in outputs).map(line)];
  }

  #actions(posting) {
    const { round, reference } = posting;
    const action = (words, onclick) =>
      make("button.link.writes", { ariaLabel: `${words} ${reference}`, onclick }, words);
    const edit = () => this.#edit(posting);
    if (round !== this.#round)
      return posting.isCleared && posting.parameters && this.#round !== null && action("Post again", edit);
    if (posting.withdrawn && posting.status !== "refused") return null;
    const cancel = action("Cancel", () =>
      send(this.#outcome, cancel, `rounds/${round}/postings/${reference}?wait_ms=0`, { method: "DELETE" }),
    );
    return make("div.row", action("Change", edit), cancel);
  }
}
