// The owner's view of who else has a token.

/** @import { Colleague, Status } from "./types.js" */

import { call } from "./api.js";
import { fill, make } from "./parts.js";
import { card } from "./rule.js";
import { send } from "./sending.js";

export class Colleagues {
  #element;
  #tab;
  #list = make("div.stack", { tabIndex: -1 });
  #reach = make("div.stack");
  #outcome = make("div.outcome.stack", { role: "status" });
  #name = make("input", { name: "colleague", required: true, maxLength: 64, autocomplete: "off" });
  #mayBid = make("input", { type: "checkbox" });
  #isDrawn = false;

  /**
   * @param {HTMLElement} element
   * @param {HTMLElement} tab
   */
  constructor(element, tab) {
    this.#element = element;
    this.#tab = tab;
    const onsubmit = (/** @type {Event} */ event) => {
      event.preventDefault();
      this.#issue();
    };
    const form = make(
      "form.stack",
      { onsubmit },
      make("div.fields", make("label.wide", "Name of the person, phone or program", this.#name)),
      make("label.row", this.#mayBid, "Can bid and post, and not only look"),
      make("p.faint", "Any token shows all your bids and awards."),
      make("button.primary", "Make a token"),
    );
    fill(
      element,
      make("div.stack", card("Who has a token", this.#list), card("From other machines", this.#reach)),
      card("A new token", form, this.#outcome),
    );
  }

  /** @param {Status} status */
  async follow({ colleague }) {
    this.#tab.hidden = colleague !== null;
    if (this.#element.hidden) this.#isDrawn = false;
    else if (!this.#isDrawn) await this.#draw();
  }

  async #draw() {
    /** @type {{url: string | null, fingerprint: string | null, colleagues: Colleague[]}} */
    const { url, fingerprint, colleagues } = await call("tokens");
    this.#isDrawn = true;
    /** @param {Colleague} colleague */
    const row = ({ name, read_only: isReadOnly }) => {
      const onclick = () => this.#revoke(name);
      return make(
        "div.held.row",
        make("strong", name),
        make("span.faint.grow", isReadOnly ? "can only look" : "can bid and post"),
        make("button", { onclick, ariaLabel: `Revoke ${name}` }, "Revoke"),
      );
    };
    fill(this.#list, colleagues.length ? colleagues.map(row) : make("p.faint", "Nobody but you."));
    const open = [
      make("p", "Tokens work at ", make("code", url), "."),
      make("p", "If a browser warns of the certificate, go on only if it shows this SHA-256 fingerprint:"),
      make("code", fingerprint?.toUpperCase().match(/../g)?.join(" ")),
    ];
    const closed = [
      "The agent is closed to other machines, and no token works. To open it, start it with ",
      make("code", "--listen ADDRESS:PORT"),
      ".",
    ];
    fill(this.#reach, url ? open : make("p", closed));
  }

  async #issue() {
    const name = this.#name.value.trim();
    const body = JSON.stringify({ name, read_only: !this.#mayBid.checked });
    const what = `The token for ${name}`;
    const issued = await send({ what, outcome: this.#outcome, method: "POST", path: "tokens", body });
    this.#isDrawn = false;
    if (!issued) return;
    const { token, address } = issued;
    const kind = address ? "link" : "token";
    const secret = make("input.secret", { readOnly: true, value: address ?? token, ariaLabel: `The ${kind}` });
    fill(this.#outcome, make("p.good", `Give this ${kind} to ${name} alone. It is not shown again.`), secret);
    this.#name.form.reset();
    secret.focus();
    secret.select();
  }

  /** @param {string} name */
  async #revoke(name) {
    const path = `tokens/${encodeURIComponent(name)}`;
    const revoked = await send({ what: `The revocation of ${name}`, outcome: this.#outcome, method: "DELETE", path });
    this.#isDrawn = false;
    if (revoked === undefined) return;
    fill(this.#outcome, make("p.good", `The token of ${name} is revoked.`));
    this.#list.focus();
  }
}
