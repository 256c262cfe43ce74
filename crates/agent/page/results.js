// Results that the agent has verified, and what they give this party.

import { call } from "./api.js";
import { announceSetbacks } from "./failures.js";
import { inWords } from "./fields.js";
import {
  Listing,
  cellsOf,
  columnsOf,
  count,
  described,
  fill,
  isAnswer,
  make,
  required,
  roundName,
  show,
  summary,
  withSchemas,
  withUnits,
} from "./parts.js";
import { learnNames } from "./profiles.js";
import { saveFile } from "./sending.js";

// The page knows no rule, so it takes zero, no and none to mean that nothing was won.
function isSomething(value) {
  if (value && typeof value === "object") return Object.values(value).some(isSomething);
  return !!value && !/^0(\.0+)?$/.test(value);
}
const counts = (bid) =>
  bid.status === "saved" || bid.status === "contested" ? !bid.withdrawn : bid.earlier?.withdrawn === false;
const isDecided = (bid) => bid.status !== "pending" && bid.status !== "unknown" && !bid.undecided;
const tile = (number, words) => make("div.card", make("strong", show(number)), make("span.faint", words));

export class Results {
  #program;
  #needed;
  #onNews;
  #latest = null;
  #hasLooked = false;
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
    const isFirstLook = !this.#hasLooked;
    this.#hasLooked = true;
    if (!latest) return;
    const isNews = this.#latest?.round !== latest.round || this.#latest.stage !== latest.stage;
    if (isNews && !isFirstLook) this.#onNews();
    if (isNews || this.#element.hidden) this.#wanted = null;
    this.#latest = latest;
    const round = this.#wanted ?? latest.round;
    const key = [round, latest.round, latest.stage].join();
    const isFresh = key === this.#shown?.key && (this.#shown.isSettled || revision === this.#shown.revision);
    if (isFresh) return;
    const [stages, bids] = await Promise.all([call(`rounds/${round}/results`), call(`rounds/${round}/bids`)]);
    learnNames(Object.fromEntries(stages.flatMap((it) => it.auctions).flatMap((it) => Object.entries(it.profiles ?? {}))));
    announceSetbacks("bid", round, bids);
    const over = bids.filter(
      (bid) => this.#program.inputs.find((it) => it.name === bid.input).stage < stages.length,
    );
    this.#shown = { key, revision, isSettled: over.every(isDecided) };
    this.#draw(round, stages, withSchemas(this.#program, over));
  }

  #isMine(result) {
    // Once the answers are in, to have been offered a load or to have dropped it is to have got nothing.
    if (this.#program.confirming_stage !== null && result.stage >= this.#program.confirming_stage)
      return { ...result.public, ...result.private }.winner === this.#program.party || isSomething(gains(result));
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
    const isOfGroup = (bid) => this.#program.inputs.find((it) => it.name === bid.input).of_group;
    const isBid = (bid) => !isOfGroup(bid) && !isAnswer(this.#program, { name: bid.input });
    const byAuction = Map.groupBy(bids.filter(isBid), (bid) => bid.auction);
    const lost = bids.filter((bid) => bid.status !== "saved");
    fill(this.#heading, make("h2", count(results.length, "result")));
    this.#list(results, outputs, byAuction, bids.filter(isOfGroup));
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
    if (results.lost) return make("p.bad", "The exchange lost disks, and has no such results. There may have been awards.");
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
    const namesParty = ({ schema }) => required(schema).format === "party";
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

  // Files for `bulkhead verify`. An award has one for each stage with private outputs, or else for the last.
  #downloads({ round, stage, privateStages, auction }, bids) {
    const { stages } = this.#program;
    const button = (words, kind, path = kind) => {
      const onclick = () => saveFile(`rounds/${round}/proofs/${auction}/${path}`, `${kind}-round-${round}-auction-${auction}.json`);
      return make("button.link", { onclick }, words);
    };
    const award = (it) => button(stages.length > 1 ? `Result of ${stages[it]}` : "Result", "result", `award?stage=${it}`);
    return [
      (privateStages.length > 0 ? privateStages : [stage]).map(award),
      bids.some((bid) => bid.status === "saved") && button("Receipts", "bids"),
    ];
  }

  #list(results, outputs, bids, ofGroups) {
    const { party, parameters } = this.#program;
    // A column for each output that is public, or that this party got somewhere.
    const columns = outputs.filter(
      (output) => output.public || results.some((it) => output.name in (it.private ?? {})),
    );
    const cell = (result, output) => {
      const value = (output.public ? result.public : result.private)?.[output.name];
      return make("td", value === party ? make("span.badge", "you") : show(withUnits(value, output.schema)));
    };
    // What is given for a whole group travels in its first auction, and so brings that one's result.
    const own = ({ auction }) => {
      const carried = !bids.has(auction) && ofGroups.find((it) => it.auction === auction);
      if (carried) return [make("span.faint", `none; it only carried your ${inWords(carried.input)}`), ""];
      return summary(bids.get(auction), this.#needed);
    };
    const row = (result) =>
      make(
        this.#isMine(result) ? "tr.marked" : "tr",
        make("td", String(result.auction)),
        cellsOf(result.parameters, parameters).map((it) => make("td", it)),
        result.guilty
          ? make("td.bad", { colSpan: columns.length }, `Aborted: ${result.guilty} is to blame`)
          : columns.map((output) => cell(result, output)),
        own(result).map((it) => make("td", it)),
        make("td.proofs", this.#downloads(result, bids.get(result.auction) ?? [])),
      );
    const heading = (output) => [described(output.name, output), !output.public && make("small", " private")];
    this.#listing.show({
      headings: [
        "Auction",
        ...columnsOf(parameters).headings,
        ...columns.map(heading),
        "Your bid",
        "Receipts",
        "Proof",
      ],
      keys: [(result) => result.auction, ...columnsOf(parameters).keys],
      items: results,
      row,
      words: (it) => [it.auction, ...Object.values(it.parameters), ...Object.values({ ...it.public, ...it.private })],
      isChosen: (result) => this.#isMine(result),
      none: "You took no part in this round.",
    });
  }
}

// Its private outputs, but for those that say who was offered the load or dropped it.
function gains(result) {
  return { ...result.private, offered: null, dropped: null };
}

// One result for each auction, with the outputs of all its stages.
function merge(stages) {
  const both = (earlier, later) => (earlier || later) && { ...earlier, ...later };
  const merged = new Map();
  const all = stages.flatMap(({ round, stage, auctions }) => auctions.map((it) => ({ ...it, round, stage })));
  for (const result of all) {
    const earlier = merged.get(result.auction);
    const outputs = {
      public: both(earlier?.public, result.public),
      private: both(earlier?.private, result.private),
      privateStages: [...(earlier?.privateStages ?? []), ...(result.private ? [result.stage] : [])],
    };
    merged.set(result.auction, { ...result, ...outputs, guilty: earlier?.guilty ?? result.guilty });
  }
  return [...merged.values()].sort((one, other) => one.auction - other.auction);
}
