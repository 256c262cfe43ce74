// Follows the agent's status, and has each view fetch what has changed.

import { call, isRemote, keepTo } from "./api.js";
import { Awards } from "./awards.js";
import { Bidding } from "./bidding.js";
import { Colleagues } from "./colleagues.js";
import { Confirming } from "./confirming.js";
import { Networks } from "./networks.js";
import { News } from "./news.js";
import { OwnAccount } from "./own-account.js";
import { fill, isAnswer, make, names, pips, roundName, timeLeft } from "./parts.js";
import { Posting } from "./posting.js";
import { loadPreferences, recall, remember } from "./preferences.js";
import { Results } from "./results.js";
import { showRule } from "./rule.js";
import { standingInputs } from "./standing-form.js";
import { Standing } from "./standing.js";
import { Successor } from "./successor.js";
import { Unsaved } from "./unsaved.js";
import { announceUnanswered } from "./unsent.js";

const PAUSE_MS = 250;
const STATUS_PATIENCE_MS = 5_000;
const URGENT_SECONDS = 10;

const byId = (id) => document.getElementById(id);
const tabOf = (view) => document.querySelector(`[data-view=${view}]`);
let program, views, starting;
// The one view that needs no operator. It serves until the others can start.
let storedAwards;
// On the page's own clock. Null if there is no set time, and undefined if nothing is known.
let closesAt;

function showView(name) {
  for (const button of document.querySelectorAll("nav button")) {
    button.ariaCurrent = button.dataset.view === name ? "true" : null;
    byId(button.dataset.view).hidden = button.dataset.view !== name;
  }
  remember("tab", name);
  if (name === "results") byId("news").hidden = true;
}

async function start(status) {
  const { operators: { needed }, colleague } = status;
  program = await call("program");
  keepTo(program.deployment);
  await loadPreferences(program.deployment);
  document.title = `${program.name} · ${program.party} · Bulkhead`;
  fill(byId("title"), program.name);
  fill(byId("identity"), identity(colleague));
  showRule(byId("rule"), program);
  announceUnanswered();
  const onNews = () => (byId("news").hidden = !byId("results").hidden);
  views = [
    ...tradingViews(needed),
    new Unsaved(byId("unsaved"), program),
    new News(byId("since")),
    new Results(byId("results"), program, needed, onNews),
    new Awards(byId("awards"), program),
    new OwnAccount(byId("account"), tabOf("account")),
    new Colleagues(byId("colleagues"), tabOf("colleagues")),
    new Successor(byId("successor"), tabOf("successor"), byId("offer"), program),
  ];
  document.querySelector("nav").hidden = false;
  document.querySelector("nav").onclick = ({ target }) => {
    const name = target.closest("button")?.dataset.view;
    if (name) showView(name);
  };
  showView(recall("tab") ?? (program.posted_parameters ? "posting" : "bidding"));
}

function showStoredAwards() {
  if (storedAwards) return;
  storedAwards = new Awards(byId("awards"), { deployment: null, party: "stored" });
  byId("awards").hidden = false;
}

// The board, and those of its neighbours that this party has a use for.
function tradingViews(needed) {
  let standing;
  const beginStanding = (scope) => {
    showView("standing");
    standing.begin(scope);
  };
  const mayStand = standingInputs(program).length > 0;
  const board = new Bidding(byId("bidding"), program, needed, mayStand && beginStanding);
  standing = mayStand && new Standing(byId("standing"), program, board);
  const posting = program.posted_parameters && new Posting(byId("posting"), program);
  const confirming =
    program.inputs.some((input) => input.mine && isAnswer(program, input)) &&
    new Confirming(byId("confirming"), byId("unconfirmed"), program, needed, () => showView("confirming"));
  tabOf("confirming").hidden = !confirming;
  tabOf("standing").hidden = !standing;
  tabOf("posting").hidden = !posting;
  const networks = program.has_networks && new Networks(byId("networks"));
  tabOf("networks").hidden = !networks;
  return [board, confirming, standing, posting, networks].filter(Boolean);
}

function identity(colleague) {
  const party = names.has(program.party) ? `${names.get(program.party)} (${program.party})` : program.party;
  if (!colleague) return `You are ${party}. Bids are sealed on this machine.`;
  const may = colleague.read_only ? "You can only look." : "Bids are sealed on the agent's machine.";
  return `You are ${colleague.name}, for ${party}. ${may}`;
}

function showTrouble(heading, advice) {
  fill(byId("trouble"), make("strong", heading), " ", advice).hidden = !heading;
}

function suspended({ from_round: from, until_round: until, reason }) {
  const end = until === null ? "Ask the exchange about it." : `It is lifted, and your bids count again from round ${until}.`;
  return ["The exchange has suspended you.", [`Since round ${from}, no bid or answer of yours counts, even if it is saved. The reason: `, make("q", reason), ` ${end}`]];
}

function showStatus(status) {
  const { cluster, operators: { total, connected, needed }, window, last_round: lastRound, colleague } = status;
  document.body.classList.toggle("read-only", cluster === "revoked" || colleague?.read_only === true);
  const troubles = {
    unreachable: [
      "The cluster is unreachable.",
      `Fewer than ${needed} of its ${total} operators answer. Saved bids stay saved. ` +
        "Any other bid counts only if it is saved before the close. The agent keeps trying.",
    ],
    not_admitted: [
      "The operators do not know this bidder.",
      "Check the deployment's name in bidder.toml, and ask them to admit your key or application. The agent keeps trying.",
    ],
    revoked: ["The operators have revoked this party.", "It can no longer bid or post. Ask the exchange why."],
  };
  const removal = [
    "This account has new keys, since a device was removed or the recovery code was replaced.",
    `What was saved before stands until you change it. If somebody else could act for you, look through your bids, answers and loads up to round ${status.key_from_round}.`,
  ];
  if (window?.round < status.key_from_round) troubles.connected = removal;
  if (status.suspension?.in_force) troubles.connected = suspended(status.suspension);
  showTrouble(...(troubles[cluster] ?? []));
  if (views && byId("identity").textContent !== identity(colleague)) fill(byId("identity"), identity(colleague));
  const words = { connected: `${connected} of ${total} operators`, connecting: "Connecting…" }[cluster];
  const lit = cluster === "connected" ? connected : 0;
  const tone = lit === total ? "good" : words ? "wait" : "bad";
  fill(byId("operators"), make(`span.${tone}`, pips(lit, total)), words ?? (cluster === "revoked" ? "Revoked" : "Not connected"));
  if (window && program) {
    closesAt = window.closes_in_ms === null ? null : performance.now() + window.closes_in_ms;
    const moved = window.close_moved_ms > 0 ? ", extended after an outage," : "";
    const last = window.round === lastRound ? ", the last," : "";
    fill(byId("window"), `${roundName(program, window)}${moved || last} closes`, closesAt !== null && " in");
  } else if (!window && lastRound !== null) {
    closesAt = undefined;
    fill(byId("window"), `Retired after round ${lastRound}`);
  }
}

function showCountdown() {
  if (closesAt == null) return fill(byId("countdown"), closesAt === null && "by hand");
  const left = Math.max(0, Math.ceil((closesAt - performance.now()) / 1000));
  byId("countdown").classList.toggle("wait", left <= URGENT_SECONDS);
  fill(byId("countdown"), timeLeft(left));
}

// Nothing here waits for more than the status, so that trouble is shown even while other requests hang.
async function look() {
  try {
    const status = await call("status", { patienceMs: STATUS_PATIENCE_MS });
    // The owner has accepted a new version of the rule, and all that is shown is of the old one.
    if (program && status.deployment && status.deployment !== program.deployment) return location.reload();
    showStatus(status);
    const isWelcomed = status.window || status.last_round !== null;
    if (isWelcomed) starting ??= start(status).catch(() => (starting = null));
    if (!isWelcomed && !program && status.latest_award > 0 && status.cluster === "unreachable") showStoredAwards();
    for (const view of views ?? (storedAwards ? [storedAwards] : [])) {
      view.keepUp?.(status);
      view.following ??= view
        .follow(status)
        .catch(report)
        .finally(() => (view.following = null));
    }
  } catch (problem) {
    fill(byId("operators"));
    if (problem.status === 401) {
      showTrouble(
        "This page is not signed in.",
        isRemote
          ? "Ask the agent's owner for a new link."
          : "Open the address that the agent printed when it last started.",
      );
    } else {
      showTrouble(
        `The agent ${isRemote ? "" : "on this machine "}does not answer.`,
        isRemote
          ? "Saved bids stay saved. This page goes on once the agent's owner has started it again."
          : "Saved bids stay saved. Each start of the agent prints a new address: open that, and close this tab.",
      );
    }
  }
  showCountdown();
  setTimeout(look, PAUSE_MS);
}

// A failed request is made again at the next look. Anything else is a mistake in the page.
function report(problem) {
  if (problem instanceof Error) reportError(problem);
}

// A click may scroll the page, or open or close a question. The second half of a double click was aimed at what lay
// there before, and must not press the button that lies there now.
let firstClicked;
addEventListener(
  "click",
  (event) => {
    const button = event.target.closest("button");
    if (event.detail < 2) firstClicked = button;
    else if (button && button !== firstClicked) {
      event.preventDefault();
      event.stopPropagation();
    }
  },
  { capture: true },
);

// What is scrolled into view must not end up under the alerts.
new ResizeObserver(([{ contentRect }]) =>
  document.documentElement.style.setProperty("--alerts-height", `${contentRect.height}px`),
).observe(byId("alerts"));

look();
