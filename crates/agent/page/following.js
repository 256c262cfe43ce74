// Which auctions the agent fetches for the board. A search then looks among those.

/** @import { Problem, Program, Value } from "./types.js" */

import { call, callWhenIdle, stringify } from "./api.js";
import { announce } from "./failures.js";
import { captionOf, inWords, read, write } from "./fields.js";
import { fill, make, names } from "./parts.js";
import { ask } from "./questions.js";

export class Following {
  #program;
  /** @type {Record<string, Value[]>} */
  #followed = {};
  /** @type {number | undefined} */
  #revision;
  #words = make("span.faint.grow");

  /** @param {Program} program */
  constructor(program) {
    this.#program = program;
    const change = make("button.link.writes", { type: "button", onclick: () => this.#edit() }, "Choose what to follow");
    this.element = make("div.row", { id: "following" }, this.#words, change);
  }

  /**
   * Whether it may have changed, here or on another page.
   * @param {number} revision
   */
  async catchUp(revision) {
    if (revision === this.#revision) return false;
    this.#followed = await call("following");
    this.#revision = revision;
    fill(this.#words, this.description || "You follow all auctions.");
    return true;
  }

  /** Empty if all are followed. */
  get description() {
    const parts = Object.entries(this.#followed).map(([name, all]) => `${inWords(name)} is ${all.map(write).join(" or ")}`);
    return parts.length > 0 ? `You follow only those where ${parts.join(", and ")}.` : "";
  }

  async #edit() {
    const fields = Object.entries(this.#program.parameters.properties).map(([name, schema]) => {
      const value = (this.#followed[name] ?? []).map(write).join("\n");
      /** @type {HTMLTextAreaElement} */
      const box = make("textarea", { name, value, rows: 2, placeholder: schema.enum?.join("\n") ?? "any" });
      return { name, schema, box };
    });
    const advice =
      "Write one value on a line, exactly as the board shows it. Standing bids go only to auctions that you follow. " +
      "The operators see what you follow.";
    const labels = fields.map(({ name, schema, box }) => make("label", captionOf(name, schema), box));
    if (!(await ask("Follow only some auctions", [advice, make("div.fields", labels)], "Follow these"))) return;
    // The board shows a party by the name that we have for it.
    const parties = new Map([...names].map(([party, called]) => [called, party]));
    const entries = fields.map(({ name, schema, box }) => {
      const lines = box.value.split("\n").map((line) => line.trim());
      const valueOf = (/** @type {string} */ line) => (schema.format === "party" && parties.get(line)) || read(line, schema);
      return [name, lines.filter(Boolean).map(valueOf)];
    });
    const body = stringify(Object.fromEntries(entries.filter(([, values]) => values.length > 0)));
    await callWhenIdle("following", { method: "PUT", body }).catch((/** @type {Problem} */ { error }) =>
      announce(`What you follow is unchanged: ${error}.`),
    );
  }
}
