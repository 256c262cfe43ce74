// A poster's view: its loads, beside the form and the upload that post them.

/** @import * as api from "./types.js" */

import { call, stringify } from "./api.js";
import { inWords } from "./fields.js";
import { Loads } from "./loads.js";
import { doubtsOfRows } from "./outliers.js";
import { brief, count, fill, make, show, withUnits } from "./parts.js";
import { PostingForm } from "./posting-form.js";
import { Upload } from "./upload.js";

// Another folder of the party may post without the agent hearing of it.
const RECHECK_MS = 15_000;
const SAMPLES = 15;

export class Posting {
  #program;
  /** Those that are saved with a load. */
  #inputs;
  /**
   * The first round in which a new load can run, or null if none can.
   * @type {number | null | undefined}
   */
  #round;
  /**
   * Some of the party's loads, to compare prices with.
   * @type {api.Load[]}
   */
  #samples = [];
  #shown = "";
  #isRefreshing = false;
  #checked = "";
  /** How often the agent has asked the operators for us. */
  #checks = 0;
  #loads;
  #form;
  #upload;

  /**
   * @param {HTMLElement} element
   * @param {api.Program & {posted_parameters: api.RecordSchema}} program
   */
  constructor(element, program) {
    this.#program = program;
    this.#inputs = program.inputs.filter((input) => input.with_posting);
    this.#form = new PostingForm(program, this.#inputs, (input) => priced(this.#samples, input));
    this.#upload = new Upload({
      heading: "Upload loads",
      advice: "A CSV file with a row for each load.",
      template: program.posting_csv_template ?? "",
      fileName: "loads.csv",
      noun: "load",
      pathOf: () => "loads",
      review: (rows) => this.#review(rows),
    });
    this.#loads = new Loads(program, {
      change: (load) => this.#form.change(load),
      amend: (load) => this.#form.amend(load),
      postAgain: (load) => this.#form.copy(load),
      cancelling: (load) => this.#form.forget(load.reference),
    });
    const list = this.#loads.element;
    // On a narrow screen the forms come first.
    const skip = make("button.link.narrow.writes", { onclick: () => list.scrollIntoView() }, "Skip to your loads");
    fill(element, list, make("div.stack.first", skip, this.#form.element, this.#upload.element));
  }

  /**
   * Shows what the folder has, even while `follow` waits for the operators.
   * @param {api.Status} status
   */
  async keepUp(status) {
    const { cluster, window, posting_round: round, latest_results: latest } = status;
    if (round !== this.#round) {
      this.#round = round;
      this.#form.open(round);
      this.#upload.open(round);
    }
    const changes = [status.bids_revision, status.loads_revision, this.#checks];
    const wanted = stringify([cluster, round, window?.round, window?.stage, latest, changes, this.#loads.wanted]);
    if (this.#isRefreshing || wanted === this.#shown) return;
    this.#isRefreshing = true;
    try {
      await this.#loads.refresh(status);
      /** @type {api.LoadList} */
      const { loads } = await call(`loads?limit=${SAMPLES}&unchecked=true&inputs=true`);
      this.#samples = loads.filter((it) => it.deployment === this.#program.deployment);
      await this.#form.refresh(window, loads[0]?.reference ?? "0");
      this.#shown = wanted;
    } catch (problem) {
      // A failed request is made again at the next look.
      if (problem instanceof Error) reportError(problem);
    }
    this.#isRefreshing = false;
  }

  /**
   * Has the agent ask the operators what the party's other folders have sent.
   * @param {api.Status} status
   */
  async follow({ cluster, window }) {
    const due = `${window?.round} ${Math.floor(performance.now() / RECHECK_MS)}`;
    if (cluster !== "connected" || due === this.#checked) return;
    await call("loads?limit=1");
    this.#checked = due;
    this.#checks += 1;
  }

  /**
   * What the user should know of a file's rows before they are sent.
   * @param {(api.LoadContent & {row: number, reference: string, network: string | null})[]} rows
   */
  #review(rows) {
    const posts = rows.filter((it) => it.parameters);
    const cancelled = rows.length - posts.length;
    const ofInputs = this.#inputs.flatMap((input) => {
      const without = posts.filter((it) => !(input.name in it.inputs));
      const lack = `It has ${count(without.length, "load")} without ${inWords(input.name)}`;
      return [
        without.length > 0 && `${lack}, the first on line ${without[0].row}.`,
        ...doubtsOfRows(this.#program, input, priced(posts, input), priced(this.#samples, input)),
      ];
    });
    // Under a rule without networks there is nothing to say.
    const audiences = this.#program.has_networks ? Map.groupBy(posts, (it) => audience(it.network)) : [];
    const offers = [...audiences].map(([whom, loads]) => `It offers ${count(loads.length, "load")} to ${whom}.`);
    return {
      samples: posts,
      describe: (/** @type {typeof posts[0]} */ it) => [
        `Load ${it.reference}${it.network ? `, ${audience(it.network)}` : ""}: ${brief(it.parameters, this.#program.posted_parameters)}`,
        this.#inputs.map(({ name, schema }) => show(withUnits(it.inputs[name], schema))).join(" · "),
      ],
      warnings: [cancelled > 0 && `It cancels ${count(cancelled, "load")}.`, ...offers, ...ofInputs],
    };
  }
}

/** @param {string | null} network */
const audience = (network) => (network ? `only ${network}` : "all carriers");

/**
 * The loads that give an input, each with its value.
 * @template {api.LoadContent} T
 * @param {T[]} loads
 * @param {api.Input} input
 */
function priced(loads, { name }) {
  return loads.flatMap((it) =>
    it.parameters && it.inputs[name] != null ? [{ ...it, parameters: it.parameters, value: it.inputs[name] }] : [],
  );
}
