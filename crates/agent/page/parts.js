// What the views have in common. Text only ever becomes text nodes, so nothing from outside is read as HTML.

import { inPlainWords } from "./wording.js";

const ROWS_IN_A_PAGE = 14;
// A bid with more has only its first in a table.
export const BRIEF_FIELDS_MAX = 3;
// A longer word may be broken, lest it push the other columns out of sight.
const LONG_WORD = /\S{16}/;
const collator = new Intl.Collator("en", { numeric: true });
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
// It may stand for another thing by now, so it takes over what the new one does when it is clicked.
export function refill(element, children) {
  const old = [...element.children];
  children.forEach((child, place) => {
    if (!old[place]) element.append(child);
    else if (old[place].isEqualNode(child)) takeClicks(old[place], child);
    else old[place].replaceWith(child);
  });
  old.slice(children.length).forEach((child) => child.remove());
}

function takeClicks(kept, fresh) {
  kept.onclick = fresh.onclick;
  [...kept.children].forEach((part, place) => takeClicks(part, fresh.children[place]));
}

export const count = (number, noun) => `${digits.format(number)} ${noun}${number === 1 ? "" : "s"}`;
export const sentence = (text) => `${inPlainWords(text).replace(/^./, (first) => first.toUpperCase())}.`;
export const withCode = (text) =>
  inPlainWords(text)
    .split("`")
    .map((piece, place) => (place % 2 ? make("code", piece) : piece));
const breakable = (text) => (LONG_WORD.test(text) ? make("span.long", text) : text);
export const roundName = (program, { round, stage }) =>
  `Round ${round}${program.stages.length > 1 ? `, ${program.stages[stage]}` : ""}`;

// `1:05`, or `2:01:05`.
export function timeLeft(seconds) {
  const hours = Math.floor(seconds / 3600);
  const clock = [...(hours ? [hours] : []), Math.floor(seconds / 60) % 60, seconds % 60];
  return clock.map((part, place) => String(part).padStart(place ? 2 : 1, "0")).join(":");
}

// Whether an input is the one that confirms or drops, which has a view of its own.
export const isAnswer = (program, input) => program.confirming_stage !== null && input.name === "confirm";

// What the party calls other parties, if anything.
export const names = new Map();
export const nameOf = (party) => names.get(party) ?? party;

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

// The schema of what an optional holds, or else the schema itself.
export const required = (schema) => schema.anyOf?.[0] ?? schema;

// `$2,400.00` or `571 miles`. The digits of a decimal number never pass through a float.
function showQuantity(value, { "x-unit": unit, "x-currency-sign": sign }) {
  const [, minus, whole, fraction] = String(value).match(/^(-?)(\d+)(\.\d+|)$/) ?? [];
  // It is as somebody typed it.
  if (!whole) return value;
  const words = sign ? unit.replace(/^\S+ ?/, "") : unit;
  return `${minus}${sign ?? ""}${digits.format(BigInt(whole))}${fraction}${words ? ` ${words}` : ""}`;
}

// The same value for `show`, with each quantity in it written out with its unit.
export function withUnits(value, schema) {
  if (value == null || !schema) return value;
  const { properties, prefixItems, items, additionalProperties, oneOf, format, "x-unit": unit } = required(schema);
  if (unit || format === "decimal") return showQuantity(value, required(schema));
  if (format === "party") return nameOf(value);
  if (typeof value !== "object") return value;
  if (Array.isArray(value)) return value.map((item, place) => withUnits(item, prefixItems?.[place] ?? items));
  const schemaOf = (name) =>
    (properties ?? oneOf?.find((variant) => variant.title === name).properties)?.[name] ?? additionalProperties;
  return Object.fromEntries(Object.entries(value).map(([name, part]) => [name, withUnits(part, schemaOf(name))]));
}

// The agent's list of bids, each with the schema of its input.
export const withSchemas = (program, bids) =>
  bids.map((bid) => ({ ...bid, schema: program.inputs.find((input) => input.name === bid.input).schema }));

// A column's heading, which tells what the author says of it when it is pointed at.
export const described = (name, schema) => make("span", { title: schema.description ?? "" }, name);

// What a value is sorted by. Decimals of one type have the same places, so their digits keep their order.
export function rankOf(value, schema) {
  if (value == null || typeof value === "object") return show(value);
  if (schema.format === "decimal") return BigInt(String(value).replace(".", ""));
  return schema.format === "party" ? nameOf(value) : value;
}

// For a `Listing` of things that have `parameters`: a column for each, with its unit in its heading.
export function columnsOf({ properties }) {
  const heading = ([name, schema]) => [
    described(name, schema),
    schema["x-unit"] && make("small", ` ${schema["x-unit"]}`),
  ];
  const key =
    ([name, schema]) =>
    (item) =>
      rankOf(item.parameters?.[name], schema);
  return { headings: Object.entries(properties).map(heading), keys: Object.entries(properties).map(key) };
}

export function cellsOf(parameters, { properties }) {
  return Object.entries(properties).map(([name, schema]) => {
    const text = show(withUnits(parameters?.[name], { ...schema, "x-unit": "", "x-currency-sign": undefined }));
    return text && schema.format === "date" ? make("time", text) : breakable(text);
  });
}

// A record in a line, without its fields' names.
export const brief = (record, schema) => show(Object.values(withUnits(record, schema) ?? {}));

// A bid, with or without its fields' names.
export function showBid({ withdrawn, status, value: raw, schema }, isBrief = false) {
  const value = withUnits(raw, schema);
  if (withdrawn) return { pending: "not withdrawn yet", refused: "not withdrawn" }[status] ?? "withdrawn";
  if (value === null) return "sealed on another device";
  if (!isBrief || typeof value !== "object") return show(value);
  const fields = Object.values(value);
  return show(fields.length > BRIEF_FIELDS_MAX ? fields[0] : fields);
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
  const instead = earlier && make("span.faint", ` (earlier, ${earlier.status}: ${showBid({ ...bid, ...earlier }, true)})`);
  return [[showBid(bid, true), instead, others], receipts(bid, needed)];
}

function compare(one, other) {
  if (typeof one === "string" && typeof other === "string") return collator.compare(one, other);
  return (one > other) - (one < other);
}

const splitWords = (text) =>
  text
    .toLowerCase()
    .split(/[\s,]+/)
    .filter(Boolean);

// Whether each word of `search` begins a word of some of the `texts`.
export function hasWords(texts, search) {
  const own = splitWords(texts.join(" "));
  return splitWords(search).every((word) => own.some((it) => it.startsWith(word)));
}

// A table that can be searched and sorted, and that draws one page however many rows it has.
export class Listing {
  #page = 0;
  // The column by which it is sorted, and whether that is from the highest down.
  #order = null;
  #search = make("input", { type: "search", placeholder: "Search", ariaLabel: "Search" });
  #only = make("input", { type: "checkbox" });
  #headings = make("tr");
  #rows = make("tbody");
  #empty = make("p.faint");
  #place = make("span.faint.grow");
  #back = make("button", { onclick: () => this.#leaf(-1) }, "Previous");
  #forth = make("button", { onclick: () => this.#leaf(1) }, "Next");
  #content;
  // Room between the heading and the table.
  tools = make("div");
  // The items that pass the search, on all pages.
  found = [];
  // Called when the user has changed `view`.
  onView = () => {};

  constructor(heading, only) {
    this.#search.oninput = this.#only.onchange = () => this.#changeView();
    this.element = make(
      "div.listing",
      make("div.row", heading, make("label.row", this.#only, only), this.#search),
      this.tools,
      make("div.scroll", make("table", make("thead", this.#headings), this.#rows)),
      this.#empty,
      make("div.row", this.#place, this.#back, this.#forth),
    );
  }

  // `content` has: headings, items, row(item), words(item) to search in, isChosen(item), and the text for none.
  // It may have `keys`: for each column that can be sorted, what an item is sorted by.
  show(content) {
    this.#content = content;
    this.#turn(this.#page);
  }

  // What the user has chosen of it, to keep with a search.
  get view() {
    return { order: this.#order, words: this.#search.value, only: this.#only.checked };
  }

  set view(view) {
    this.#order = view?.order ?? null;
    this.#search.value = view?.words ?? "";
    this.#only.checked = !!view?.only;
    this.#page = 0;
  }

  #leaf(step) {
    this.#turn(this.#page + step);
    this.#rows.firstChild?.scrollIntoView({ block: "nearest" });
  }

  #changeView() {
    this.#turn(0);
    this.onView();
  }

  #heading(heading, column) {
    if (!this.#content.keys?.[column]) return make("th", heading);
    const onclick = () => {
      this.#order = { column, isFalling: this.#order?.column === column && !this.#order.isFalling };
      this.#changeView();
    };
    return make("th", make("button.sort", { onclick }, heading));
  }

  #sort(items) {
    const key = this.#content.keys?.[this.#order?.column];
    if (!key) return items;
    const keyed = items.map((item) => [key(item), item]);
    keyed.sort(([one], [other]) => (this.#order.isFalling ? compare(other, one) : compare(one, other)));
    return keyed.map(([, item]) => item);
  }

  #turn(page) {
    if (!this.#content) return;
    const { headings, items, row, words, isChosen, none } = this.#content;
    const search = this.#search.value;
    const matches = (item) => !search || hasWords(words(item).flatMap((it) => [it, nameOf(it)]), search);
    const isFound = (item) => (!this.#only.checked || isChosen(item)) && matches(item);
    const found = (this.found = this.#sort(items.filter(isFound)));
    const last = Math.max(0, Math.ceil(found.length / ROWS_IN_A_PAGE) - 1);
    this.#page = Math.min(page, last);
    const first = this.#page * ROWS_IN_A_PAGE;
    const shown = found.slice(first, first + ROWS_IN_A_PAGE);
    // The mark comes off first, so that a heading is not taken for changed and loses the focus.
    for (const cell of this.#headings.children) cell.ariaSort = null;
    refill(
      this.#headings,
      headings.map((heading, column) => this.#heading(heading, column)),
    );
    const sorted = this.#headings.children[this.#order?.column];
    if (sorted) sorted.ariaSort = this.#order.isFalling ? "descending" : "ascending";
    const rows = shown.map(row);
    // On a phone a row is a card, and each cell names its column.
    const labels = [...this.#headings.children].map((cell) => cell.textContent);
    for (const { cells } of rows) labels.forEach((label, column) => cells[column]?.setAttribute("data-label", label));
    refill(this.#rows, rows);
    fill(this.#empty, items.length ? "No auction matches." : none).hidden = found.length > 0;
    fill(this.#place, shown.length > 0 && `${show(first + 1)}–${show(first + shown.length)} of ${show(found.length)}`);
    this.#back.disabled = this.#page === 0;
    this.#forth.disabled = this.#page === last;
  }
}
