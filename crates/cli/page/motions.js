// An administrator's sections: the open motions, the operator's health, and the motions that were enacted.

/**
 * @typedef {{ id: string, summary: string, approvers: number[], awaits_us: boolean }} OpenMotion
 * @typedef {{ id: string, summary: string, approvers: number[], round: number | null }} Enacted
 * @typedef {{ operator: number, is_well: boolean, lines: string[] }} Health
 */

import { call } from "./api.js";
import { count, make, sentence } from "./parts.js";
import { act, live, section } from "./sections.js";

/** @param {number[]} approvers */
const approvedBy = (approvers) => `Approved by operator${approvers.length === 1 ? "" : "s"} ${approvers.join(", ")}`;

/**
 * The list changes by itself, so it has no button that approves. That is here, below the motion's whole text.
 * @param {HTMLElement} box
 * @param {OpenMotion} motion
 */
function read(box, { id, awaits_us: awaitsUs }) {
  const approve = () =>
    act(box, async () => [make("p.good", { role: "status" }, sentence(await call(`motions/${id}`, { method: "POST" })))]);
  box.scrollIntoView({ block: "center" });
  act(box, async () => [
    make("h3", "Motion ", make("code", id)),
    make("pre.held.holdings", await call(`motions/${id}`)),
    awaitsUs && make("div", make("button.primary", { onclick: approve }, "Approve this motion")),
  ]);
}

function openMotions() {
  const reading = make("div.stack");
  /** @param {OpenMotion} motion */
  const row = (motion) =>
    make(
      "div.held.row",
      make("div.grow", make("bdi", motion.summary), make("div.faint", approvedBy(motion.approvers))),
      motion.awaits_us ? make("span.wait", "Awaits you") : make("span.faint", "Awaits others"),
      make("button", { onclick: () => read(reading, motion) }, "Read"),
    );
  /** @param {{ shown: OpenMotion[], not_shown: number }} answer */
  const draw = ({ shown, not_shown: more }) => {
    const remarks = more > 0 ? [`Operators claim ${count(more, "more motion")}, which they do not show.`] : [];
    if (shown.length + more === 0) remarks.push("No motion awaits approval.");
    return [...shown.map(row), ...remarks.map((text) => make("p.faint", text))];
  };
  return section("Open motions", live("motions", draw), reading);
}

/** @param {Health} health */
const healthOf = ({ operator, is_well: isWell, lines: [state, ...details] }) =>
  make("div.held", make(isWell ? "strong.good" : "strong.bad", `Operator ${operator}: ${state}`), make("pre", details.join("\n")));

/** @param {{ motions: Enacted[], count: number, has_reached_the_end: boolean }} history */
function drawHistory({ motions, count: total, has_reached_the_end: isWhole }) {
  if (!isWhole) return [make("p.faint", `Reading the operators' log: ${count(total, "motion")} so far.`)];
  /** @param {Enacted} motion */
  const row = ({ id, summary, approvers, round }) =>
    make(
      "div.held",
      make("bdi", summary),
      make("div.faint", approvedBy(approvers), round !== null && ` in round ${round}`, " · ", make("code", { title: id }, id.slice(0, 16))),
    );
  const part = motions.length < total ? `The latest ${motions.length} of ${total}` : count(total, "motion");
  return [make("p.faint", `${part}, the latest first.`), ...motions.map(row)];
}

export const administratorsSections = () => [
  openMotions(),
  section("Health", live("health", (/** @type {Health[]} */ operators) => operators.map(healthOf))),
  section("Enacted motions", live("history", drawHistory)),
];
