// The page's settings. The agent keeps the party's in its folder, and the browser keeps a tab's across a reload.

/** @import { Preferences, Value } from "./types.js" */

import { call, callWhenIdle, parse, stringify } from "./api.js";
import { names } from "./parts.js";

/** @type {Preferences} */
export const preferences = {};

/**
 * This tab's, which hold for one version of the rule.
 * @type {Record<string, Value>}
 */
let ofTab = {};

/** @param {string} deployment */
export async function loadPreferences(deployment) {
  const remembered = parse(history.state?.settings ?? "{}");
  ofTab = remembered.deployment === deployment ? remembered : { deployment };
  // The page works without either, so a damaged file must not keep it from starting.
  const [kept, named] = await Promise.all(["preferences", "names"].map((path) => call(path).catch(() => ({}))));
  Object.assign(preferences, kept);
  for (const [party, name] of Object.entries(named)) names.set(party, name);
}

/**
 * @param {(kept: Preferences) => Preferences} change Gets the party's settings as they are now, since another page may
 * have changed them.
 */
export async function prefer(change) {
  const kept = await call("preferences");
  const body = stringify({ ...kept, ...change(kept) });
  Object.assign(preferences, await callWhenIdle("preferences", { method: "PUT", body }));
}

/** @param {string} name */
export const recall = (name) => ofTab[name];

/**
 * Keeps it in the tab's history. All files share a browser's storage, so any other could read that.
 * @param {string} name
 * @param {Value} value
 */
export function remember(name, value) {
  ofTab[name] = value;
  try {
    history.replaceState({ ...history.state, settings: stringify(ofTab) }, "");
  } catch {
    // Safari allows only so many a minute. The next one has this too.
  }
}
