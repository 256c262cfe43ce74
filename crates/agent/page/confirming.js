// The auctions that are offered to this party, to confirm or drop, and those for which it can stand by.

/** @import { Bid, OfferedAuction, Program, Schema, Status } from "./types.js" */

import { call } from "./api.js";
import { Listing, cellsOf, columnsOf, count, fill, make, receipts, refill, showBid, timeLeft, withSchemas } from "./parts.js";
import { learnNames, showProfile } from "./profiles.js";
import { ask } from "./questions.js";
import { outcomeBox, send } from "./sending.js";

// Another device of the party may answer without the agent hearing of it.
const RECHECK_MS = 15_000;
const OURS = { yes: "Confirm", no: "Drop", said: ["Dropping", "Confirmed"], silent: "Offered to you" };
const OTHERS = { yes: "Stand by", no: "Pass", said: ["Passed", "Standing by"], silent: "Not offered to you" };

/**
 * What an offer's row says of its answer. Only one that is saved is called given.
 * @param {OfferedAuction} offer
 * @param {typeof OURS} words
 */
function describeAnswer({ answer }, words) {
  if (!answer || (answer.withdrawn && answer.status === "saved")) return words.silent;
  if (answer.status !== "saved") return answer.status === "pending" ? "Your answer is not saved yet" : "Answer again";
  return answer.value == null ? "Answered on another device, which alone shows how. To be sure, answer here" : words.said[Number(answer.value)];
}

export class Confirming {
  #program;
  #needed;
  #notice;
  #noticeWords = make("strong");
  /** The page's own clock scrolls out of sight, and the notice does not. */
  #clock = make("span", { role: "timer" });
  #open = make("button.link");
  /**
   * The round that takes answers now.
   * @type {number | null}
   */
  #round = null;
  /** @type {OfferedAuction[] | null} */
  #offers = null;
  #shown = "";
  #recheckAt = 0;
  #heading = make("div");
  #forAll = make("div.row.for-all");
  #outcome = outcomeBox();
  #listing = new Listing(make("div.grow", this.#heading), "Only those offered to me");

  /**
   * @param {HTMLElement} element
   * @param {HTMLElement} notice It is above every view, since no answer drops a load.
   * @param {Program} program
   * @param {number} needed
   * @param {() => void} onOpen
   */
  constructor(element, notice, program, needed, onOpen) {
    this.#program = program;
    this.#needed = needed;
    this.#notice = notice;
    this.#open.onclick = onOpen;
    fill(notice, this.#noticeWords, " ", this.#clock, " ", this.#open);
    fill(this.#listing.tools, this.#forAll);
    fill(element, make("div.card", this.#listing.element, this.#outcome));
    this.#draw();
  }

  /** @param {Status} status */
  keepUp({ window }) {
    const round = window && window.stage === this.#program.confirming_stage ? window.round : null;
    const left = window?.closes_in_ms;
    fill(this.#clock, left != null && `${timeLeft(Math.ceil(left / 1000))} left.`);
    if (round === this.#round) return;
    this.#round = round;
    this.#offers = null;
    this.#shown = "";
    fill(this.#outcome);
    this.#draw();
  }

  /** @param {Status} status */
  async follow({ bids_revision: revision }) {
    const round = this.#round;
    if (round === null || (this.#shown === `${round} ${revision}` && performance.now() < this.#recheckAt)) return;
    // The board has the agent check this round's bids with the operators, and tells of any that fail.
    /** @type {OfferedAuction[]} */
    const offers = await call(`rounds/${round}/offered?unchecked=true`);
    if (round !== this.#round) return;
    learnNames(Object.fromEntries(offers.flatMap((it) => Object.entries(it.profiles ?? {}))));
    this.#offers = offers.sort((one, other) => Number(this.#isOurs(other)) - Number(this.#isOurs(one)));
    this.#shown = `${round} ${revision}`;
    this.#recheckAt = performance.now() + RECHECK_MS;
    this.#draw();
  }

  /** @param {OfferedAuction} offer */
  #isOurs({ offered }) {
    return offered === this.#program.party;
  }

  /**
   * @param {OfferedAuction[]} offers All are offered to this party, or all to others.
   * @param {OfferedAuction[]} due Those of them that have no answer.
   */
  #warning(offers, due) {
    const auctions = count(due.length, "auction");
    if (due.some((it) => this.#isOurs(it))) return `${auctions} offered to you will be dropped at the close, unless you confirm.`;
    if (due.length > 0) return `${auctions} offered to others may still go to you, if you stand by before the close.`;
    const unsaved = offers.filter((it) => it.answer?.status !== "saved").length;
    return unsaved > 0 ? `Not saved yet: ${count(unsaved, "answer")}.` : "You have answered every offer.";
  }

  #draw() {
    const offers = this.#offers ?? [];
    const open = offers.filter((it) => !it.answer || it.answer.withdrawn || it.answer.status === "refused");
    const due = open.filter((it) => this.#isOurs(it));
    const ours = offers.filter((it) => this.#isOurs(it));
    const others = open.filter((it) => !this.#isOurs(it));
    // It stays after the last answer, or the rows would jump under the pointer.
    fill(this.#noticeWords, ours.length > 0 ? this.#warning(ours, due) : this.#warning(offers, others));
    fill(this.#open, ours.length > 0 ? "Confirm or drop" : "Stand by or pass");
    this.#notice.hidden = offers.length === 0;
    fill(
      this.#heading,
      make("h2", this.#offers ? `${count(ours.length, "auction")} offered to you` : "Offered to you"),
      make("p.faint", "No answer is a drop. Stand by on the others, and you may get one that is dropped."),
    );
    refill(this.#forAll, offers.length > 0 ? [this.#all(OURS, due), this.#all(OTHERS, others)] : []);
    const { headings, keys } = columnsOf(this.#program.parameters);
    const waiting = this.#round === null ? "Offers come a moment after the bidding closes." : "Waiting for the offers…";
    const hasPartners = offers.some((it) => this.#partners(it).length > 0);
    this.#listing.show({
      headings: ["Auction", ...headings, "Your bid", ...(hasPartners ? ["Trading with"] : []), "Status", "Answer"],
      keys: [(/** @type {OfferedAuction} */ it) => it.auction, ...keys],
      items: offers,
      row: (/** @type {OfferedAuction} */ it) => this.#row(it, hasPartners),
      words: (/** @type {OfferedAuction} */ it) => [it.auction, ...Object.values(it.parameters)],
      isChosen: (/** @type {OfferedAuction} */ it) => this.#isOurs(it),
      none: this.#offers ? "Nothing needs your answer in this round." : waiting,
    });
  }

  /**
   * @param {typeof OURS} words
   * @param {OfferedAuction[]} offers
   */
  #all({ yes }, offers) {
    const round = this.#round;
    const label = `${yes}: all ${offers.length.toLocaleString("en")} unanswered`;
    const onclick = async () => {
      const warning = "You may win every one of them, whatever the search shows.";
      if (await ask(`${label}?`, [warning], yes)) this.#answer(round, offers, "confirm");
    };
    return make("button.writes", { onclick, disabled: offers.length === 0 }, label);
  }

  /**
   * The other parties that the auction names, if they have profiles.
   * @param {OfferedAuction} offer
   */
  #partners({ profiles = {} }) {
    return Object.entries(profiles).filter(([party]) => party !== this.#program.party);
  }

  /**
   * @param {OfferedAuction} offer
   * @param {boolean} hasPartners Whether the table has a column for them.
   */
  #row(offer, hasPartners) {
    const { auction, parameters, bids, answer } = offer;
    const round = this.#round;
    const words = this.#isOurs(offer) ? OURS : OTHERS;
    /** @type {(label: string, verb: string) => HTMLElement} */
    const button = (label, verb) => {
      const onclick = () => this.#answer(round, [offer], verb);
      return make("button.writes", { ariaLabel: `${label} ${auction}`, onclick }, label);
    };
    const status = [make("div", describeAnswer(offer, words)), answer && receipts(answer, this.#needed)];
    // Only the rule knows which of them counts, so each is shown in full.
    const offered = withSchemas(this.#program, bids).flatMap((/** @type {Bid & { schema: Schema }} */ bid) => {
      const versions = [bid, ...(bid.undecided ?? []), ...(bid.earlier ? [bid.earlier] : [])];
      const counting = versions.filter((it) => !it.withdrawn && it.status !== "refused");
      return counting.map((it) => make("div", showBid({ ...bid, ...it })));
    });
    const cells = [
      String(auction),
      ...cellsOf(parameters, this.#program.parameters),
      offered.length > 0 && make("div.offers", offered),
      ...(hasPartners ? [this.#partners(offer).map(showProfile)] : []),
    ];
    return make(
      this.#isOurs(offer) ? "tr.marked" : "tr",
      cells.map((cell) => make("td", cell)),
      make("td.answer", status),
      make("td.answer", make("div.row", button(words.yes, "confirm"), button(words.no, "drop"))),
    );
  }

  /**
   * @param {number | null} round That in which the user saw these auctions.
   * @param {OfferedAuction[]} offers
   * @param {string} verb
   */
  #answer(round, offers, verb) {
    const which = offers.length === 1 ? `auction ${offers[0].auction}` : count(offers.length, "auction");
    send({
      what: `Your answer in round ${round}, ${which}`,
      outcome: this.#outcome,
      method: "POST",
      path: `rounds/${round}/${verb}`,
      query: { wait_ms: 0 },
      body: JSON.stringify(offers.map((it) => it.auction)),
    });
  }
}
