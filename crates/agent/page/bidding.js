// The open auctions, a form for one bid, and the upload of many.

import { call } from "./api.js";
import { BidForm, exposure } from "./bid-form.js";
import { announceSetbacks } from "./failures.js";
import { fieldsOf, inWords } from "./fields.js";
import { covers, describeScope } from "./limits.js";
import { doubtsOfFit } from "./mismatches.js";
import { doubtsOfRows } from "./outliers.js";
import {
  BRIEF_FIELDS_MAX,
  Listing,
  brief,
  cellsOf,
  columnsOf,
  count,
  fill,
  isAnswer,
  make,
  receipts,
  refill,
  sentence,
  show,
  showBid,
  summary,
  withSchemas,
  withUnits,
} from "./parts.js";
import { learnListedNames } from "./profiles.js";
import { giveNotice } from "./questions.js";
import { Search } from "./search.js";
import { Upload } from "./upload.js";

// A round may gain auctions while it is open.
const RELIST_MS = 15_000;
const RELIST_EMPTY_MS = 1_000;
// Another folder of the party may bid without the agent hearing of it.
const RECHECK_MS = 15_000;
// How far back it looks for prices to compare a bid with, and how many are enough.
const ROUNDS_RECALLED = 6;
const EARLIER_BIDS_WANTED = 50;

export class Bidding {
  #element;
  #program;
  #needed;
  #window = {};
  // Those that this party may give in this window.
  #inputs = [];
  #auctions = null;
  // A round's first auction takes what is given for the whole round, even from those who are not shown it.
  #hiddenFirst = [];
  #relistAt = 0;
  #isListing = false;
  #isRetired = false;
  #bids = new Map();
  #revision = null;
  // When the last check of the bids that succeeded began, and the same for the bids that are shown.
  #checkedAt = null;
  #shownCheckedAt = null;
  #recheckAt = 0;
  #isChecking = false;
  #hasCheckFailed = false;
  #isConnected = true;
  #earlierBids = [];
  #chosen = null;
  // The chosen auction's forms, by input.
  #forms = new Map();
  #heading = make("div");
  #reminders = make("div.row");
  #listing = new Listing(make("div.grow", this.#heading, this.#reminders), "Only with my bids");
  #panel = make("div.card.stack", { id: "panel" });
  #held = make("div.stack.holdings");
  // By input. They outlast a window, and so do their complaints.
  #uploads;
  #search;
  // By input: the last bid that was sent by form.
  #lastSent = new Map();
  // For each input that is given once for a group: its card, and how to bring that up to date.
  #groups = make("div.stack");
  #groupDrawers = [];

  // `onStanding` begins a standing bid with the scope of the search, if this party can have one.
  constructor(element, program, needed, onStanding) {
    this.#element = element;
    this.#program = program;
    this.#needed = needed;
    this.#search = new Search({
      program,
      listing: this.#listing,
      auctions: () => this.#openToUs(),
      onChange: () => this.#draw(),
      onStanding,
    });
    const mine = program.inputs.filter((input) => input.mine && !input.of_group && !isAnswer(program, input));
    this.#uploads = new Map(mine.map((input) => [input, this.#upload(input)]));
    fill(this.#listing.tools, this.#search.element, this.#search.following.doubt);
    this.#panel.onkeydown = ({ key }) => {
      if (key === "Escape") this.#backToRow();
    };
    const side = make("div.stack", this.#panel, this.#groups, [...this.#uploads.values()].map((it) => it.element));
    fill(element, make("div.card", this.#listing.element), side);
  }

  // All of the open round's.
  get auctions() {
    return this.#auctions ?? [];
  }

  hasBidIn({ auction }) {
    return this.#bidsIn(auction)?.some((bid) => !bid.withdrawn) ?? false;
  }

  // Recent bids of the party for an input, each with its auction's parameters. It asks the agent nothing, since a
  // click that waited for an answer could be overtaken by the next.
  otherBids(input) {
    return [...this.#pricedBids(), ...this.#earlierBids].filter((bid) => bid.input === input.name);
  }

  #pricedBids(bids = [...this.#bids.values()].flat(), auctions = this.auctions) {
    const parameters = new Map(auctions.map((it) => [it.auction, it.parameters]));
    const known = bids.filter((bid) => bid.value !== null && parameters.has(bid.auction));
    return known.map(({ input, value, auction }) => ({ input, value, parameters: parameters.get(auction) }));
  }

  // Fetches the bids from before the page was loaded.
  async #recall(open) {
    const first = Math.max(0, open - ROUNDS_RECALLED);
    for (let round = open - 1; round >= first && this.#earlierBids.length < EARLIER_BIDS_WANTED; round -= 1) {
      const get = (what) => call(`rounds/${round}/${what}`).catch(() => []);
      const bids = await get("bids");
      const [results] = bids.length > 0 ? await get("results") : [];
      this.#earlierBids = this.#earlierBids.concat(this.#pricedBids(bids, results?.auctions ?? []));
    }
  }

  // At once, even while `follow` waits for the agent: the clock must not show one round above another's auctions.
  keepUp({ window }) {
    if (window && !this.#isOpen(window)) this.#open(window);
  }

  #isOpen({ round, stage }) {
    return round === this.#window.round && stage === this.#window.stage;
  }

  async follow({ cluster, window, last_round: lastRound, bids_revision: revision, following_revision: followed }) {
    if (!window && lastRound !== null) return this.#retire();
    if (!window) return;
    // The list that is on its way may be of what was followed before.
    if (!this.#isListing && (await this.#search.following.catchUp(followed))) this.#relistAt = 0;
    const wasConnected = this.#isConnected;
    this.#isConnected = cluster === "connected";
    if (this.#isConnected !== wasConnected) this.#draw();
    if (revision !== this.#revision || !this.#isConnected) this.#recheckAt = 0;
    // Neither is awaited: they need the operators, and receipts must be shown meanwhile.
    if (performance.now() >= this.#recheckAt && !this.#isChecking) this.#check(window.round);
    if (performance.now() >= this.#relistAt) {
      this.#relistAt = performance.now() + RELIST_EMPTY_MS;
      if (!this.#isListing) this.#relist(window.round);
    }
    const checkedAt = this.#checkedAt;
    if (revision !== this.#revision || checkedAt !== this.#shownCheckedAt) {
      const bids = await call(`rounds/${window.round}/bids?unchecked=true`);
      announceSetbacks("bid", window.round, bids);
      if (!this.#isOpen(window)) return;
      this.#bids = Map.groupBy(withSchemas(this.#program, bids), (bid) => bid.auction);
      this.#revision = revision;
      this.#shownCheckedAt = checkedAt;
      this.#draw();
    }
  }

  // Has the agent fetch what other folders have bid. Its unchecked list has all that from then on.
  async #check(round) {
    const began = new Date();
    this.#isChecking = true;
    this.#recheckAt = performance.now() + RECHECK_MS;
    const bids = await call(`rounds/${round}/bids`).catch(() => null);
    if (round !== this.#window.round) return;
    this.#isChecking = false;
    this.#hasCheckFailed = !bids;
    if (bids) this.#checkedAt = began;
    else this.#draw();
  }

  // No list is shown as current. Each says when the operators were last asked.
  #age() {
    const time = this.#shownCheckedAt?.toLocaleTimeString();
    const isWell = this.#isConnected && !this.#hasCheckFailed;
    if (isWell && time) return make("p.faint", { id: "checked" }, `Checked with the operators at ${time}`);
    // This lasts a moment in each round. If it took more room, the rows would then jump under the pointer.
    if (isWell) return make("p.wait", { id: "checked" }, "Not checked with the operators yet.");
    const doubt = "Another device of yours may have bid, and there may be more auctions.";
    return make("p.wait", { id: "checked" }, `Not checked with the operators ${time ? `since ${time}` : "yet"}. ${doubt}`);
  }

  #retire() {
    if (this.#isRetired) return;
    this.#isRetired = true;
    const advice = "This rule is retired, and takes no more bids. Its results can still be read.";
    fill(this.#element, make("p.card.faint", advice));
  }

  async #relist(round) {
    this.#isListing = true;
    const listed = await call(`rounds/${round}/auctions?unchecked=${!this.#isConnected}`).catch(() => null);
    const auctions = listed?.filter((it) => !it.hidden);
    if (round !== this.#window.round) return;
    this.#isListing = false;
    if (!auctions) return;
    if (auctions.length > 0 && this.#isConnected) this.#relistAt = performance.now() + RELIST_MS;
    const isShown = (it, place) => it.auction === this.#auctions[place].auction;
    const isAlike = listed.length - auctions.length === this.#hiddenFirst.length;
    if (isAlike && auctions.length === this.#auctions?.length && auctions.every(isShown)) return;
    this.#hiddenFirst = listed.filter((it) => it.hidden).map((it) => ({ ...it, parameters: {} }));
    this.#auctions = auctions;
    this.#search.limits.offer(auctions);
    this.#openGroups();
    this.#draw();
    if (!(await learnListedNames(round)) || this.#auctions !== auctions) return;
    this.#search.limits.offer(auctions);
    this.#draw();
  }

  // The same number is another auction in the next round, so nothing that was chosen or typed carries over.
  #open(window) {
    const lost = this.#chosen && make("p.wait", `Bidding in auction ${this.#chosen.auction} has closed.`);
    if (this.#window.round === undefined) this.#recall(window.round);
    else this.#earlierBids = [...this.#pricedBids(), ...this.#earlierBids].slice(0, EARLIER_BIDS_WANTED);
    // A request about a round that is over may wait long, and must not hold up those about this one.
    if (window.round !== this.#window.round) this.#isListing = this.#isChecking = false;
    this.#window = window;
    const due = this.#program.inputs.filter((input) => input.mine && input.stage === window.stage);
    this.#inputs = due.filter((input) => !isAnswer(this.#program, input));
    this.#auctions = this.#chosen = this.#revision = null;
    this.#hiddenFirst = [];
    this.#forms = new Map();
    this.#bids = new Map();
    this.#checkedAt = this.#shownCheckedAt = null;
    this.#relistAt = 0;
    const idle = due.length ? "The bidding is over. Answer under “To confirm”." : "You have nothing to give at this stage.";
    const advice = this.#inputs.length ? "Choose an auction in the table." : idle;
    fill(this.#panel, make("h2.writes", "Make a bid"), lost, make("p.faint", advice));
    for (const [input, upload] of this.#uploads) upload.open(this.#inputs.includes(input) ? window.round : null);
    this.#openGroups();
    this.#draw();
  }

  #inputsOf(auction) {
    return this.#inputs.filter((input) => !input.of_group && auction.inputs.includes(input.name));
  }

  // What is for the whole group travels in its first auction, and is not shown as a bid there.
  #bidsIn(auction) {
    const isOfGroup = (bid) => this.#program.inputs.find((input) => input.name === bid.input).of_group;
    const bids = this.#bids.get(auction)?.filter((bid) => !isOfGroup(bid));
    return bids?.length > 0 ? bids : undefined;
  }

  #openGroups() {
    this.#groupDrawers = [];
    fill(this.#reminders);
    const cards = [];
    for (const input of this.#inputs.filter((it) => it.of_group)) {
      const firsts = [...this.#hiddenFirst, ...this.auctions].filter((auction) => auction.inputs.includes(input.name));
      if (firsts.length > 0) cards.push(this.#groupCard(input, firsts));
    }
    fill(this.#groups, cards).hidden = cards.length === 0;
  }

  #groupCard(input, firsts) {
    const key = this.#program.group_parameters;
    const option = (auction) => {
      const parameters = this.#parametersOf(auction);
      return make("option", show(Object.fromEntries(key.map((name) => [name, parameters[name]]))));
    };
    const group = make("select", { ariaLabel: "Group", hidden: key.length === 0 }, firsts.map(option));
    const held = make("div.stack");
    const place = make("div");
    let form;
    const draw = () => {
      const bids = this.#bids.get(firsts[group.selectedIndex].auction) ?? [];
      const own = bids.filter((bid) => bid.input === input.name);
      form.follow(own);
      refill(
        held,
        own.map((bid) => this.#heldBid(bid, form)),
      );
      held.hidden = own.length === 0;
    };
    group.onchange = () => {
      form = this.#form(firsts[group.selectedIndex], input);
      fill(place, form.element);
      fill(held);
      draw();
    };
    group.onchange();
    // The card may be far down the page, and a limit that is forgotten is no limit.
    const reminder = make("button.link", { onclick: () => place.querySelector("input, select").focus() });
    const remind = () => {
      const own = [...this.#bids.values()].flat().filter((bid) => bid.input === input.name && !bid.withdrawn);
      const stated = own.map((bid) => (bid.status === "saved" ? showBid(bid) : bid.status)).join(", ");
      fill(reminder, `Your ${inWords(input.name)}: ${stated || "not stated"}`);
    };
    this.#reminders.append(reminder);
    this.#groupDrawers.push(draw, remind);
    const heading = key.length === 0 ? `For all of round ${this.#window.round}` : "For a group of auctions";
    return make("div.card.stack.group", make("h2", heading), group, held, place);
  }

  #openToUs() {
    return this.auctions.filter((it) => this.#inputsOf(it).length > 0 || this.#bidsIn(it.auction));
  }

  #draw() {
    this.#search.following.compare(this.#auctions);
    const open = this.#openToUs();
    const limits = this.#search.limits.value;
    const auctions = open.filter((it) => covers(this.#program, { limits }, it.parameters));
    const bids = [...this.#bids.keys()].flatMap((auction) => this.#bidsIn(auction) ?? []);
    const tally = Map.groupBy(bids, (bid) => (bid.status === "saved" && bid.withdrawn ? "withdrawn" : bid.status));
    const tallies = [...tally.keys()]
      .sort()
      .map((status) => `${show(tally.get(status).length)} ${status}`)
      .join(", ");
    const found = auctions.length < open.length ? `${show(auctions.length)} of ` : "";
    fill(
      this.#heading,
      make("h2", this.#auctions ? `${found}${count(open.length, "open auction")}` : "Open auctions"),
      make("p.faint", { id: "tally" }, tallies ? `Your bids: ${tallies}` : "You have not bid in this round"),
      this.#age(),
    );
    const { headings, keys } = columnsOf(this.#program.parameters);
    const inputs = this.#inputs.filter((input) => !input.of_group);
    const fields = inputs.length === 1 ? fieldsOf(inputs[0]).map(([name]) => name) : [];
    const shown = fields.length > BRIEF_FIELDS_MAX ? fields[0] : fields.join(" · ");
    const none = open.length > 0 ? `No auction matches your filters: ${describeScope(this.#program, { limits })}.` : "No auction is open to you yet.";
    this.#listing.show({
      headings: ["Auction", ...headings, ["Your bid ", make("small", shown)]],
      keys: [({ auction }) => auction, ...keys],
      items: auctions,
      row: (auction) => this.#row(auction),
      words: ({ auction, parameters, reference }) => [auction, reference ?? "", ...Object.values(parameters)],
      isChosen: ({ auction }) => !!this.#bidsIn(auction),
      none: this.#auctions ? none : "Asking the operators…",
    });
    const held = (this.#chosen && this.#bidsIn(this.#chosen.auction)) ?? [];
    refill(
      this.#held,
      held.map((bid) => this.#heldBid(bid, this.#forms.get(bid.input))),
    );
    this.#held.hidden = held.length === 0;
    for (const [name, form] of this.#forms) form.follow(held.filter((bid) => bid.input === name));
    for (const draw of this.#groupDrawers) draw();
  }

  #parametersOf(auction) {
    return withUnits(auction.parameters, this.#program.parameters);
  }

  #row(auction) {
    const bids = this.#bidsIn(auction.auction);
    const cells = [
      [make("button.link", { ariaLabel: `Auction ${auction.auction}` }, String(auction.auction)), auction.invited && make("div.faint", "invited")],
      ...cellsOf(auction.parameters, this.#program.parameters),
      bids && summary(bids, this.#needed).map((part) => make("div", part)),
    ];
    const kind = auction.auction === this.#chosen?.auction ? "tr.choice.marked" : "tr.choice";
    return make(
      kind,
      { onclick: () => this.#choose(auction) },
      cells.map((cell) => make("td", cell)),
    );
  }

  #backToRow() {
    this.#element.querySelector("tr.marked button")?.focus();
  }

  #choose(auction) {
    this.#chosen = auction;
    this.#forms = new Map(this.#inputsOf(auction).map((input) => [input.name, this.#form(auction, input)]));
    const fact = ([name, value]) => make("div", make("dt", inWords(name)), make("dd", show(value)));
    const parameters = make("dl.facts", Object.entries(this.#parametersOf(auction)).map(fact));
    if (auction.load != null) parameters.append(fact(["load no.", String(auction.load)]));
    if (auction.invited) parameters.append(fact(["offered to", "approved carriers only"]));
    const hasTerms = auction.reference != null && this.#inputsOf(auction).some((it) => it.with_posting);
    const own = hasTerms && make("p.faint", "“My loads” shows what you have sealed with it. What you send here replaces that.");
    const forms = [...this.#forms.values()].map((form) => form.element);
    fill(this.#held);
    const back = make("button.link.back", { onclick: () => this.#backToRow() }, "Back to the list");
    const reference = auction.reference != null && make("span.faint", `, your reference ${auction.reference}`);
    const title = make("div.row", make("h2.grow", `Auction ${auction.auction}`, reference), back);
    fill(this.#panel, make("div", title, parameters), own, this.#held, forms);
    this.#draw();
    [...this.#forms.values()][0]?.focus();
    this.#panel.scrollIntoView({ block: "nearest" });
  }

  #form(auction, input) {
    const others = () => this.otherBids(input);
    const { round } = this.#window;
    return new BidForm({ program: this.#program, input, round, auction, others, lastSent: this.#lastSent });
  }

  #heldBid(bid, form) {
    const mayCount = !bid.withdrawn || bid.status === "refused" || bid.status === "contested";
    const showEarlier = (earlier) => showBid({ ...bid, ...earlier });
    const actions = form && [
      make("button.link.writes", { onclick: () => form.amend(bid) }, "Amend"),
      mayCount && make("button.link.writes", { onclick: () => form.withdraw(bid) }, "Withdraw"),
    ];
    return make(
      "div.held",
      make("p.faint", `${bid.input}, slot ${bid.slot}`),
      make("p", showBid(bid)),
      make("div.row", make("span.grow", receipts(bid, this.#needed)), actions),
      bid.reason && make("p.bad", sentence(bid.reason)),
      ...(bid.undecided ?? []).map((it) => make("p.wait", `An earlier one may count: ${showEarlier(it)}`)),
      bid.earlier?.status === "contested"
        ? make("p.wait", `Unless this counts, your earlier, contested one may: ${showEarlier(bid.earlier)}`)
        : bid.earlier?.withdrawn === false &&
          make("p.faint", `Unless this counts, your earlier bid does: ${showEarlier(bid.earlier)}`),
    );
  }

  #upload(input) {
    const keys = ["round", "auction", ...(input.slots > 1 ? ["slot"] : [])];
    const columns = [...keys, ...fieldsOf(input).map(([name]) => name)];
    return new Upload({
      heading: `Upload ${inWords(input.name)}`,
      advice: [
        "A CSV file with the columns ",
        make("code", columns.join(", ")),
        ". A row with only its round and its auction withdraws.",
      ],
      warning: exposure(input),
      template: input.csv_template,
      fileName: `${input.name}.csv`,
      noun: "bid",
      pathOf: (round) => `rounds/${round}/bids/${input.name}`,
      review: (rows) => this.#review(input, rows),
      mayGo: giveNotice,
    });
  }

  // What the user should know of a file's rows before they are sent.
  #review(input, rows) {
    const listed = new Map(this.auctions.map((it) => [it.auction, it.parameters]));
    const bids = rows.filter((it) => it.value !== null).map((it) => ({ ...it, parameters: listed.get(it.auction) }));
    const isHeld = ({ auction, slot }) =>
      this.#bids.get(auction)?.some((it) => it.input === input.name && it.slot === slot && !it.withdrawn);
    const isWithdrawn = ({ auction, slot }) =>
      this.#bids.get(auction)?.some((it) => it.input === input.name && it.slot === slot && it.withdrawn);
    const replaced = bids.filter(isHeld).length;
    const withdrawn = rows.length - bids.length;
    return {
      samples: bids,
      revived: bids.filter(isWithdrawn),
      describe: (bid) => [
        `Auction ${bid.auction}: ${brief(bid.parameters, this.#program.parameters)}`,
        show(withUnits(bid.value, input.schema)),
      ],
      warnings: [
        replaced > 0 && `It replaces ${count(replaced, "bid")} that you have made.`,
        withdrawn > 0 && `It withdraws ${count(withdrawn, "bid")}.`,
        ...doubtsOfRows(this.#program, input, bids.filter((it) => it.parameters), this.otherBids(input)),
        ...doubtsOfFit(this.#program, input, bids.filter((it) => it.parameters)),
      ],
    };
  }
}
