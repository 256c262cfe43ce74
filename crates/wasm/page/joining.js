// From an empty browser to a device of an account.

/** @import { Account, Device, Draft } from "./bulkhead_wasm.js" */
/** @import { Store, Vault } from "./store.js" */

import { make } from "./parts.js";
import { ask } from "./questions.js";
import { field, form, showScreen } from "./screens.js";

const nameField = () => field("A name for this device", { name: "device", required: true, maxLength: 64 });

/**
 * @param {Vault} vault
 * @returns {Promise<Store>}
 */
export function unlock(vault) {
  if (!vault.isNew && !vault.hasPassphrase) return vault.unlock("");
  return new Promise((resolve) => {
    const box = (/** @type {string} */ caption, /** @type {string} */ name) =>
      field(caption, { name, type: "password", autocomplete: vault.isNew ? "new-password" : "current-password" });
    /** @param {Record<string, string>} values */
    const open = async ({ passphrase, again = passphrase }) => {
      if (again !== passphrase) throw new Error("the two passphrases differ");
      resolve(await vault.unlock(passphrase));
    };
    if (!vault.isNew) return showScreen("Unlock this device", form([box("Passphrase", "passphrase")], "Unlock", open));
    showScreen(
      "Welcome",
      "This page seals your bids on this device, and keeps your key and your bids here. If it knew you before, the " +
        "browser has cleared its storage. What was saved still counts.",
      "A passphrase protects them if the device is stolen. You then type it each time that you open the page.",
      form([box("Passphrase, if you want one", "passphrase"), box("The same again", "again")], "Continue", open),
    );
  });
}

/**
 * Ends once the operators have had this device in an account.
 * @param {Device} device
 * @param {string} registrar
 * @returns {Promise<Account>}
 */
export async function join(device, registrar) {
  const account = () => JSON.parse(device.account() ?? "null");
  const choose = () => new Promise((resolve) => offerWays(device, () => resolve(null)));
  if (!account()) await choose();
  while (account().application && !(await awaitRegistrar(device, account(), registrar))) await choose();
  return account();
}

/**
 * @param {Device} device
 * @param {() => void} onDone
 */
function offerWays(device, onDone) {
  const back = make("button.link", { onclick: () => offerWays(device, onDone) }, "Back");
  showScreen(
    "Join the exchange",
    make("button.primary", { onclick: () => offerApplication(device, back, onDone) }, "Apply for an account"),
    make("button", { onclick: () => offerEnrolment(device, back, onDone) }, "I have an account"),
  );
}

/**
 * @param {Device} device
 * @param {HTMLElement} back
 * @param {() => void} onDone
 */
function offerEnrolment(device, back, onDone) {
  const fields = [
    field("Recovery code", { name: "code", required: true, autocomplete: "off", spellcheck: false }),
    nameField(),
    make(
      "label.wide.choice",
      make("input", { type: "checkbox", name: "alone" }),
      "Shut out all other devices, since one is lost.",
    ),
  ];
  /** @param {Record<string, string>} values */
  const enrol = async ({ code, device: name, alone }) => {
    const warnings = [
      "What is saved in this round and the next stands, until you change or withdraw it.",
    ];
    if (alone !== undefined && !(await ask("Shut out all other devices?", warnings, "Shut them out"))) return;
    await device.enrol(code, name.trim(), alone !== undefined);
    onDone();
  };
  const advice = "The code is not kept on this device. Give a name that none of the account's devices has.";
  showScreen("Add this device", advice, form(fields, "Add this device", enrol), back);
}

/**
 * @param {Device} device
 * @param {HTMLElement} back
 * @param {() => void} onDone
 */
function offerApplication(device, back, onDone) {
  const fields = [
    field("Company", { name: "company", required: true, autocomplete: /** @type {AutoFill} */ ("organization") }),
    field("Carrier number, such as MC-123456", { name: "carrier_number" }),
    field("Contact", { name: "contact", autocomplete: "name" }),
    field("Phone", { name: "phone", type: "tel" }),
    field("E-mail", { name: "email", type: "email" }),
    field("Role", { name: "role", required: true, value: "carrier", pattern: "\\s*[\\p{L}\\p{N}_]+\\s*", title: "One word" }),
    nameField(),
  ];
  /** @param {Record<string, string>} values */
  const draft = (values) => {
    const { role, device: name, ...profile } = Object.fromEntries(Object.entries(values).map(([key, it]) => [key, it.trim()]));
    showCode(device, device.draft(role.toLowerCase(), name, JSON.stringify(profile)), onDone);
  };
  const advice = "All parties see your company and carrier number. Your contact goes to the other side of an award, not to rivals.";
  showScreen("Apply for an account", advice, form(fields, "Continue", draft), back);
}

/**
 * @param {Device} device
 * @param {Draft} draft
 * @param {() => void} onDone
 */
function showCode(device, draft, onDone) {
  showScreen(
    "Write down your recovery code",
    make("code", { id: "code" }, draft.code),
    "Keep it on paper, away from this device. Whoever has it owns the account, and nobody can give it to you again. " +
      "You need it for a new phone, and whenever the browser has cleared its storage.",
    form([], "I have written it down", () => device.apply(draft).then(onDone)),
  );
}

/**
 * It asks only when it is opened or told to, since the operators have little room for strangers.
 * @param {Device} device
 * @param {Account & { application: string }} account
 * @param {string} registrar
 * @returns {Promise<boolean>} False if the owner wants to apply anew.
 */
function awaitRegistrar(device, { application, roles }, registrar) {
  return new Promise((resolve) => {
    const check = form([], "Check again", async () => {
      if (!(await device.refresh())) throw new Error("the registrar has not accepted it yet");
      resolve(true);
    });
    const applyAnew = async () => {
      const warning = "A new application has a new recovery code. Keep the old code if the registrar may accept this one.";
      if (await ask("Apply anew?", [warning], "Apply anew")) resolve(false);
    };
    const href = URL.createObjectURL(new Blob([application], { type: "text/plain" }));
    showScreen(
      "Send your application",
      `Send this text to ${registrar}. It has no secret in it. You can close the page, and come back later.`,
      make("textarea", { ariaLabel: "application", readOnly: true, rows: 6, value: application }),
      make(
        "div.row",
        make("button", { onclick: () => navigator.clipboard.writeText(application) }, "Copy"),
        make("a", { href, download: "application.txt" }, "Save as a file"),
      ),
      check,
      `You have asked for the role “${roles.join("”, “")}”. The registrar can accept only a role that the exchange has.`,
      make("button.link", { onclick: applyAnew }, "Change the application"),
    );
    check.requestSubmit();
  });
}
