// The open auctions, a form for one bid, and the upload of many.

import { call, parse, stringify } from "./api.js";
import {
  Listing,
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
} from "./parts.js";

// A round may gain auctions while it is open.
const RELIST_MS = 15_000;
const RELIST_EMPTY_MS = 1_000;
// Another folder of the party may bid without the agent hearing of it.
const RECHECK_MS = 15_000;
const COMPLAINTS_SHOWN = 200;
const WRONG_BID = 422;

// An input that is not a record has the one field `value`, as in a CSV file.
const fieldsOf = (input) => Object.entries(input.schema.properties ?? { value: input.schema });

const exposure = ({ readers }) => readers && make("p.wait", withCode(`Not secret: ${readers} may read it.`));

// A value of this type, to show how one is written.
function example(schema) {
  if (schema.anyOf) return example(schema.anyOf[0]);
  if (schema.properties)
    return Object.fromEntries(Object.entries(schema.properties).map(([name, it]) => [name, example(it)]));
  if (schema.type === "array")
    return (schema.prefixItems ?? Array(schema.minItems).fill(schema.items)).map(example);
  return { boolean: true, integer: 0, string: schema.examples?.[0] }[schema.type];
}

function hint(schema) {
  if (schema.anyOf) return `${hint(schema.anyOf[0])} (or empty)`;
  if (schema.type === "integer") return `${show(schema.minimum)} to ${show(schema.maximum)}`;
  return schema.type === "boolean" ? "true or false" : write(example(schema));
}

// What was typed, as a value. The agent is the judge of whether it fits.
function read(text) {
  if (/^-?\d+$/.test(text)) return BigInt(text);
  try {
    return text === "" ? null : parse(text);
  } catch {
    return text;
  }
}

const write = (value) => (value == null ? "" : typeof value === "string" ? value : stringify(value));

// Stays at the top of the page until it is dismissed.
function announce(failure) {
  const notice = make("p", failure, " ", make("button", { onclick: () => notice.remove() }, "Dismiss"));
  document.getElementById("failures").append(notice);
}

// Makes a request. What went wrong is said in `outcome`, and at the top of the page under the name `what`.
async function send(what, outcome, button, path, request, isFile = false) {
  button.disabled = true;
  fill(outcome);
  try {
    const sent = await call(`${path}?wait_ms=0`, request);
    if (isFile) fill(outcome, `${count(sent.bids, "bid")} signed. The table shows their receipts.`);
  } catch ({ status, error, rows = [] }) {
    const lines = rows
      .slice(0, COMPLAINTS_SHOWN)
      .map((it) => make("li", make("b", `Line ${it.row}: `), withCode(it.error)));
    const more = rows.length > lines.length && make("li", `… and ${show(rows.length - lines.length)} more`);
    const heading = make("p.bad", withCode(sentence(isFile ? error : (rows[0]?.error ?? error))));
    fill(outcome, heading, isFile && rows.length > 0 && make("ul", lines, more));
    // The form may be hidden, or go at any moment. It is enough only for a mistake in what was just typed there.
    const isSeenMistake = status === WRONG_BID && outcome.checkVisibility();
    if (!isSeenMistake) announce(`${what}: ${heading.textContent}`);
  } finally {
    button.disabled = false;
  }
}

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
  // When the last check of the bids that succeeded began, and the same for the bids that are shown.
  #checkedAt = null;
  #shownCheckedAt = null;
  #recheckAt = 0;
  #isChecking = false;
  #hasCheckFailed = false;
  #isConnected = true;
  #chosen = null;
  // The chosen auction's forms, by input.
  #forms = new Map();
  #heading = make("div.grow");
  #listing = new Listing(this.#heading, "Only with my bids");
  #panel = make("div.card.stack", { id: "panel" });
  #held = make("div.stack.holdings");
  #uploads = make("div.stack");

  constructor(element, program, needed) {
    this.#element = element;
    this.#program = program;
    this.#needed = needed;
    fill(element, make("div.card", this.#listing.element), make("div.stack", this.#panel, this.#uploads));
  }

  async follow({ cluster, window, last_round: lastRound, bids_revision: revision }) {
    if (!window && lastRound !== null) return this.#retire();
    if (!window) return;
    if (window.round !== this.#window.round || window.stage !== this.#window.stage) this.#open(window);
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
      this.#bids = Map.groupBy(bids, (bid) => bid.auction);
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
    this.#isChecking = false;
    if (round !== this.#window.round) return;
    this.#hasCheckFailed = !bids;
    if (bids) this.#checkedAt = began;
    else this.#draw();
  }

  // No list is shown as current. Each says when the operators were last asked.
  #age() {
    const time = this.#shownCheckedAt?.toLocaleTimeString();
    if (time && this.#isConnected && !this.#hasCheckFailed)
      return make("p.faint", { id: "checked" }, `Checked with the operators at ${time}`);
    const doubt = "Another folder of yours may have bid, and there may be more auctions.";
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
    const auctions = await call(`rounds/${round}/auctions?unchecked=${!this.#isConnected}`).catch(() => null);
    this.#isListing = false;
    if (!auctions || round !== this.#window.round) return;
    if (auctions.length > 0 && this.#isConnected) this.#relistAt = performance.now() + RELIST_MS;
    if (auctions.length === this.#auctions?.length) return;
    this.#auctions = auctions;
    this.#draw();
  }

  // The same number is another auction in the next round, so nothing that was chosen or typed carries over.
  #open(window) {
    const lost = this.#chosen && make("p.wait", `Bidding in auction ${this.#chosen.auction} has closed.`);
    this.#window = window;
    this.#inputs = this.#program.inputs.filter((input) => input.mine && input.stage === window.stage);
    this.#auctions = this.#chosen = this.#revision = null;
    this.#bids = new Map();
    this.#checkedAt = this.#shownCheckedAt = null;
    this.#relistAt = 0;
    const advice = this.#inputs.length
      ? "Choose an auction in the table."
      : "You have nothing to give at this stage.";
    fill(this.#panel, make("h2", "Make a bid"), lost, make("p.faint", advice));
    fill(
      this.#uploads,
      this.#inputs.map((input) => this.#upload(input)),
    );
    this.#draw();
  }

  #inputsOf(auction) {
    return this.#inputs.filter((input) => auction.inputs.includes(input.name));
  }

  #draw() {
    const auctions = (this.#auctions ?? []).filter(
      (it) => this.#inputsOf(it).length > 0 || this.#bids.has(it.auction),
    );
    const tally = Map.groupBy([...this.#bids.values()].flat(), (bid) =>
      bid.status === "saved" && bid.withdrawn ? "withdrawn" : bid.status,
    );
    const tallies = [...tally.keys()]
      .sort()
      .map((status) => `${show(tally.get(status).length)} ${status}`)
      .join(", ");
    fill(
      this.#heading,
      make("h2", this.#auctions ? count(auctions.length, "open auction") : "Open auctions"),
      make("p.faint", { id: "tally" }, tallies ? `Your bids: ${tallies}` : "You have not bid in this round"),
      this.#age(),
    );
    const parameters = Object.keys(this.#program.parameters.properties);
    const fields =
      this.#inputs.length === 1 &&
      fieldsOf(this.#inputs[0])
        .map(([name]) => name)
        .join(" · ");
    this.#listing.show({
      headings: ["Auction", ...parameters, ["Your bid ", fields && make("small", fields)], "Receipts"],
      items: auctions,
      row: (auction) => this.#row(auction),
      words: ({ auction, parameters }) => [auction, ...Object.values(parameters)],
      isChosen: ({ auction }) => this.#bids.has(auction),
      none: this.#auctions ? "No auction is open to you yet." : "Asking the operators…",
    });
    if (this.#chosen)
      refill(
        this.#held,
        (this.#bids.get(this.#chosen.auction) ?? []).map((bid) => this.#heldBid(bid)),
      );
    this.#held.hidden = !this.#held.firstChild;
  }

  #row(auction) {
    const cells = [
      make("button.link", { ariaLabel: `Auction ${auction.auction}` }, String(auction.auction)),
      ...Object.values(auction.parameters).map((value) => show(value)),
      ...summary(this.#bids.get(auction.auction), this.#needed),
    ];
    const kind = auction.auction === this.#chosen?.auction ? "tr.choice.marked" : "tr.choice";
    return make(
      kind,
      { onclick: () => this.#choose(auction) },
      cells.map((cell) => make("td", cell)),
    );
  }

  #choose(auction) {
    this.#chosen = auction;
    this.#forms = new Map(this.#inputsOf(auction).map((input) => [input.name, this.#form(auction, input)]));
    const parameters =
      Object.keys(auction.parameters).length > 0 && make("p.faint", show(auction.parameters));
    const forms = [...this.#forms.values()].map((form) => form.element);
    fill(this.#held);
    fill(this.#panel, make("div", make("h2", `Auction ${auction.auction}`), parameters), this.#held, forms);
    this.#draw();
    this.#panel.querySelector("input")?.focus();
  }

  #form({ auction }, input) {
    const { round } = this.#window;
    const path = (slot) => `rounds/${round}/bids/${input.name}/${auction}/${slot}`;
    const place = (slot) => `round ${round}, auction ${auction} (${input.name}, slot ${slot})`;
    const box = ([name, schema]) =>
      make("input", {
        name,
        placeholder: hint(schema),
        title: hint(schema),
        required: !schema.anyOf,
        autocomplete: "off",
      });
    const boxes = fieldsOf(input).map(box);
    const slot = make("input", { type: "number", min: 0, max: input.slots - 1, value: 0, required: true });
    slot.title = "You hold one bid in each slot. A new bid replaces the one in its slot.";
    const [button, outcome] = [
      make("button.primary", input.readers ? "Sign and send" : "Seal and send"),
      make("div.outcome", { role: "status" }),
    ];
    const onsubmit = (event) => {
      event.preventDefault();
      const record = Object.fromEntries(boxes.map((box) => [box.name, read(box.value.trim())]));
      const body = stringify(input.schema.properties ? record : record.value);
      send(`Your bid in ${place(slot.value)}`, outcome, button, path(slot.valueAsNumber), { method: "PUT", body });
    };
    const label = (box) => make(/^[[{]/.test(box.placeholder) ? "label.wide" : "label", box.name, box);
    const labels = [boxes.map(label), input.slots > 1 && make("label", "slot", slot)];
    return {
      element: make(
        "form.stack",
        { onsubmit },
        make("h3", input.name),
        make("div.fields", labels),
        exposure(input),
        button,
        outcome,
      ),
      amend(bid) {
        boxes.forEach(
          (box) => (box.value = write(input.schema.properties ? bid.value?.[box.name] : bid.value)),
        );
        slot.value = bid.slot;
        boxes[0]?.select();
      },
      withdraw: (bid) =>
        send(`Your withdrawal in ${place(bid.slot)}`, outcome, button, path(bid.slot), { method: "DELETE" }),
    };
  }

  #heldBid(bid) {
    const form = this.#forms.get(bid.input);
    const mayCount = !bid.withdrawn || bid.status === "refused" || bid.status === "contested";
    const actions = form && [
      make("button.link", { onclick: () => form.amend(bid) }, "Amend"),
      mayCount && make("button.link", { onclick: () => form.withdraw(bid) }, "Withdraw"),
    ];
    return make(
      "div.held",
      make("p.faint", `${bid.input}, slot ${bid.slot}`),
      make("p", showBid(bid)),
      make("div.row", make("span.grow", receipts(bid, this.#needed)), actions),
      bid.reason && make("p.bad", sentence(bid.reason)),
      ...(bid.undecided ?? []).map((it) => make("p.wait", `An earlier one may count: ${showBid(it)}`)),
      bid.earlier?.status === "contested"
        ? make("p.wait", `Unless this counts, your earlier, contested one may: ${showBid(bid.earlier)}`)
        : bid.earlier?.withdrawn === false &&
          make("p.faint", `Unless this counts, your earlier bid does: ${showBid(bid.earlier)}`),
    );
  }

  #upload(input) {
    const { round } = this.#window;
    const file = make("input", {
      type: "file",
      accept: ".csv,text/csv",
      required: true,
      ariaLabel: "CSV file",
    });
    const [button, outcome] = [
      make("button", `Send to round ${round}`),
      make("div.outcome", { role: "status" }),
    ];
    const onsubmit = async (event) => {
      event.preventDefault();
      const request = { method: "POST", body: file.files[0], type: "text/csv" };
      await send(`Your upload to round ${round}`, outcome, button, `rounds/${round}/bids/${input.name}`, request, true);
      // A browser will not send a file that was mended after it was chosen.
      file.value = "";
    };
    const columns = [
      "auction",
      ...(input.slots > 1 ? ["slot"] : []),
      ...fieldsOf(input).map(([name]) => name),
    ];
    const advice = make(
      "p.faint",
      "A CSV file with the columns ",
      make("code", columns.join(",")),
      ". A row with empty fields withdraws.",
    );
    return make(
      "form.card.stack",
      { onsubmit },
      make("div", make("h2", `Upload ${input.name}`), advice),
      exposure(input),
      file,
      button,
      outcome,
    );
  }
}
