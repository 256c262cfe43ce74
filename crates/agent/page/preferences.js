// The page's settings, which the agent keeps in the party's folder.

import { call, stringify } from "./api.js";
import { names } from "./parts.js";

export const preferences = {};

export async function loadPreferences() {
  // The page works without either, so a damaged file must not keep it from starting.
  const get = (path) => call(path).catch(() => ({}));
  const [kept, named] = await Promise.all([get("preferences"), get("names")]);
  Object.assign(preferences, kept);
  for (const [party, name] of Object.entries(named)) names.set(party, name);
}

// `changes` may be a function of the settings as they are now, since another page may have changed them.
export async function prefer(changes) {
  const kept = await call("preferences");
  Object.assign(kept, typeof changes === "function" ? changes(kept) : changes);
  Object.assign(preferences, await call("preferences", { method: "PUT", body: stringify(kept) }));
}
