// What has happened to the party since its owner last said “Seen”, also while the page was closed.

/** @import { FeedEvent, Status } from "./types.js" */

import { call } from "./api.js";
import { count, fill, make, sentence } from "./parts.js";
import { prefer, preferences, recall, remember } from "./preferences.js";

// A device that joins after years need not read them all to say that there is much.
const EVENTS_MAX = 5_000;
// The agent tells it as `posting.refused`.
const LATE_CHANGE = "change.late";
const LOADS_NAMED = 3;

/**
 * By type of event: its tone, its noun, and what has happened to that.
 * @type {Record<string, [string, string, string]>}
 */
const KINDS = {
  "award.made": ["good", "award", ""],
  "award.dropped": ["bad", "offer", " dropped"],
  "award.unknown": ["bad", "offer", " whose outcome the exchange has lost"],
  "load.expired": ["wait", "load", " expired unsold"],
  "posting.refused": ["bad", "posting", " refused"],
  [LATE_CHANGE]: ["wait", "change", " came after the award, which stands"],
  "load.unknown": ["bad", "load", " whose end is not known"],
};

export class News {
  #element;
  #lines = make("div.grow");
  /** @type {FeedEvent[]} */
  #events = [];
  /** The id of the last event that has been read. */
  #read = Math.max(preferences.seenEvent ?? 0, recall("seen event") ?? 0);
  #isCutShort = false;

  /** @param {HTMLElement} element */
  constructor(element) {
    this.#element = element;
    fill(element, make("div.row", this.#lines, make("button", { onclick: () => this.#dismiss() }, "Seen")));
  }

  /** @param {Status} status */
  async follow({ latest_event: latest, has_all_awards: hasAll }) {
    if (!hasAll || latest === this.#read) return;
    // The device has moved to another market, whose ids begin anew.
    if (latest < this.#read) this.#read = 0;
    if (this.#events.length >= EVENTS_MAX) {
      this.#isCutShort = true;
      this.#read = latest;
    } else {
      /** @type {FeedEvent[]} */
      const events = await call(`events?after=${this.#read}`);
      this.#events.push(...events.filter((it) => it.type in KINDS));
      this.#read = events.at(-1)?.id ?? latest;
    }
    this.#draw();
  }

  #draw() {
    const awarded = new Set(this.#events.flatMap(({ type, data }) => (type === "award.made" && data.reference) || []));
    // That freight has a truck, so nothing must suggest posting it again.
    const byType = Map.groupBy(this.#events, ({ type, data }) =>
      type === "posting.refused" && awarded.has(data.reference ?? "") && data.reason?.includes("had just ended") ? LATE_CHANGE : type,
    );
    const lines = Object.keys(KINDS).map((type) => describe(type, byType.get(type) ?? []));
    fill(this.#lines, make("strong", "New for you"), lines, this.#isCutShort && make("div.faint", "… and more."));
    this.#element.hidden = this.#events.length === 0;
  }

  #dismiss() {
    const seenEvent = this.#read;
    this.#events = [];
    this.#isCutShort = false;
    this.#draw();
    remember("seen event", seenEvent);
    // A colleague who can only look keeps it in the tab alone.
    prefer(() => ({ seenEvent })).catch(() => {});
  }
}

/**
 * @param {string} type
 * @param {FeedEvent[]} events
 */
function describe(type, events) {
  if (events.length === 0) return false;
  const [tone, noun, fate] = KINDS[type];
  const latest = events.slice(-LOADS_NAMED).map(({ data }) => data);
  const names = latest.map(({ reference, round, auction }) => (reference ? `load ${reference}` : `auction ${auction} of round ${round}`));
  const more = events.length > names.length ? " and more" : "";
  const reason = type === "posting.refused" && latest.at(-1)?.reason;
  return make(`div.${tone}`, `${count(events.length, noun)}${fate}: ${names.join(", ")}${more}.`, reason && ` ${sentence(reason)}`);
}
