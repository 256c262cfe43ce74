// Sending something to the agent, and the questions that may come first.

import { call } from "./api.js";
import { doubts, firstPrices } from "./outliers.js";
import { count, fill, make, sentence, show, withCode } from "./parts.js";
import { preferences, prefer } from "./preferences.js";

const COMPLAINTS_SHOWN = 200;

export const outcomeBox = () => make("div.outcome", { role: "status" });

// Gives the agent's answer, or else says in `outcome` what went wrong and gives nothing.
export async function send(outcome, button, path, request) {
  // A button that is `disabled` would lose the keyboard's focus.
  if (button.ariaDisabled) return;
  button.ariaDisabled = "true";
  fill(outcome);
  const isFile = request.type === "text/csv";
  try {
    return await call(path, request);
  } catch ({ error, rows = [] }) {
    const lines = rows
      .slice(0, COMPLAINTS_SHOWN)
      .map((it) => make("li", make("b", `Line ${it.row}: `), withCode(it.error)));
    const more = rows.length > lines.length && make("li", `… and ${show(rows.length - lines.length)} more`);
    const heading = make("p.bad", withCode(sentence(isFile ? error : (rows[0]?.error ?? error))));
    fill(outcome, heading, isFile && rows.length > 0 && make("ul", lines, more));
  } finally {
    button.ariaDisabled = null;
  }
}

// A form that sends a CSV file of `noun`s to `path`, if `mayGo` agrees.
export function uploadForm({ heading, advice, warning, template, fileName, round, path, noun, mayGo }) {
  const file = make("input", { type: "file", accept: ".csv,.tsv,.txt", required: true, ariaLabel: "CSV file" });
  const button = make("button", `Send to round ${round}`);
  const outcome = outcomeBox();
  const onsubmit = async (event) => {
    event.preventDefault();
    if (mayGo && !(await mayGo())) return;
    const request = { method: "POST", body: file.files[0], type: "text/csv" };
    const sent = await send(outcome, button, `${path}?wait_ms=0`, request);
    if (sent) fill(outcome, `${count(sent[`${noun}s`], noun)} signed. The table shows their receipts.`);
    // A browser will not send a file that was mended after it was chosen.
    file.value = "";
  };
  const href = `data:text/csv;charset=utf-8,${encodeURIComponent(template)}`;
  const link = make("a", { href, download: fileName }, "Download an empty one");
  const words = make("div", make("h2", heading), make("p.faint", advice, " ", link, "."));
  return make("form.card.stack.writes", { onsubmit }, words, warning, file, button, outcome);
}

// Whether the user says yes. The focus starts on no, so that a second Enter sends nothing.
export function ask(heading, paragraphs, yes) {
  const buttons = make(
    "form.row",
    { method: "dialog" },
    make("button", { autofocus: true }, "Go back"),
    make("button.primary", { value: "yes" }, yes),
  );
  const texts = paragraphs.map((it) => make("p", it));
  const dialog = make("dialog.card", { ariaLabel: heading }, make("div.stack", make("h2", heading), texts, buttons));
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "yes");
    };
  });
}

// Whether to go on with a bid. Each price in it is either near those in `others`, or is read back to the user.
export async function checkPrices(program, input, bid, others) {
  const far = doubts(program, input, bid, others);
  const first = firstPrices(input, bid, others);
  if (far.length > 0) return ask("This is far from your other bids", [...far, ...first], "Send it anyway");
  if (first.length === 0) return true;
  const reason = "You have no recent price to compare it with.";
  return ask("Is this the price that you mean?", [...first.map((it) => make("b", it)), reason], "Yes, send it");
}

const PUBLIC_PRESENCE =
  "Who bids in which auction is public, so others can see which ones you go for. Only what you bid is sealed.";
export const SHAM_POSTINGS =
  "A sham posting can learn a standing price: whoever puts up an auction within your limits gets your bid, " +
  "and may read your price from its result.";

// Before the first bid. Whether to go on.
export async function giveNotice() {
  if (preferences.hasReadNotice) return true;
  const paragraphs = [PUBLIC_PRESENCE, SHAM_POSTINGS, "The tab “Who learns what” has the whole account."];
  if (!(await ask("Before your first bid", paragraphs, "I understand"))) return false;
  // If this cannot be kept, the notice only comes again.
  await prefer({ hasReadNotice: true }).catch(() => {});
  return true;
}
