// The owner's account: what others see of it, and which devices act for it.

/** @import { Account, Status } from "./types.js" */

import { call } from "./api.js";
import { count, fill, make, sentence } from "./parts.js";
import { recall, remember } from "./preferences.js";
import { ask } from "./questions.js";
import { card } from "./rule.js";
import { outcomeBox, send } from "./sending.js";

const CAPTIONS = /** @type {const} */ ([
  ["contact", "Contact"],
  ["phone", "Phone"],
  ["email", "E-mail"],
]);
const RESTART = "Your agent then starts afresh. If you run it yourself, open the new address that it prints.";

// The path of the last change that was made. New keys have a phone's page load anew, which must still say so.
const DONE = "account change";

export class OwnAccount {
  #element;
  #tab;
  #identity = make("div.stack");
  #contact = make("div.fields");
  #devices = make("div.stack");
  #isDrawn = false;

  /**
   * @param {HTMLElement} element
   * @param {HTMLElement} tab
   */
  constructor(element, tab) {
    this.#element = element;
    this.#tab = tab;
    const contact = this.#form("contact", "Save the contact", async (typed) => Object.fromEntries(typed), [
      this.#contact,
      make("p.faint", "The other side of an award sees this, and rivals do not. For another company or number, ask the registrar."),
    ]);
    const removal = this.#form("remove-devices", "Remove the chosen devices", (typed) => this.#removal(typed), [
      this.#devices,
      make("p.faint", "To add a device, give the recovery code on that one."),
    ]);
    const renewal = this.#form("replace-code", "Replace the code", (_, outcome, code) => this.#renewal(outcome, code), [
      make("p.faint", "Do this if somebody else may have seen it. Afterwards, remove any device that you do not know."),
    ]);
    const profile = card("Your profile", this.#identity, contact);
    fill(element, profile, card("Your devices", removal), card("Your recovery code", renewal));
  }

  /**
   * @param {string} path
   * @param {string} action
   * @param {(typed: FormData, outcome: HTMLElement, code: string) => Promise<object | null>} read Gives the request, if one is to go.
   * @param {HTMLElement[]} parts
   */
  #form(path, action, read, parts) {
    // It has no name and is no password, so that the browser does not offer to keep it on the device.
    const code = make("input", { required: true, autocomplete: "off", spellcheck: false });
    const outcome = outcomeBox();
    const done = make("p.good", "It is done.");
    if (recall(DONE) === path) fill(outcome, done);
    const onsubmit = async (/** @type {Event} */ event) => {
      event.preventDefault();
      remember(DONE, null);
      fill(outcome);
      const request = await read(new FormData(form), outcome, code.value);
      if (!request) return outcome.append(make("p.wait", "Nothing was changed."));
      const body = JSON.stringify({ ...request, recovery_code: code.value });
      const account = await send({ what: "The change to your account", outcome, method: "POST", path: `account/${path}`, body });
      if (!account) return;
      code.value = "";
      this.#draw(account);
      remember(DONE, path);
      fill(outcome, done);
    };
    const secret = make("div.fields", make("label.wide", "Recovery code", code));
    const form = make("form.stack", { onsubmit, ariaLabel: action }, parts, secret, make("button.primary", action), outcome);
    return form;
  }

  /** @param {FormData} typed */
  async #removal(typed) {
    const devices = typed.getAll("device");
    const warnings = [
      devices.join(", "),
      "What is saved in this round and the next stands, until you change or withdraw it.",
      RESTART,
    ];
    const isMeant = devices.length > 0 && (await ask(`Remove ${count(devices.length, "device")}?`, warnings, "Remove"));
    return isMeant ? { devices } : null;
  }

  /**
   * No code may come into force that its owner has not seen.
   * @param {HTMLElement} outcome
   * @param {string} code The old one. If it is wrong, no new one is shown.
   */
  async #renewal(outcome, code) {
    const body = JSON.stringify({ recovery_code: code });
    const drawn = await send({ what: "The change to your account", outcome, method: "POST", path: "account/new-code", body });
    if (!drawn) return null;
    const words = [
      make("code", drawn.new_recovery_code),
      "Keep it on paper, away from this device. Keep the old code too, until the page says that it is done.",
      RESTART,
    ];
    return (await ask("Write down your new recovery code", words, "I have written it down")) ? drawn : null;
  }

  /** @param {Status} status */
  async follow({ colleague, has_account: hasAccount }) {
    this.#tab.hidden = colleague !== null || !hasAccount;
    if (this.#element.hidden && recall(DONE)) remember(DONE, null);
    if (this.#element.hidden || this.#tab.hidden) this.#isDrawn = false;
    else if (!this.#isDrawn) {
      const account = await call("account").catch(({ error }) => void fill(this.#identity, make("p.bad", sentence(error))));
      if (account) this.#draw(account);
    }
  }

  /** @param {Account} account */
  #draw({ profile, devices, parties, removals_in_force: isInForce }) {
    this.#isDrawn = true;
    const roles = parties.map((it) => make("p.faint", `${it.party} in ${it.deployment}${it.revoked ? ", revoked" : ""}`));
    fill(this.#identity, make("div.profile", make("strong", profile.company), make("p", profile.carrier_number), roles));
    fill(
      this.#contact,
      CAPTIONS.map(([name, caption]) => make("label.wide", caption, make("input", { name, value: profile[name] }))),
    );
    const rows = devices.map(({ name, is_this: isThis }) =>
      make(
        "label.held.row",
        make("input", { type: "checkbox", name: "device", value: name, disabled: isThis }),
        make("strong", name),
        isThis && make("span.faint", "this one"),
      ),
    );
    fill(this.#devices, rows, !isInForce && make("p.wait", "A removal is not yet in force."));
  }
}
