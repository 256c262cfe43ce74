// The form for one input in one auction. It holds what the user has typed there, and otherwise the bid that it would
// replace. Nothing of another auction gets into it unasked.

/** @import { Auction, Bid, Input, Priced, Program, Value } from "./types.js" */

import { stringify } from "./api.js";
import { Fields, fieldsOf, inWords, isPrice } from "./fields.js";
import { doubtOfFit } from "./mismatches.js";
import { fill, make, withCode } from "./parts.js";
import { checkPrices, giveNotice } from "./questions.js";
import { outcomeBox, send } from "./sending.js";

/** @param {Input} input */
export const exposure = ({ readers }) => readers && make("p.wait", withCode(`Not secret: ${readers} may read it.`));

/**
 * @typedef {object} BidFormOptions
 * @property {Program} program
 * @property {Input} input
 * @property {number} round
 * @property {Auction} auction
 * @property {() => Priced[]} others The bids to compare a price with.
 * @property {Map<string, Value>} lastSent By input, the last value that any form has sent.
 */

export class BidForm {
  #options;
  #fields;
  /** @type {HTMLInputElement} */
  #slot;
  #misfit = make("p.wait.misfit", { role: "status", hidden: true });
  #outcome = outcomeBox();
  /**
   * The party's, for this input and auction. Null until they are first given.
   * @type {Bid[] | null}
   */
  #held = null;
  /**
   * The bid that the boxes were last filled from.
   * @type {Bid | undefined}
   */
  #shown;

  /** @param {BidFormOptions} options */
  constructor(options) {
    const { input } = options;
    this.#options = options;
    this.#fields = new Fields(input.schema);
    const oninput = () => this.#showSlot();
    this.#slot = make("input", {
      ariaLabel: "slot",
      type: "number",
      min: 0,
      max: input.slots - 1,
      value: 0,
      required: true,
      oninput,
    });
    const slot = make("label", "slot", this.#slot, make("small", "A new bid replaces the one in its slot."));
    const onsubmit = (/** @type {Event} */ event) => {
      event.preventDefault();
      this.#submit();
    };
    /** @type {HTMLElement} */
    this.element = make(
      "form.stack.writes",
      { onsubmit, oninput: () => this.#checkFit() },
      make("div.row", make("h3.grow", inWords(input.name)), this.#copyButton()),
      input.description && make("p.faint", input.description),
      make("div.fields", this.#fields.labels, input.slots > 1 && slot),
      exposure(input),
      this.#misfit,
      make("button.primary", input.readers ? "Sign and send" : "Seal and send"),
      this.#outcome,
    );
  }

  focus() {
    this.#fields.focus({ preventScroll: true });
  }

  /** @param {Bid[]} held */
  follow(held) {
    if (this.#held === null) this.#slot.valueAsNumber = held.find((bid) => !bid.withdrawn)?.slot ?? 0;
    this.#held = held;
    this.#showSlot();
    this.#checkFit();
  }

  /** @param {Bid} bid */
  amend(bid) {
    this.#slot.valueAsNumber = bid.slot;
    this.#fields.value = bid.value;
    this.#shown = bid;
    this.#checkFit();
    this.#fields.focus();
  }

  /** @param {Bid} bid */
  withdraw({ slot }) {
    send({ ...this.#change("withdrawal", slot), method: "DELETE" });
  }

  #showSlot() {
    const bid = this.#held?.find((it) => it.slot === this.#slot.valueAsNumber);
    if (bid?.slot === this.#shown?.slot && bid?.version === this.#shown?.version) return;
    this.#shown = bid;
    this.#fields.fillUntouched(bid?.value);
  }

  #checkFit() {
    const { program, input, auction } = this.#options;
    const doubt = doubtOfFit(program, input, { value: this.#fields.value, parameters: auction.parameters });
    if (doubt !== this.#misfit.textContent) fill(this.#misfit, doubt).hidden = !doubt;
  }

  /** What goes with a price, such as a trailer, is often the same from one bid to the next. */
  #copyButton() {
    const { input, lastSent } = this.#options;
    const rest = fieldsOf(input).filter(([, schema]) => !isPrice(schema));
    if (!lastSent.has(input.name) || !input.schema.properties || rest.length === 0) return null;
    const onclick = () => {
      for (const [name] of rest) this.#fields.enter(name, lastSent.get(input.name)[name]);
      this.#checkFit();
      this.#fields.focus();
    };
    return make("button.link", { type: "button", title: "All but a price", onclick }, "Copy from my last bid");
  }

  /**
   * @param {string} noun
   * @param {number} slot
   */
  #change(noun, slot) {
    const { input, round, auction } = this.#options;
    return {
      what: `Your ${noun} in round ${round}, auction ${auction.auction} (${input.name}, slot ${slot})`,
      outcome: this.#outcome,
      path: `rounds/${round}/bids/${input.name}/${auction.auction}/${slot}`,
      query: { wait_ms: 0 },
    };
  }

  async #submit() {
    const { program, input, auction, others, lastSent } = this.#options;
    const { value } = this.#fields;
    const change = { ...this.#change("bid", this.#slot.valueAsNumber), method: "PUT", body: stringify(value) };
    if (!(await giveNotice())) return;
    if (!(await checkPrices(program, input, { value, parameters: auction.parameters }, others()))) return;
    if (!(await send(change))) return;
    lastSent.set(input.name, value);
    if (stringify(this.#fields.value) === change.body) this.#fields.forgetTouches();
  }
}
