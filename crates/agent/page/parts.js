// What the views have in common. Text only ever becomes text nodes, so nothing from outside is read as HTML.

const ROWS_IN_A_PAGE = 14;
const digits = new Intl.NumberFormat("en");

// `make("td.faint", {title}, child, ...)`. Children that are false, null or undefined are left out.
export function make(kind, ...children) {
  const [tag, ...classes] = kind.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  if (children[0]?.constructor === Object) Object.assign(element, children.shift());
  return fill(element, ...children);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

// As `fill`, but a child that looks the same stays, so that a click or the focus on it is not lost.
export function refill(element, children) {
  const old = [...element.children];
  children.forEach((child, place) => {
    if (!old[place]) element.append(child);
    else if (!old[place].isEqualNode(child)) old[place].replaceWith(child);
  });
  old.slice(children.length).forEach((child) => child.remove());
}

export const count = (number, noun) => `${digits.format(number)} ${noun}${number === 1 ? "" : "s"}`;
export const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;
export const withCode = (text) =>
  text.split("`").map((piece, place) => (place % 2 ? make("code", piece) : piece));
export const roundName = (program, { round, stage }) =>
  `Round ${round}${program.stages.length > 1 ? `, ${program.stages[stage]}` : ""}`;

// Any value of a program, in a line.
export function show(value, isNested = false) {
  if (value === undefined) return "";
  if (value === null) return "none";
  if (typeof value === "boolean") return value ? "yes" : "no";
  if (typeof value === "string") return value;
  if (typeof value !== "object") return digits.format(value);
  // `shipper-4` needs no "shipper" before it.
  const isPlain = (name) => Array.isArray(value) || String(value[name]).startsWith(`${name}-`);
  const label = (name) => (isPlain(name) ? "" : `${name}${name.includes("-") ? ":" : ""} `);
  const text = Object.entries(value)
    .map(([name, part]) => label(name) + show(part, true))
    .join(" · ");
  return isNested ? `(${text})` : text || "none";
}

// A bid, with or without its fields' names.
export function showBid({ withdrawn, value }, isBrief = false) {
  if (withdrawn) return "withdrawn";
  if (value === null) return "no value on this disk";
  return show(isBrief && typeof value === "object" ? Object.values(value) : value);
}

export function pips(filled, total) {
  return make(
    "span.pips",
    Array.from({ length: total }, (_, place) => make(place < filled ? "i.on" : "i")),
  );
}

export function receipts(bid, needed) {
  const tone = { saved: "good", pending: "wait" }[bid.status] ?? "bad";
  const words = bid.status === "pending" ? `${bid.receipts} of ${needed} receipts` : bid.status;
  return make(`span.status.${tone}`, { title: bid.reason ?? "" }, pips(bid.receipts, needed), words);
}

// The bid that speaks for several: one that is not saved, if there is one.
export function summary(bids, needed) {
  if (!bids) return ["", ""];
  const bid = bids.find((bid) => bid.status !== "saved") ?? bids.find((bid) => !bid.withdrawn) ?? bids[0];
  const others = bids.length > 1 && make("span.faint", ` and ${bids.length - 1} more`);
  const earlier = [...(bid.undecided ?? []), bid.earlier].find((it) => it?.withdrawn === false);
  const instead = earlier && make("span.faint", ` (earlier, ${earlier.status}: ${showBid(earlier, true)})`);
  return [[showBid(bid, true), instead, others], receipts(bid, needed)];
}

// A table that can be searched, and that draws one page however many rows it has.
export class Listing {
  #page = 0;
  #search = make("input", { type: "search", placeholder: "Search", ariaLabel: "Search" });
  #only = make("input", { type: "checkbox" });
  #headings = make("tr");
  #rows = make("tbody");
  #empty = make("p.faint");
  #place = make("span.faint.grow");
  #back = make("button", { onclick: () => this.#turn(this.#page - 1) }, "Previous");
  #forth = make("button", { onclick: () => this.#turn(this.#page + 1) }, "Next");
  #content;

  constructor(heading, only) {
    this.#search.oninput = this.#only.onchange = () => this.#turn(0);
    this.element = make(
      "div.listing",
      make("div.row", heading, make("label.row", this.#only, only), this.#search),
      make("div.scroll", make("table", make("thead", this.#headings), this.#rows)),
      this.#empty,
      make("div.row", this.#place, this.#back, this.#forth),
    );
  }

  // `content` has: headings, items, row(item), words(item) to search in, isChosen(item), and the text for none.
  show(content) {
    this.#content = content;
    this.#turn(this.#page);
  }

  #turn(page) {
    if (!this.#content) return;
    const { headings, items, row, words, isChosen, none } = this.#content;
    const wanted = this.#search.value.toLowerCase().split(/\s+/).filter(Boolean);
    const matches = (item) => wanted.every((word) => words(item).some((it) => String(it).startsWith(word)));
    const found = items.filter((item) => (!this.#only.checked || isChosen(item)) && matches(item));
    const last = Math.max(0, Math.ceil(found.length / ROWS_IN_A_PAGE) - 1);
    this.#page = Math.min(page, last);
    const first = this.#page * ROWS_IN_A_PAGE;
    const shown = found.slice(first, first + ROWS_IN_A_PAGE);
    fill(
      this.#headings,
      headings.map((it) => make("th", it)),
    );
    refill(this.#rows, shown.map(row));
    fill(this.#empty, items.length ? "No auction matches." : none).hidden = found.length > 0;
    fill(
      this.#place,
      shown.length > 0 && `${show(first + 1)}–${show(first + shown.length)} of ${show(found.length)}`,
    );
    this.#back.disabled = this.#page === 0;
    this.#forth.disabled = this.#page === last;
  }
}
