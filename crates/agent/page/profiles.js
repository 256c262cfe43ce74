// Who the other parties are. They wrote it themselves, so it only ever becomes text, and never a link.

/** @import { Profile } from "./types.js" */

import { call } from "./api.js";
import { make, names } from "./parts.js";

/**
 * The parties whose names come from their profiles. Any other name is the user's own, and stays.
 * @type {Set<string>}
 */
const namedByProfile = new Set();

/**
 * Has the page call these parties by their companies. Says whether that changes any name.
 * @param {Record<string, Profile>} [profiles]
 */
export function learnNames(profiles = {}) {
  const parties = new Map([...names].map(([party, name]) => [name, party]));
  let isNews = false;
  for (const [party, { company }] of Object.entries(profiles)) {
    if (names.has(party) && !namedByProfile.has(party)) continue;
    // Searches go by names, so one must stand for one party, and not look like another's number.
    const isAmbiguous = (parties.get(company) ?? party) !== party || /-\d+\)?$/.test(company);
    const name = isAmbiguous ? `${company} (${party})` : company;
    isNews ||= names.get(party) !== name;
    names.set(party, name);
    parties.set(name, party);
    namedByProfile.add(party);
  }
  return isNews;
}

/**
 * The same for those whom an open round's auctions name. The board works without.
 * @param {number} round
 */
export const learnListedNames = async (round) => learnNames(await call(`rounds/${round}/profiles`).catch(() => ({})));

/** @param {[string, Profile]} entry A party, and its profile. */
export function showProfile([party, { company, carrier_number: number, contact, phone, email }]) {
  const lines = [
    [party, number],
    [contact, phone, email],
  ].map((parts) => make("div.faint", parts.filter(Boolean).join(" · ")));
  return make("div.profile", make("bdi", company), lines);
}
