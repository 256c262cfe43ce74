// The open auctions, a form for one bid, and the upload of many.

import { call, stringify } from "./api.js";
import { Fields, fieldsOf, inWords, isPrice } from "./fields.js";
import {
  BRIEF_FIELDS_MAX,
  Listing,
  cellsOf,
  columnsOf,
  count,
  fill,
  make,
  receipts,
  refill,
  sentence,
  show,
  showBid,
  summary,
  withCode,
  withSchemas,
  withUnits,
} from "./parts.js";
import { Search, meets } from "./search.js";
import { checkPrices, giveNotice, outcomeBox, send, uploadForm } from "./sending.js";

// A round may gain auctions while it is open.
const RELIST_MS = 15_000;
const RELIST_EMPTY_MS = 1_000;
// How far back it looks for prices to compare a bid with, and how many are enough.
const ROUNDS_RECALLED = 6;
const OTHER_BIDS_WANTED = 5;

const exposure = ({ readers }) => readers && make("p.wait", withCode(`Not secret: ${readers} may read it.`));

export class Bidding {
  #element;
  #program;
  #needed;
  #window = {};
  // Those that this party may give in this window.
  #inputs = [];
  #auctions = null;
  #relistAt = 0;
  #isListing = false;
  #isRetired = false;
  #bids = new Map();
  #revision = null;
  #chosen = null;
  // The chosen auction's forms, by input.
  #forms = new Map();
  #heading = make("div");
  #reminders = make("div.row");
  #listing = new Listing(make("div.grow", this.#heading, this.#reminders), "Only with my bids");
  #panel = make("div.card.stack", { id: "panel" });
  #held = make("div.stack.holdings");
  #uploads = make("div.stack");
  #search;
  // By input: the last bid that was sent by form.
  #lastSent = new Map();
  // For each input that is given once for a group: its card, and how to bring that up to date.
  #groups = make("div.stack");
  #groupDrawers = [];

  // `onStanding` begins a standing bid with the limits of the search, if this party can have one.
  constructor(element, program, needed, onStanding) {
    this.#element = element;
    this.#program = program;
    this.#needed = needed;
    const onclick = () => onStanding(this.#search.limits.value);
    const standing = onStanding && make("button.writes", { type: "button", onclick }, "Make it a standing bid");
    this.#search = new Search(program, this.#listing, () => this.#draw(), standing);
    fill(this.#listing.tools, this.#search.element);
    this.#panel.onkeydown = ({ key }) => {
      if (key === "Escape") this.#backToRow();
    };
    const side = make("div.stack", this.#panel, this.#groups, this.#uploads);
    fill(element, make("div.card", this.#listing.element), side);
  }

  // All of the open round's.
  get auctions() {
    return this.#auctions ?? [];
  }

  hasBidIn({ auction }) {
    return this.#bidsIn(auction)?.some((bid) => !bid.withdrawn) ?? false;
  }

  // The party's bids for an input, each with its auction's parameters: this round's, and earlier ones if those are few.
  async otherBids(input) {
    const join = (bids, auctions) => {
      const parameters = new Map(auctions.map((it) => [it.auction, it.parameters]));
      const own = bids.filter((bid) => bid.input === input.name && bid.value !== null && parameters.has(bid.auction));
      return own.map((bid) => ({ value: bid.value, parameters: parameters.get(bid.auction) }));
    };
    let others = join([...this.#bids.values()].flat(), this.auctions);
    const first = Math.max(0, this.#window.round - ROUNDS_RECALLED);
    for (let round = this.#window.round - 1; round >= first && others.length < OTHER_BIDS_WANTED; round -= 1) {
      const get = (what) => call(`rounds/${round}/${what}`).catch(() => []);
      const [bids, stages] = await Promise.all([get("bids"), get("results")]);
      others = others.concat(join(bids, stages[0]?.auctions ?? []));
    }
    return others;
  }

  async follow({ window, last_round: lastRound, bids_revision: revision }) {
    if (!window && lastRound !== null) return this.#retire();
    if (!window) return;
    if (window.round !== this.#window.round || window.stage !== this.#window.stage) this.#open(window);
    if (revision !== this.#revision) {
      const bids = withSchemas(this.#program, await call(`rounds/${window.round}/bids`));
      this.#bids = Map.groupBy(bids, (bid) => bid.auction);
      this.#revision = revision;
      this.#draw();
    }
    if (performance.now() >= this.#relistAt) {
      this.#relistAt = performance.now() + RELIST_EMPTY_MS;
      // Not awaited: it needs the operators, and receipts must be shown meanwhile.
      if (!this.#isListing) this.#relist(window.round);
    }
  }

  #retire() {
    if (this.#isRetired) return;
    this.#isRetired = true;
    const advice = "This rule is retired, and takes no more bids. Its results can still be read.";
    fill(this.#element, make("p.card.faint", advice));
  }

  async #relist(round) {
    this.#isListing = true;
    const auctions = await call(`rounds/${round}/auctions`).catch(() => null);
    this.#isListing = false;
    if (!auctions || round !== this.#window.round) return;
    if (auctions.length > 0) this.#relistAt = performance.now() + RELIST_MS;
    if (auctions.length === this.#auctions?.length) return;
    this.#auctions = auctions;
    this.#search.limits.offer(auctions);
    this.#openGroups();
    this.#draw();
  }

  // The same number is another auction in the next round, so nothing that was chosen or typed carries over.
  #open(window) {
    const lost = this.#chosen && make("p.wait", `Bidding in auction ${this.#chosen.auction} has closed.`);
    this.#window = window;
    this.#inputs = this.#program.inputs.filter((input) => input.mine && input.stage === window.stage);
    this.#auctions = this.#chosen = this.#revision = null;
    this.#bids = new Map();
    this.#relistAt = 0;
    const advice = this.#inputs.length ? "Choose an auction in the table." : "You have nothing to give at this stage.";
    fill(this.#panel, make("h2.writes", "Make a bid"), lost, make("p.faint", advice));
    fill(
      this.#uploads,
      this.#inputs.filter((input) => !input.of_group).map((input) => this.#upload(input)),
    );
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
      const firsts = this.auctions.filter((auction) => auction.inputs.includes(input.name));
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
    const reminder = make("button.link", { onclick: () => place.querySelector("input, select")?.focus() });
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

  #draw() {
    const open = this.auctions.filter((it) => this.#inputsOf(it).length > 0 || this.#bidsIn(it.auction));
    const limits = this.#search.limits.value;
    const auctions = open.filter((it) => meets(it.parameters, limits, this.#program.parameters.properties));
    const tally = Map.groupBy([...this.#bids.values()].flat(), (bid) =>
      bid.status === "saved" && bid.withdrawn ? "withdrawn" : bid.status,
    );
    const tallies = [...tally.keys()]
      .sort()
      .map((status) => `${show(tally.get(status).length)} ${status}`)
      .join(", ");
    const found = auctions.length < open.length ? `${show(auctions.length)} of ` : "";
    fill(
      this.#heading,
      make("h2", this.#auctions ? `${found}${count(open.length, "open auction")}` : "Open auctions"),
      make("p.faint", { id: "tally" }, tallies ? `Your bids: ${tallies}` : "You have not bid in this round"),
    );
    const { headings, keys } = columnsOf(this.#program.parameters);
    const inputs = this.#inputs.filter((input) => !input.of_group);
    const fields = inputs.length === 1 ? fieldsOf(inputs[0]).map(([name]) => name) : [];
    const shown = fields.length > BRIEF_FIELDS_MAX ? fields[0] : fields.join(" · ");
    const none = open.length > 0 ? "No auction matches." : "No auction is open to you yet.";
    this.#listing.show({
      headings: ["Auction", ...headings, ["Your bid ", make("small", shown)]],
      keys: [({ auction }) => auction, ...keys],
      items: auctions,
      row: (auction) => this.#row(auction),
      words: ({ auction, parameters }) => [auction, ...Object.values(parameters)],
      isChosen: ({ auction }) => !!this.#bidsIn(auction),
      none: this.#auctions ? none : "Asking the operators…",
    });
    const held = (this.#chosen && this.#bidsIn(this.#chosen.auction)) ?? [];
    refill(
      this.#held,
      held.map((bid) => this.#heldBid(bid, this.#forms.get(bid.input))),
    );
    this.#held.hidden = held.length === 0;
    for (const draw of this.#groupDrawers) draw();
  }

  #parametersOf(auction) {
    return withUnits(auction.parameters, this.#program.parameters);
  }

  #row(auction) {
    const bids = this.#bidsIn(auction.auction);
    const cells = [
      make("button.link", { ariaLabel: `Auction ${auction.auction}` }, String(auction.auction)),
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
    const forms = [...this.#forms.values()].map((form) => form.element);
    fill(this.#held);
    const back = make("button.link.back", { onclick: () => this.#backToRow() }, "Back to the list");
    const title = make("div.row", make("h2.grow", `Auction ${auction.auction}`), back);
    fill(this.#panel, make("div", title, parameters), this.#held, forms);
    this.#draw();
    this.#panel.querySelector("input, select")?.focus({ preventScroll: true });
    this.#panel.scrollIntoView({ block: "nearest" });
  }

  #form({ auction, parameters }, input) {
    const { round } = this.#window;
    const path = (slot) => `rounds/${round}/bids/${input.name}/${auction}/${slot}?wait_ms=0`;
    const fields = new Fields(input.schema);
    // What goes with a price, such as a trailer, is mostly the same from one bid to the next.
    const prices = fieldsOf(input).filter(([, schema]) => isPrice(schema));
    if (prices.length > 0 && input.schema.properties)
      fields.value = { ...this.#lastSent.get(input.name), ...Object.fromEntries(prices.map(([name]) => [name, null])) };
    const slot = make("input", { type: "number", min: 0, max: input.slots - 1, value: 0, required: true });
    const slotAdvice = make("small", "A new bid replaces the one in its slot.");
    const button = make("button.primary", input.readers ? "Sign and send" : "Seal and send");
    const outcome = outcomeBox();
    const onsubmit = async (event) => {
      event.preventDefault();
      const { value } = fields;
      const where = path(slot.valueAsNumber);
      if (!(await giveNotice())) return;
      const others = prices.length > 0 ? await this.otherBids(input) : [];
      if (!(await checkPrices(this.#program, input, { value, parameters }, others))) return;
      if (await send(outcome, button, where, { method: "PUT", body: stringify(value) }))
        this.#lastSent.set(input.name, value);
    };
    return {
      element: make(
        "form.stack.writes",
        { onsubmit },
        make("h3", inWords(input.name)),
        input.description && make("p.faint", input.description),
        make("div.fields", fields.labels, input.slots > 1 && make("label", "slot", slot, slotAdvice)),
        exposure(input),
        button,
        outcome,
      ),
      amend(bid) {
        fields.value = bid.value;
        slot.value = bid.slot;
        fields.boxes[0]?.focus();
        fields.boxes[0]?.select?.();
      },
      withdraw: (bid) => send(outcome, button, path(bid.slot), { method: "DELETE" }),
    };
  }

  #heldBid(bid, form) {
    const mayCount = !bid.withdrawn || bid.status === "refused";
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
      bid.earlier &&
        !bid.earlier.withdrawn &&
        make("p.faint", `Unless this counts, your earlier bid does: ${showBid({ ...bid, ...bid.earlier })}`),
    );
  }

  #upload(input) {
    const { round } = this.#window;
    const columns = ["auction", ...(input.slots > 1 ? ["slot"] : []), ...fieldsOf(input).map(([name]) => name)];
    return uploadForm({
      heading: `Upload ${inWords(input.name)}`,
      advice: [
        "A CSV file with the columns ",
        make("code", columns.join(", ")),
        ". A row with only its auction withdraws.",
      ],
      warning: exposure(input),
      template: input.csv_template,
      fileName: `${input.name}.csv`,
      round,
      path: `rounds/${round}/bids/${input.name}`,
      noun: "bid",
      mayGo: giveNotice,
    });
  }
}
