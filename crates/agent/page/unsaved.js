// What the agent has signed and the operators have not saved. It is shown over every view until it is saved. If it
// never is, the user is told, also when the page was closed meanwhile.

/** @import { Bid, Status } from "./types.js" */

import { call } from "./api.js";
import { announceSetbacks } from "./failures.js";
import { count, fill } from "./parts.js";

// Every bid is pending for a moment.
const USUAL_WAIT_MS = 1_000;

export class Unsaved {
  #notice;
  /**
   * The rounds that may have a bid without a fate.
   * @type {Set<number>}
   */
  #rounds = new Set();
  /** @type {number | null} */
  #lastSignedRound = null;
  /** @type {number | null} */
  #revision = null;
  #pending = 0;
  #pendingSince = 0;

  /** @param {HTMLElement} notice */
  constructor(notice) {
    this.#notice = notice;
  }

  keepUp() {
    const isOverdue = this.#pending > 0 && performance.now() > this.#pendingSince + USUAL_WAIT_MS;
    this.#notice.hidden = !isOverdue;
  }

  /** @param {Status} status */
  async follow({ window, last_signed_round: last, bids_revision: revision }) {
    if (last === null || (revision === this.#revision && last === this.#lastSignedRound)) return;
    // Two rounds take bids at a time.
    if (last !== this.#lastSignedRound) this.#rounds.add(Math.max(0, last - 1)).add(last);
    this.#lastSignedRound = last;
    let pending = 0;
    for (const round of this.#rounds) {
      /** @type {Bid[]} */
      const bids = await call(`rounds/${round}/bids?unchecked=true`);
      announceSetbacks("bid", round, bids);
      const unsettled = bids.filter((it) => it.status === "pending").length;
      if (unsettled === 0 && round < (window?.round ?? Infinity)) this.#rounds.delete(round);
      pending += unsettled;
    }
    if (this.#pending === 0) this.#pendingSince = performance.now();
    this.#pending = pending;
    this.#revision = revision;
    fill(this.#notice, `Not saved yet: ${count(pending, "change")}. A bid, withdrawal or answer counts only once it is saved.`);
  }
}
