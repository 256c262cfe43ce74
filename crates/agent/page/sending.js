// Every request that a click makes, and what the user is told if it fails.

/** @import { Problem, Value } from "./types.js" */

import { call, download } from "./api.js";
import { announce } from "./failures.js";
import { fill, make, sentence, show, withCode } from "./parts.js";
import { ask } from "./questions.js";
import { whileUnanswered } from "./unsent.js";

const COMPLAINTS_SHOWN = 200;
export const WRONG_VALUE = 422;

/**
 * @typedef {object} Change
 * @property {string} what Its name at the top of the page, such as "Your bid in round 3, auction 7".
 * @property {HTMLElement} outcome Where its form says what came of it.
 * @property {string} method
 * @property {string} path
 * @property {Record<string, string | number | boolean>} [query]
 * @property {string | File} [body] JSON, or a spreadsheet.
 * @property {(problem: Problem) => Promise<Value> | null} [recover] Takes over the refusals that its caller can answer.
 * @property {(flags: string[]) => void} [onConfirm] Hears which of the agent's doubts the user has answered.
 */

/**
 * The last change, until it is answered.
 * @type {Change | null}
 */
let underWay = null;

/** @returns {HTMLElement} */
export const outcomeBox = () => make("div.outcome", { role: "status" });

/**
 * Gives the agent's answer, or nothing if there is none. The user has then been told why, or has gone back.
 * @param {Change} change
 * @returns {Promise<Value>}
 */
export async function send(change) {
  const { method, path, query = {}, body } = change;
  // A double click is one click. Any other is sent, however much is under way.
  if (underWay?.method === method && underWay.path === path && underWay.body === body) return;
  const search = new URLSearchParams(Object.entries(query).map(([name, value]) => [name, String(value)])).toString();
  const type = body instanceof File ? "text/csv" : "application/json";
  const waiting = make("p.faint", "Sending…");
  underWay = change;
  fill(change.outcome, waiting);
  /** @type {Problem} */
  let problem;
  try {
    return await whileUnanswered(change.what, call(search ? `${path}?${search}` : path, { method, body, type }));
  } catch (thrown) {
    problem = /** @type {Problem} */ (thrown);
  } finally {
    waiting.remove();
    if (underWay === change) underWay = null;
  }
  if (problem.confirm) return confirm(change, problem, problem.confirm);
  return change.recover?.(problem) ?? report(change, problem);
}

/**
 * The agent has sent nothing, since it doubts that the change is meant.
 * @param {Change} change
 * @param {Problem} problem
 * @param {string[]} flags
 */
async function confirm(change, problem, flags) {
  let [question, yes] = ["Is this what you mean?", "Send it anyway"];
  if (flags.includes("replace")) [question, yes] = ["Replace loads that are live?", "Replace them"];
  if (flags.includes("revive")) [question, yes] = ["You have cancelled this. Bring it back?", "Bring it back"];
  const doubts = problem.rows?.length ? complaints(change, problem) : withCode(sentence(problem.error));
  if (await ask(question, [make("b", `${change.what} has not been sent yet.`), doubts], yes)) {
    const given = Object.fromEntries(flags.map((flag) => [flag, true]));
    change.onConfirm?.(flags);
    return send({ ...change, query: { ...change.query, ...given } });
  }
  fill(change.outcome, make("p.wait", "Nothing was sent."));
}

/**
 * @param {Change} change
 * @param {Problem} problem
 */
function complaints({ body }, { rows = [] }) {
  const shown = rows.slice(0, COMPLAINTS_SHOWN);
  const lines = shown.map((it) =>
    body instanceof File
      ? make("li", make("b", `Line ${it.row}: `), withCode(it.error))
      : make("li", withCode(sentence(it.error))),
  );
  const more = rows.length > lines.length && make("li", `… and ${show(rows.length - lines.length)} more`);
  return lines.length > 0 && make("ul.complaints", lines, more);
}

/**
 * @param {Change} change
 * @param {Problem} problem
 */
function report(change, problem) {
  const { what, outcome, body } = change;
  const ofForm = body instanceof File ? undefined : problem.rows?.[0];
  const words = ofForm ? `Nothing was sent. ${sentence(ofForm.error)}` : sentence(problem.error);
  const heading = make("p.bad", withCode(words));
  fill(outcome, heading, !ofForm && complaints(change, problem));
  // The form is enough only for a mistake in what was just typed there, and only if it is on the screen.
  if (problem.status === WRONG_VALUE && outcome.checkVisibility()) outcome.scrollIntoView({ block: "nearest" });
  else announce(`${what}: ${heading.textContent}`);
}

/**
 * @param {string} path
 * @param {string} name
 */
export function saveFile(path, name) {
  download(path, name).catch((/** @type {Problem} */ { status, error }) =>
    announce(`${name} was not saved: ${status ? error : "the agent did not answer"}.`),
  );
}
