// A registrar's sections: applications for accounts, and suspensions. Their lines are those that the commands print.

/**
 * @template Line
 * @typedef {{ lines: Line[], warnings: string[] }} Report
 */
/**
 * @typedef {{ company: string, carrier_number: string, contact: string, phone: string, email: string }} Profile
 * @typedef {object} Application A damaged one has only `source` and `status`.
 * @property {string} source
 * @property {string} [status]
 * @property {string} [text]
 * @property {Profile} [profile]
 * @property {string[]} [roles]
 * @property {string | null} [deployment]
 * @property {boolean} [new_account]
 * @property {string} [takes_over_key]
 * @property {string[]} [parties]
 * @property {{ deployment: string, party: string }[]} [revoked]
 * @property {{ company: string, carrier_number: string }} [until_now]
 * @property {{ party: string, reason: string }[]} [suspended]
 * @property {Known[]} [same_digits]
 */
/** @typedef {{ party: string, company: string | null, carrier_number: string | null, suspended_for: string | null }} Known */
/** @typedef {{ party: string, company?: string | null, status: string, reason?: string, from_round?: number, until_round?: number | null }} Suspension */

import { call } from "./api.js";
import { count, make, sentence } from "./parts.js";
import { act, live, section } from "./sections.js";

/** @param {Report<unknown>} report */
const warningsOf = ({ warnings }) => warnings.map((warning) => make("p.bad", { role: "alert" }, sentence(warning)));

/** @param {(string | null)[]} texts */
const apart = (texts) => texts.filter(Boolean).map((text, place) => [place > 0 && " · ", make("bdi", text)]);

/** @param {Known} known */
const identify = ({ party, company, carrier_number: number, suspended_for: reason }) =>
  apart([company ?? "No account", number, party, reason === null ? null : `suspended: ${reason}`]);

/** @param {Application} application */
function describe({ source, status, profile, roles = [], deployment, parties, revoked = [], suspended = [], ...rest }) {
  if (!profile) return make("div.bad", `${source}: ${status}`);
  const { company, ...details } = profile;
  const wish = `${rest.new_account ? "A new account" : "A known account"}, as ${roles.join(" and ")} in ${deployment}`;
  return make(
    "div.grow",
    make("strong", make("bdi", company)),
    make("div", apart(Object.values(details))),
    make("div.faint", wish),
    rest.until_now && make("div.wait", "Until now: ", apart([rest.until_now.company, rest.until_now.carrier_number])),
    suspended.map(({ party, reason }) => make("div.bad", `Suspended as ${party}: `, make("bdi", reason))),
    rest.same_digits?.map((it) => make("div.bad", "Another account's number has the same digits: ", identify(it))),
    rest.takes_over_key && make("div.wait", "It takes over the key ", make("code", rest.takes_over_key)),
    revoked.map(({ deployment: where, party }) => make("div.bad", `Revoked as ${party} in ${where}`)),
    parties ? make("div.good", `Accepted as ${parties.join(" and ")}`) : status && make("div.bad", sentence(status)),
  );
}

/**
 * Nothing is ticked at first, since the registrar vouches for each company.
 * @param {HTMLElement} box
 * @param {Report<Application>} report
 */
function choices(box, report) {
  const tick = (/** @type {string} */ value) => make("input", { type: "checkbox", value });
  const fresh = report.lines.filter((line) => !line.parties);
  const earlier = report.lines.length - fresh.length;
  const rows = fresh.map((line) => make("label.held.row", line.text !== undefined && tick(line.text), describe(line)));
  const button = make("button.primary", { disabled: true }, "Accept the ticked applications");
  const tickAll = make("button", { type: "button" }, "Tick all");
  const form = make("form.stack", earlier > 0 && make("p.faint", `Left out: ${count(earlier, "application")} that you have accepted before.`));
  if (rows.length > 0) form.append(...rows, make("div.row", button, tickAll));
  const ticked = () => [...form.querySelectorAll(":checked")].map((it) => it.value);
  form.onchange = () => (button.disabled = ticked().length === 0);
  tickAll.onclick = () => {
    for (const it of form.querySelectorAll("input")) it.checked = true;
    form.onchange();
  };
  form.onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    const body = ticked().join("\n");
    act(box, async () => {
      /** @type {Report<Application>} */
      const outcome = await call("accept", { method: "POST", body });
      return [...warningsOf(outcome), ...outcome.lines.map((line) => make("div.held", describe(line)))];
    });
  };
  return [...warningsOf(report), form];
}

function applications() {
  const box = make("div.stack");
  const review = (/** @type {string | File} */ body) => act(box, async () => choices(box, await call("review", { method: "POST", body })));
  const text = make("textarea", { rows: 4, ariaLabel: "Text with applications", placeholder: "Paste a mail, or any text with applications in it" });
  const file = make("input", { type: "file", ariaLabel: "A file with applications" });
  file.onchange = () => {
    if (file.files[0]) review(file.files[0]);
    // Or the same file could not be chosen again.
    file.value = "";
  };
  /** @param {Report<{ role: string, left: number }>} budget */
  const drawBudget = ({ lines }) => [make("p.faint", `You may admit ${lines.map(({ role, left }) => count(left, `more ${role}`)).join(" and ") || "nobody"}.`)];
  const actions = make("div.row", make("button", { onclick: () => review(text.value) }, "Review the text"), "or a saved mail, mailbox or export:", file);
  return section("Applications", live("budget", drawBudget), text, actions, box);
}

function suspensions() {
  const box = make("div.stack");
  /**
   * @param {string} party
   * @param {string | null} reason `null` lifts the suspension.
   */
  const decide = (party, reason) =>
    act(box, async () => {
      /** @type {Report<Suspension>} */
      const { lines } = await call("suspensions", { method: "POST", body: JSON.stringify({ party, reason }) });
      return lines.map((line) => make("p.good", { role: "status" }, `${line.party}: ${line.status}`));
    });
  /** @param {Suspension} suspension */
  const row = ({ party, company, reason, from_round: from, until_round: until }) => {
    const lift = () => confirm(`Lift the suspension of ${party}?`) && decide(party, null);
    return make(
      "div.held.row",
      make("div.grow", make("strong", make("bdi", company ?? party)), make("div", make("bdi", reason)), make("div.faint", `${party}, from round ${from}`)),
      until === null ? make("button", { onclick: lift }, "Lift") : make("span.faint", `Its bids count again from round ${until}`),
    );
  };
  /** @param {Report<Suspension>} report */
  const draw = ({ lines }) => (lines.length > 0 ? lines.map(row) : [make("p.faint", "Nobody is suspended.")]);
  const search = make("input", { required: true, size: 32, ariaLabel: "Company, carrier number or party", placeholder: "Company, carrier number or party" });
  const reason = make("input", { required: true, size: 32, ariaLabel: "Reason", placeholder: "The reason, which the party is shown" });
  /**
   * A suspension voids saved bids for good, so it takes a click beside the company's name.
   * @param {Known} known
   */
  const candidate = (known) => {
    const onclick = () => reason.reportValidity() && decide(known.party, reason.value);
    return make("div.held.row", make("div.grow", identify(known)), known.suspended_for === null && make("button", { onclick }, `Suspend ${known.party}`));
  };
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    act(box, async () => {
      /** @type {Report<Known>} */
      const report = await call("search", { method: "POST", body: search.value });
      return [...warningsOf(report), ...(report.lines.length > 0 ? report.lines.map(candidate) : [make("p.faint", "No company matches.")])];
    });
  };
  return section("Suspensions", make("form.row", { onsubmit }, search, reason, make("button", "Find")), box, live("suspensions", draw));
}

export const registrarsSections = () => [applications(), suspensions()];
