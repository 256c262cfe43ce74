// Results that the agent has verified, and what they give this party.

import { call } from "./api.js";
import { Listing, count, fill, make, roundName, show, summary } from "./parts.js";

// The page knows no rule, so it takes zero, no and none to mean that nothing was won.
const isSomething = (value) =>
  value && typeof value === "object" ? Object.values(value).some(isSomething) : !!value;
const counts = (bid) =>
  bid.status === "saved" || bid.status === "contested" ? !bid.withdrawn : bid.earlier?.withdrawn === false;
const isDecided = (bid) => bid.status !== "pending" && bid.status !== "unknown" && !bid.undecided;
const tile = (number, words) => make("div.card", make("strong", show(number)), make("span.faint", words));

export class Results {
  #program;
  #needed;
  #onNews;
  #latest = null;
  // The round that the user has turned to, or null to follow the latest.
  #wanted = null;
  #shown = null;
  #element;
  #heading = make("div.grow");
  #listing = new Listing(this.#heading, "Only where I got something");

  constructor(element, program, needed, onNews) {
    this.#element = element;
    this.#program = program;
    this.#needed = needed;
    this.#onNews = onNews;
    fill(element, make("p.card.faint", "No results yet. They appear here a moment after the close."));
  }

  async follow({ latest_results: latest, bids_revision: revision }) {
    if (!latest) return;
    if (this.#latest?.round !== latest.round || this.#latest.stage !== latest.stage) this.#onNews();
    this.#latest = latest;
    const round = this.#wanted ?? latest.round;
    const key = [round, latest.round, latest.stage].join();
    const isFresh = key === this.#shown?.key && (this.#shown.isSettled || revision === this.#shown.revision);
    if (isFresh) return;
    const [stages, bids] = await Promise.all([call(`rounds/${round}/results`), call(`rounds/${round}/bids`)]);
    const over = bids.filter(
      (bid) => this.#program.inputs.find((it) => it.name === bid.input).stage < stages.length,
    );
    this.#shown = { key, revision, isSettled: over.every(isDecided) };
    this.#draw(round, stages, over);
  }

  #isMine(result) {
    return isSomething(result.private) || Object.values(result.public ?? {}).includes(this.#program.party);
  }

  #draw(round, stages, bids) {
    const turn = (to, words) => {
      const onclick = () => (this.#wanted = to === this.#latest.round ? null : to);
      return make("button", { onclick, disabled: to < 0 || to > this.#latest.round }, words);
    };
    const last = stages.at(-1);
    const title = make(
      "div.grow",
      make("h2", last ? roundName(this.#program, last) : `Round ${round}`),
      this.#proof(last),
    );
    const top = make("div.row", title, turn(round - 1, "Earlier round"), turn(round + 1, "Later round"));
    if (!last) return fill(this.#element, top);

    const results = merge(stages);
    const outputs = this.#program.outputs.filter((output) => output.stage <= last.stage);
    const byAuction = Map.groupBy(bids, (bid) => bid.auction);
    const lost = bids.filter((bid) => bid.status !== "saved");
    fill(this.#heading, make("h2", count(results.length, "result")));
    this.#list(results, outputs, byAuction);
    const warning =
      lost.length > 0 &&
      `${count(lost.length, "bid")} of yours not saved, the first in auction ${lost[0].auction}.`;
    const parts = [
      top,
      warning && make("p.card.bad", warning),
      this.#tiles(results, outputs, byAuction),
    ];
    fill(this.#element, make("div.stack", parts, make("div.card", this.#listing.element)));
  }

  #proof(results) {
    if (!results) return make("p.faint", "The agent has no results of this round.");
    const { signers, head } = results.proof;
    const words = `✓ Verified on this machine: signed by ${signers.length} operators `;
    return make(
      "p.good",
      { title: `${signers.join(", ")}\n${head}` },
      words,
      make("code.faint", head.slice(0, 16)),
    );
  }

  #tiles(results, outputs, bids) {
    const { party } = this.#program;
    const namesParty = ({ schema }) => (schema.anyOf?.[0] ?? schema).type === "string";
    const naming = ({ name }) =>
      tile(
        results.filter((it) => (it.public?.[name] ?? it.private?.[name]) === party).length,
        `with you as ${name}`,
      );
    const aborted = results.filter((result) => result.guilty).length;
    return make(
      "div.tiles",
      tile([...bids.values()].filter((own) => own.some(counts)).length, "with a bid of yours"),
      outputs.filter(namesParty).map(naming),
      outputs.some((output) => !output.public) &&
        tile(results.filter((it) => it.private).length, "with private outputs for you"),
      aborted > 0 && tile(aborted, "aborted"),
    );
  }

  #list(results, outputs, bids) {
    const { party, parameters } = this.#program;
    // A column for each output that is public, or that this party got somewhere.
    const columns = outputs.filter(
      (output) => output.public || results.some((it) => output.name in (it.private ?? {})),
    );
    const cell = (result, output) => {
      const value = (output.public ? result.public : result.private)?.[output.name];
      return make("td", value === party ? make("span.badge", "you") : show(value));
    };
    const row = (result) =>
      make(
        this.#isMine(result) ? "tr.marked" : "tr",
        [String(result.auction), ...Object.values(result.parameters).map((value) => show(value))].map((it) =>
          make("td", it),
        ),
        result.guilty
          ? make("td.bad", { colSpan: columns.length }, `Aborted: ${result.guilty} is to blame`)
          : columns.map((output) => cell(result, output)),
        summary(bids.get(result.auction), this.#needed).map((it) => make("td", it)),
      );
    const heading = (output) => [output.name, !output.public && make("small", " private")];
    this.#listing.show({
      headings: [
        "Auction",
        ...Object.keys(parameters.properties),
        ...columns.map(heading),
        "Your bid",
        "Receipts",
      ],
      items: results,
      row,
      words: (it) => [it.auction, ...Object.values(it.parameters), ...Object.values(it.public ?? {})],
      isChosen: (result) => this.#isMine(result),
      none: "You took no part in this round.",
    });
  }
}

// One result for each auction, with the outputs of all its stages.
function merge(stages) {
  const both = (earlier, later) => (earlier || later) && { ...earlier, ...later };
  const merged = new Map();
  for (const result of stages.flatMap((stage) => stage.auctions)) {
    const earlier = merged.get(result.auction);
    const outputs = {
      public: both(earlier?.public, result.public),
      private: both(earlier?.private, result.private),
    };
    merged.set(result.auction, { ...result, ...outputs, guilty: earlier?.guilty ?? result.guilty });
  }
  return [...merged.values()].sort((one, other) => one.auction - other.auction);
}
