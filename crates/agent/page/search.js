// Limits on an auction's parameters, and searches that are kept. A standing bid takes the same limits.

import { inWords, isNumber, read, roughly, write } from "./fields.js";
import { fill, make, rankOf, show, withUnits } from "./parts.js";
import { prefer, preferences } from "./preferences.js";
import { outcomeBox } from "./sending.js";

// As the agent judges a standing bid's limits.
export function meets(parameters, limits, schemas) {
  return Object.entries(limits).every(([name, { min, max, contains, one_of: oneOf, none_of: noneOf }]) => {
    const value = parameters[name];
    const rank = (it) => (isNumber(schemas[name]) ? roughly(it) : rankOf(it, schemas[name]));
    const isValue = (it) => write(it) === write(value);
    // Half a number, such as "$", is no limit yet.
    if (min !== undefined && rank(value) < rank(min)) return false;
    if (max !== undefined && rank(value) > rank(max)) return false;
    if (contains !== undefined && !value.toLowerCase().includes(contains.toLowerCase())) return false;
    return (oneOf?.some(isValue) ?? true) && !noneOf?.some(isValue);
  });
}

// `origin has “VA”`, `distance up to 600 miles`, and so on.
export function describeLimits(limits, schemas) {
  return Object.entries(limits).map(([name, { min, max, contains, one_of: oneOf, none_of: noneOf }]) => {
    const one = (value) =>
      /^-?[\d.]+$/.test(value) || !isNumber(schemas[name]) ? show(withUnits(value, schemas[name])) : value;
    const parts = [
      contains !== undefined && `has “${contains}”`,
      min !== undefined && `from ${one(min)}`,
      max !== undefined && `up to ${one(max)}`,
      oneOf && `is ${oneOf.map(one).join(" or ")}`,
      noneOf && `is not ${noneOf.map(one).join(" or ")}`,
    ];
    return `${inWords(name)} ${parts.filter(Boolean).join(" ")}`;
  });
}

// Each control has an `element`, and a `limit` that is null while it is empty.
class Boxes {
  #boxes;
  #schema;

  constructor(name, schema) {
    const isRange = isNumber(schema) || schema.format === "date";
    const words = isRange ? { min: "from", max: "to" } : { contains: "contains" };
    const type = schema.format === "date" ? "date" : "text";
    const box = ([part, word]) => [
      part,
      make("input", { type, placeholder: word, ariaLabel: `${inWords(name)} ${word}` }),
    ];
    this.#schema = schema;
    this.#boxes = Object.entries(words).map(box);
    const caption = [inWords(name), schema["x-unit"] && ` (${schema["x-unit"]})`];
    const boxes = make(
      "div.pair",
      this.#boxes.map(([, box]) => box),
    );
    this.element = make(type === "date" ? "div.limit.dates" : "div.limit", make("span", caption), boxes);
  }

  get limit() {
    const filled = this.#boxes.filter(([, box]) => box.value.trim() !== "");
    const parts = filled.map(([part, box]) => [part, read(box.value.trim(), this.#schema)]);
    return parts.length > 0 ? Object.fromEntries(parts) : null;
  }

  set limit(limit) {
    for (const [part, box] of this.#boxes) box.value = write(limit?.[part]);
  }
}

// For parties, variants and whatever else has no order: some of the values that have been seen.
class Choices {
  #schema;
  #boxes = new Map();
  #list = make("div.choices");
  #summary = make("summary");
  #except = make("input", { type: "checkbox" });

  constructor(name, schema) {
    this.#schema = schema;
    const menu = make("div.card.menu", this.#list, make("label.except", this.#except, "All but these"));
    const details = make("details", { name: "limits", oninput: () => this.#sum() }, this.#summary, menu);
    details.onkeydown = ({ key }) => {
      if (key !== "Escape") return;
      details.open = false;
      this.#summary.focus();
    };
    document.addEventListener("click", ({ target }) => details.contains(target) || (details.open = false));
    this.element = make("div.limit", { role: "group", ariaLabel: inWords(name) }, make("span", inWords(name)), details);
    this.offer(schema.enum ?? []);
    this.#sum();
  }

  offer(values) {
    const fresh = new Map(values.map((value) => [write(value), value]).filter(([key]) => !this.#boxes.has(key)));
    if (fresh.size === 0) return;
    for (const [key, value] of fresh) {
      const words = show(withUnits(value, this.#schema));
      this.#boxes.set(key, { value, words, box: make("input", { type: "checkbox" }) });
    }
    const sorted = [...this.#boxes.values()].sort((one, other) => one.words.localeCompare(other.words));
    fill(
      this.#list,
      sorted.map(({ box, words }) => make("label", box, words)),
    );
  }

  #checked() {
    return [...this.#boxes.values()].filter(({ box }) => box.checked);
  }

  #sum() {
    const words = this.#checked()
      .map((it) => it.words)
      .join(", ");
    fill(this.#summary, words && this.#except.checked && "not ", words || "any");
  }

  get limit() {
    const values = this.#checked().map((it) => it.value);
    return values.length > 0 ? { [this.#except.checked ? "none_of" : "one_of"]: values } : null;
  }

  set limit(limit) {
    const values = limit?.one_of ?? limit?.none_of ?? [];
    this.offer(values);
    for (const [key, { box }] of this.#boxes) box.checked = values.some((value) => write(value) === key);
    this.#except.checked = !!limit?.none_of;
    this.#sum();
  }
}

// A control for each parameter.
export class Limits {
  #controls = new Map();

  constructor(program, oninput) {
    for (const [name, schema] of Object.entries(program.parameters.properties)) {
      const hasBoxes = isNumber(schema) || schema.format === "date" || "x-max-bytes" in schema;
      this.#controls.set(name, hasBoxes ? new Boxes(name, schema) : new Choices(name, schema));
    }
    this.element = make(
      "div.limits",
      { oninput },
      [...this.#controls.values()].map((it) => it.element),
    );
  }

  offer(auctions) {
    for (const [name, control] of this.#controls) control.offer?.(auctions.map((it) => it.parameters[name]));
  }

  get value() {
    const all = [...this.#controls].map(([name, control]) => [name, control.limit]);
    return Object.fromEntries(all.filter(([, limit]) => limit));
  }

  set value(limits) {
    for (const [name, control] of this.#controls) control.limit = limits[name];
  }
}

// The limits above the board, with the searches that the party has kept. Each of those has its order too.
export class Search {
  #listing;
  #onChange;
  #kept = make("span.row.grow");
  #outcome = outcomeBox();

  constructor(program, listing, onChange, ...actions) {
    this.#listing = listing;
    this.#onChange = onChange;
    this.limits = new Limits(program, onChange);
    const name = make("input.writes", { placeholder: "Name this search", ariaLabel: "Name this search", required: true });
    const onsubmit = async (event) => {
      event.preventDefault();
      await this.#replace(name.value, { name: name.value, limits: this.limits.value, view: listing.view });
      name.value = "";
    };
    const clear = make("button.link", { type: "button", onclick: () => this.#apply({ limits: {} }) }, "Clear");
    const keeping = make("form.row", { onsubmit }, this.#kept, clear, name, make("button.writes", "Keep"), actions);
    const summary = make("summary", "Filters and kept searches");
    // A phone has no room for them above the first row.
    const open = matchMedia("(min-width: 700px)").matches;
    this.element = make(
      "details.search",
      { open },
      summary,
      make("div.stack", this.limits.element, keeping, this.#outcome),
    );
    this.element.hidden = Object.keys(program.parameters.properties).length === 0;
    this.#draw();
  }

  #apply({ limits, view }) {
    this.limits.value = limits;
    this.#listing.view = view;
    this.#onChange();
  }

  async #replace(name, ...searches) {
    const change = (kept) => ({ searches: [...(kept.searches ?? []).filter((it) => it.name !== name), ...searches] });
    fill(this.#outcome);
    await prefer(change).catch(({ error }) => fill(this.#outcome, make("p.bad", `Not kept: ${error}.`)));
    this.#draw();
  }

  #draw() {
    const chip = (search) =>
      make(
        "span.chip",
        make("button.link", { type: "button", onclick: () => this.#apply(search) }, search.name),
        make(
          "button.link.writes",
          { type: "button", ariaLabel: `Forget ${search.name}`, onclick: () => this.#replace(search.name) },
          "×",
        ),
      );
    fill(this.#kept, (preferences.searches ?? []).map(chip));
  }
}
