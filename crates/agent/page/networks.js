// A poster's lists of approved carriers, beside the directory in which it finds them.

/** @import { DirectoryEntry, NetworkSummary, Problem, Status } from "./types.js" */

import { call } from "./api.js";
import { offerNetworks } from "./network-choice.js";
import { count, fill, make, sentence, withCode } from "./parts.js";
import { ask } from "./questions.js";
import { card } from "./rule.js";
import { outcomeBox, send } from "./sending.js";

// Another device of the party may change them.
const RECHECK_MS = 15_000;
const MEMBERS_SHOWN = 50;

/** @param {string} name */
const pathOf = (name) => `networks/${encodeURIComponent(name)}`;

/**
 * @param {DirectoryEntry} entry
 * @param {HTMLElement} action
 */
function carrierRow({ party, company, carrier_number: number }, action) {
  const details = make("div.faint", [company && party, number].filter(Boolean).join(" · "));
  return make("div.held.row", make("div.grow", make("bdi", company ?? party), details), action);
}

/** @param {() => void} act */
const submitting = (act) => ({
  onsubmit(/** @type {Event} */ event) {
    event.preventDefault();
    act();
  },
});

export class Networks {
  #element;
  /** @type {NetworkSummary[]} */
  #networks = [];
  /**
   * The name of the one that is shown.
   * @type {string | null}
   */
  #chosen = null;
  /** @type {DirectoryEntry[]} */
  #members = [];
  /** @type {{parties: DirectoryEntry[], has_more: boolean} | null} */
  #found = null;
  #checked = "";
  /** Only the answer to the latest question of each kind is shown. */
  #readings = 0;
  #searches = 0;
  #list = make("div.row");
  #name = make("input", { name: "network name", required: true, maxLength: 40, autocomplete: "off" });
  #heading = make("h2.grow");
  #filter = make("input", { type: "search", placeholder: "Search", ariaLabel: "Search this network", oninput: () => this.#draw() });
  #rows = make("div.stack", { id: "members" });
  #search = make("input.grow", { type: "search", maxLength: 100, ariaLabel: "Company or carrier number" });
  #results = make("div.stack", { id: "found" });
  /** @type {HTMLInputElement} */
  #file = make("input", { type: "file", accept: ".csv,.tsv,.txt", required: true, ariaLabel: "CSV file of carriers" });
  #outcome = outcomeBox();
  #details;
  #adding;

  /** @param {HTMLElement} element */
  constructor(element) {
    this.#element = element;
    const advice = "A load that you offer to a network is shown to no other carrier. A change counts from the next round on.";
    const name = make("div.fields", make("label.wide", "Name of a new network", this.#name));
    const making = make("form.stack.writes", submitting(() => this.#make()), name, make("button", "Make the network"));
    const deleting = make("button.link.writes", { onclick: () => this.#delete() }, "Delete this network");
    this.#details = make("div.card.stack", { hidden: true }, make("div.row", this.#heading, this.#filter), this.#rows, deleting);
    const finding = make("form.row", submitting(() => this.#find()), this.#search, make("button", "Find"));
    const columns = make("p.faint", "Or add a CSV file with the column ", make("code", "carrier_number"), ".");
    const uploading = make("form.stack", submitting(() => this.#upload()), columns, this.#file, make("button", "Add the file"));
    const hint = make("p.faint", "Type the start of a company's name, or its carrier number.");
    this.#adding = make("div.card.stack.writes", { hidden: true }, make("h2", "Add carriers"), hint, finding, this.#results, uploading);
    const own = card("Your networks", make("p.faint", advice), this.#list, making, this.#outcome);
    fill(element, make("div.stack", own, this.#details), this.#adding);
  }

  /** @param {Status} status */
  async follow({ cluster }) {
    const due = `${this.#element.hidden} ${Math.floor(performance.now() / RECHECK_MS)}`;
    if (cluster !== "connected" || due === this.#checked) return;
    await this.#read();
    this.#checked = due;
  }

  async #read() {
    const reading = ++this.#readings;
    /** @type {NetworkSummary[]} */
    const networks = await call("networks");
    const chosen = (networks.find((it) => it.name === this.#chosen) ?? networks[0])?.name ?? null;
    const members = chosen === null || this.#element.hidden ? [] : (await call(pathOf(chosen))).parties;
    if (reading !== this.#readings) return;
    const isNews = JSON.stringify([networks, members]) !== JSON.stringify([this.#networks, this.#members]);
    this.#networks = networks;
    this.#chosen = chosen;
    this.#members = members;
    offerNetworks(networks);
    // Rows must not be replaced under the pointer for nothing.
    if (isNews || !this.#list.hasChildNodes()) this.#draw();
  }

  /** @param {string | null} name */
  #choose(name) {
    if (name !== this.#chosen) this.#members = [];
    this.#chosen = name;
    // What is on its way is from before.
    this.#readings += 1;
    this.#checked = "";
    this.#draw();
    this.#read().catch(() => (this.#checked = ""));
  }

  #draw() {
    const chosen = this.#chosen;
    const tabs = this.#networks.map(({ name, size }) =>
      make(name === chosen ? "button.primary" : "button", { onclick: () => this.#choose(name) }, `${name} (${size})`),
    );
    fill(this.#list, tabs.length > 0 ? tabs : make("p.faint", "You have none yet."));
    this.#details.hidden = this.#adding.hidden = chosen === null;
    if (chosen === null) return;
    fill(this.#heading, chosen);
    const wanted = this.#filter.value.trim().toLowerCase();
    const members = this.#members.filter((it) => Object.values(it).join(" ").toLowerCase().includes(wanted));
    const more = members.length > MEMBERS_SHOWN && make("p.faint", `… and ${count(members.length - MEMBERS_SHOWN, "carrier")} more.`);
    const rows = members.slice(0, MEMBERS_SHOWN).map((it) => carrierRow(it, this.#button("Remove", chosen, it)));
    fill(this.#rows, rows.length > 0 ? rows : make("p.faint", "Nobody."), more);
    if (!this.#found) return;
    const inside = new Set(this.#members.map((it) => it.party));
    const found = this.#found.parties.map((it) =>
      carrierRow(it, inside.has(it.party) ? make("span.good", "In this network") : this.#button("Add", chosen, it)),
    );
    const others = this.#found.has_more && make("p.faint", "There are more. Type more of the name.");
    fill(this.#results, found.length > 0 ? found : make("p.faint", "No carrier matches."), others);
  }

  /**
   * @param {"Add" | "Remove"} verb
   * @param {string} name
   * @param {DirectoryEntry} entry
   */
  #button(verb, name, { party, company }) {
    const onclick = () => this.#amend(name, verb.toLowerCase(), JSON.stringify([party]));
    return make("button.writes", { onclick, ariaLabel: `${verb} ${company ?? party}` }, verb);
  }

  /**
   * @param {string} name
   * @param {string} verb
   * @param {string | File} body
   */
  async #amend(name, verb, body) {
    const path = `${pathOf(name)}/${verb}`;
    /** @type {NetworkSummary | undefined} */
    const changed = await send({ what: `Your change to ${name}`, outcome: this.#outcome, method: "POST", path, body });
    if (!changed) return;
    const notes = changed.notes?.map((it) => make("p.wait", withCode(sentence(it))));
    fill(this.#outcome, make("p.good", `${changed.name} has ${count(changed.size, "carrier")} from the next round on.`), notes);
    this.#choose(changed.name);
  }

  #make() {
    const name = this.#name.value.trim();
    this.#name.value = "";
    if (name) this.#amend(name, "add", "[]");
  }

  #upload() {
    const file = this.#file.files?.[0];
    this.#file.value = "";
    if (file && this.#chosen !== null) this.#amend(this.#chosen, "add", file);
  }

  async #find() {
    const search = ++this.#searches;
    fill(this.#results, make("p.faint", "Asking the operators…"));
    this.#found = null;
    try {
      const found = await call(`directory?${new URLSearchParams({ search: this.#search.value })}`);
      if (search !== this.#searches) return;
      this.#found = found;
      this.#draw();
    } catch (problem) {
      fill(this.#results, make("p.bad", sentence(/** @type {Problem} */ (problem).error)));
    }
  }

  async #delete() {
    const name = this.#chosen;
    if (name === null || !(await ask(`Delete the network ${name}?`, [], "Delete it"))) return;
    const change = { what: `The deletion of ${name}`, outcome: this.#outcome, method: "DELETE", path: pathOf(name) };
    if (await send(change)) this.#choose(null);
  }
}
