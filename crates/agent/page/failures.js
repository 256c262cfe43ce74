// What has gone wrong stays at the top of the screen until it is dismissed. A form may be hidden, or go at any moment.

/** @import { Bid, LoadRow } from "./types.js" */

import { count, make, sentence } from "./parts.js";
import { recall, remember } from "./preferences.js";

// Of one round's, across a reload. A tab has little room.
const REMEMBERED_MAX = 200;
// As many as the page looks at.
const ROUNDS_REMEMBERED = 2;
const SETBACKS = new Map([
  ["refused", "is refused"],
  ["contested", "may not count"],
  ["unknown", "may not have counted"],
  ["pending", "is not saved"],
]);

/**
 * For each kind of thing and round, the setbacks that need no more telling.
 * @type {Map<string, Set<string>>}
 */
const told = new Map();

/** @param {string} failure */
export function announce(failure) {
  const notice = make("p", make("span", failure), make("button", { onclick: () => notice.remove() }, "Dismiss"));
  document.getElementById("failures")?.prepend(notice);
}

/**
 * Tells of what the agent signed and the operators then did not save. Its request has long been answered, and its row
 * may be on another page. A setback is told once in each tab, however long ago it was.
 * @param {"bid" | "load"} noun
 * @param {number} round
 * @param {(Bid | LoadRow)[]} list
 * @param {string} [role] Set if the list is of another role than the one that the page shows.
 */
export function announceSetbacks(noun, round, list, role) {
  /** @param {Bid | LoadRow} it */
  const nameOf = (it) => ("slot" in it ? `in auction ${it.auction} (${it.input}, slot ${it.slot})` : it.reference);
  /** @param {Bid | LoadRow} it */
  const keyOf = (it) => `${nameOf(it)} ${it.version} ${it.status}`;
  const setbacks = list.filter((it) => (it.status === "pending" ? "is_objected_to" in it : SETBACKS.has(it.status)));
  // The latest is the one to name.
  setbacks.sort((one, other) => Number(other.version) - Number(one.version));
  const topic = role ? `${role}'s ${noun} setbacks` : `${noun} setbacks`;
  /** @type {Record<number, string[]>} */
  const inTab = recall(topic) ?? {};
  const known = told.get(`${topic} ${round}`) ?? new Set(inTab[round]);
  told.set(`${topic} ${round}`, new Set([...known, ...setbacks.map(keyOf)]));
  const [first, ...others] = setbacks.filter((it) => !known.has(keyOf(it)));
  if (!first) return;
  const recent = Object.entries(inTab).filter(([other]) => Number(other) > round - ROUNDS_REMEMBERED);
  remember(topic, { ...Object.fromEntries(recent), [round]: setbacks.slice(0, REMEMBERED_MAX).map(keyOf) });
  const undoing = noun === "bid" ? "The withdrawal of your" : "The cancellation of your";
  const what = `${first.withdrawn ? undoing : "Your"} ${noun} ${nameOf(first)}${noun === "bid" ? ` of round ${round}` : ""}`;
  const reason = first.reason ? ` ${sentence(first.reason)}` : "";
  const more = others.length > 0 ? ` Look at ${count(others.length, `more ${noun}`)} too.` : "";
  announce(`${what}${role ? `, as ${role},` : ""} ${SETBACKS.get(first.status)}.${reason}${more}`);
}
