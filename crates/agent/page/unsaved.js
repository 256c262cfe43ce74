// What the agent has signed and the operators have not saved. It is shown over every view until it is saved. If it
// never is, the user is told, also when the page was closed meanwhile.

/** @import { Bid, LoadRow, Program, Status, Value, Window } from "./types.js" */

import { call } from "./api.js";
import { announceSetbacks } from "./failures.js";
import { count, fill, make } from "./parts.js";

// Every bid is pending for a moment.
const USUAL_WAIT_MS = 1_000;

export class Unsaved {
  #bar;
  #line = make("div");
  #program;
  #role;
  #get;
  /**
   * The rounds in which something may have been signed that has no fate.
   * @type {Set<number>}
   */
  #rounds = new Set();
  /** @type {number | null} */
  #lastSignedRound = null;
  /** @type {number | null} */
  #revision = null;
  #pending = 0;
  #pendingSince = 0;

  /**
   * @param {HTMLElement} bar It has a line for each role that waits for something.
   * @param {Program} program
   * @param {{role: string, get: (path: string) => Promise<Value>}} [other] The agent of a role that the page does not show.
   */
  constructor(bar, program, other) {
    this.#bar = bar;
    this.#program = program;
    this.#role = other?.role;
    this.#get = other?.get ?? call;
  }

  keepUp() {
    const isOverdue = this.#pending > 0 && performance.now() > this.#pendingSince + USUAL_WAIT_MS;
    if (!isOverdue) this.#line.remove();
    else if (!this.#line.isConnected) this.#bar.append(this.#line);
    this.#bar.hidden = !this.#bar.hasChildNodes();
  }

  /** @param {Status} status */
  async follow({ latest_results: latest, last_signed_round: last, bids_revision: revision }) {
    if (last === null || (revision === this.#revision && last === this.#lastSignedRound)) return;
    // Two rounds take bids at a time.
    if (last !== this.#lastSignedRound) this.#rounds.add(Math.max(0, last - 1)).add(last);
    this.#lastSignedRound = last;
    let pending = 0;
    for (const round of this.#rounds) {
      let unsettled = await this.#countPending("bid", round);
      if (this.#program.posted_parameters) unsettled += await this.#countPending("load", round);
      if (unsettled === 0 && this.#isOver(round, latest)) this.#rounds.delete(round);
      pending += unsettled;
    }
    if (this.#pending === 0) this.#pendingSince = performance.now();
    this.#pending = pending;
    this.#revision = revision;
    const changes = `${count(pending, "change")}${this.#role ? ` as ${this.#role}` : ""}`;
    fill(this.#line, `Not saved yet: ${changes}. A bid, load, withdrawal or answer counts only once it is saved.`);
  }

  /**
   * It also tells of the list's setbacks.
   * @param {"bid" | "load"} noun
   * @param {number} round
   */
  async #countPending(noun, round) {
    /** @type {(Bid | LoadRow)[]} */
    const list = await this.#get(`rounds/${round}/${noun}s?unchecked=true`);
    announceSetbacks(noun, round, list, this.#role);
    return list.filter((it) => it.status === "pending").length;
  }

  /**
   * The open window does not tell: it goes by the clock, and goes back if an outage has moved a close.
   * @param {number} round
   * @param {Window | null} latest The last window that has results.
   */
  #isOver(round, latest) {
    if (latest?.round === round) return latest.stage === this.#program.stages.length - 1;
    return latest !== null && latest.round > round;
  }
}
