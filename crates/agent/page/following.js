// Which auctions the agent fetches for the board. A search then looks among those.

/** @import { Auction, Problem, Program, Value } from "./types.js" */

import { call, callWhenIdle, stringify } from "./api.js";
import { captionOf, inWords, read, write } from "./fields.js";
import { fill, make, names, sentence, withCode } from "./parts.js";
import { ask } from "./questions.js";

/**
 * The same for “Dallas, TX” and “dallas tx”.
 * @param {string} text
 */
const skeletonOf = (text) => text.toLowerCase().replace(/[\s,.]/g, "");

export class Following {
  #program;
  /** @type {Record<string, Value[]>} */
  #followed = {};
  /** @type {number | undefined} */
  #revision;
  #words = make("span.faint.grow");
  /** @type {Auction[]} */
  #listed = [];
  #doubtWords = make("span");

  /** @param {Program} program */
  constructor(program) {
    this.#program = program;
    const change = make("button.link.writes", { type: "button", onclick: () => this.#edit() }, "Choose what to follow");
    this.element = make("div.row", { id: "following" }, this.#words, change);
    const mend = make("button.link.writes", { onclick: () => this.#edit() }, "Change what you follow");
    /** It says why the board is empty. */
    this.doubt = make("p.wait.unfollowed", { hidden: true }, this.#doubtWords, " ", mend);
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

  /** @param {Auction[] | null} auctions The board's, once it has them. Some are listed although they are not followed. */
  compare(auctions) {
    this.#listed = auctions ?? this.#listed;
    const followed = Object.entries(this.#followed);
    /** @param {Auction} auction */
    const isFollowed = ({ parameters }) => followed.every(([name, all]) => all.map(write).includes(write(parameters[name])));
    fill(this.#doubtWords, `${this.description} No such auction is open. Capitals and commas must be just as the shipper writes them.`);
    this.doubt.hidden = followed.length === 0 || !auctions || auctions.some(isFollowed);
  }

  async #edit() {
    const fields = Object.entries(this.#program.parameters.properties).map(([name, schema]) => {
      const value = (this.#followed[name] ?? []).map(write).join("\n");
      /** @type {HTMLTextAreaElement} */
      const box = make("textarea", { name, value, rows: 2, placeholder: schema.enum?.join("\n") ?? "any" });
      const label = make("label", captionOf(name, schema), box, schema.description && make("small", schema.description));
      return { name, box, label };
    });
    const advice =
      "Write one value on a line, exactly as the board shows it. Standing bids go only to auctions that you follow. " +
      "The operators see what you follow.";
    const labels = make("div.fields", fields.map((it) => it.label));
    let refusal;
    while (await ask("Follow only some auctions", [refusal, advice, labels], "Follow these")) {
      const entries = fields.map(({ name, box }) => /** @type {const} */ ([name, this.#read(name, box.value)]));
      const body = stringify(Object.fromEntries(entries.filter(([, values]) => values.length > 0)));
      try {
        return void (await callWhenIdle("following", { method: "PUT", body }));
      } catch (problem) {
        const { error } = /** @type {Problem} */ (problem);
        refusal = make("p.bad", withCode(sentence(`what you follow is unchanged: ${error}`)));
      }
    }
  }

  /**
   * The operators compare exactly. So a line that is nearly a value on the board stands for that too.
   * @param {string} name
   * @param {string} text
   */
  #read(name, text) {
    const schema = this.#program.parameters.properties[name];
    const lines = text.split("\n").map((line) => line.trim()).filter(Boolean);
    // The board shows a party by the name that we have for it.
    const parties = new Map([...names].map(([party, called]) => [called, party]));
    const isText = "x-max-bytes" in schema;
    const known = schema.enum ?? (isText ? [...new Set(this.#listed.map((it) => String(it.parameters[name])))] : []);
    const values = lines.flatMap((line) => {
      const alike = known.filter((it) => skeletonOf(it) === skeletonOf(line));
      return alike.length > 0 ? alike : [(schema.format === "party" && parties.get(line)) || read(line, schema)];
    });
    return [...new Set(values)];
  }
}
