// The page of a bidder that has only a browser. It starts an agent inside the page, and then the agent's own page.

/** @import { Account, Agent } from "./bulkhead_wasm.js" */
/** @import { Store } from "./store.js" */
/** @import { Problem } from "./types.js" */

import { call, talkTo } from "./api.js";
import load, { Device, onPanic } from "./bulkhead_wasm.js";
import { fetchExchange } from "./exchange.js";
import { Following } from "./following.js";
import { join, unlock } from "./joining.js";
import { watchRole } from "./other-roles.js";
import { make, sentence } from "./parts.js";
import { ask } from "./questions.js";
import { reasonOf, showBoard, showScreen } from "./screens.js";
import { Vault } from "./store.js";

// Of the storage and of its lock. A site may host the pages of several exchanges.
const NAME = `bulkhead ${new URL(".", location.href).pathname}`;
// It is there once the owner has been asked what to follow.
const ASKED_FILE = "page/asked";
// The name of the rule under which this device was first welcomed. The agent keeps which successors its owner has accepted.
const DEPLOYMENT_FILE = "page/deployment";
const RETRY_MS = 1_000;

const reload = () => location.reload();
const never = new Promise(() => {});
const otherTabs = new BroadcastChannel(NAME);
const footer = document.body.appendChild(make("footer.stack.faint"));
/** @type {Vault | undefined} */
let vault;
let hasStopped = false;

/**
 * @param {string} heading
 * @param {string} advice
 */
function stop(heading, advice) {
  if (hasStopped) return;
  hasStopped = true;
  vault?.close();
  document.querySelector("dialog")?.close();
  showScreen(heading, advice, make("button.primary", { onclick: reload }, "Load the page again"));
}

/** @param {unknown} error */
const fail = (error) => stop("The page has stopped", `${reasonOf(error)} Saved bids stay saved.`);

/** Two tabs on one storage could sign two bids under one version. So this one waits for the lock, and then keeps it. */
async function takeTurn() {
  /** @param {LockOptions} options */
  const take = (options) =>
    new Promise((resolve, reject) => {
      const keep = (/** @type {Lock | null} */ lock) => {
        resolve(lock);
        return lock && never;
      };
      navigator.locks.request(NAME, options, keep).catch(reject);
    });
  // That gives up the lock, and puts this tab behind the one that has asked.
  otherTabs.onmessage = reload;
  if (await take({ ifAvailable: true })) return;
  showScreen(
    "This page is open in another tab",
    "Only one tab at a time can bid, so that your bids keep their order. This one goes on once the other is closed.",
    make("button.primary", { onclick: () => otherTabs.postMessage(null) }, "Use this tab instead"),
  );
  await take({});
}

async function forget() {
  const warning =
    "This erases the key, the bids and the awards that this browser keeps. Saved bids still count. " +
    "To bid here again, you need the account's recovery code.";
  if (!(await ask("Erase this device's data?", [warning], "Erase"))) return;
  vault?.close();
  await (await Vault.open(NAME, reload)).erase();
  reload();
}

/** @param {Agent} agent */
function connectPageTo(agent) {
  /** @type {Promise<unknown>} */
  let lastBody = Promise.resolve();
  talkTo(async (/** @type {object} */ head, /** @type {BlobPart} */ body) => {
    // A file takes a while to read, and no later click may overtake it.
    const read = async () => (typeof body === "string" ? new TextEncoder().encode(body) : new Blob([body]).arrayBuffer());
    const reading = lastBody.then(read, read);
    lastBody = reading;
    const bytes = await reading.catch(() => {
      throw { status: 400, error: "nothing was sent, because it cannot be read" };
    });
    if (hasStopped) return never;
    const [status, serial, text] = await agent.answer(JSON.stringify(head), new Uint8Array(bytes));
    return { status, serial, text };
  });
}

/**
 * @param {Agent} agent
 * @param {Device} device
 */
async function run(agent, device) {
  await agent.run();
  if (await device.refresh()) return reload();
  stop(
    "This device has been removed from its account",
    "To use it again, erase its data below, and add it with the account's recovery code.",
  );
}

/**
 * Before the board is first fetched, since a large market's would take megabytes.
 * @param {Store} store
 */
async function askWhatToFollow(store) {
  if (await store.get(ASKED_FILE)) return;
  let program;
  while (!program) {
    program = await call("program").catch(async (/** @type {Problem} */ { error }) => {
      if (hasStopped) await never;
      showScreen("Connecting…", sentence(error), "The page keeps trying.");
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    });
  }
  const following = new Following(program);
  const catchUp = async () => following.catchUp((await call("status")).following_revision);
  await catchUp();
  const watching = setInterval(catchUp, RETRY_MS / 4);
  await new Promise((onclick) =>
    showScreen(
      "Which auctions do you want to see?",
      "In a large market, follow only your own lanes. The board is then quick, and takes little data. You can change this later.",
      following.element,
      make("button.primary", { onclick }, "Open the board"),
    ),
  );
  clearInterval(watching);
  await store.put(ASKED_FILE, new Uint8Array());
  // Otherwise the browser may clear the storage when it is short of room. It may still refuse.
  navigator.storage.persist?.();
}

/**
 * A name that no operator knows may be a slip, which the site's host must be able to mend.
 * @param {Store} store
 * @param {string} deployment
 */
async function keepOnceWelcomed(store, deployment) {
  while (!(await call("status")).deployment) await new Promise((resolve) => setTimeout(resolve, RETRY_MS / 20));
  await store.put(DEPLOYMENT_FILE, new TextEncoder().encode(deployment));
}

/**
 * For a rule that is no successor of this device's. A successor is offered by the board, with what it changes.
 * @param {Store} store
 * @param {string} name
 */
function offerOtherRule(store, name) {
  const onclick = async () => {
    const warning = "It is another rule, and may tell others more of your bids. Your standing bids stay behind.";
    if (!(await ask(`Move this device to “${name}”?`, [warning], "Move"))) return;
    await store.put(DEPLOYMENT_FILE, new TextEncoder().encode(name));
    reload();
  };
  const offer = make("button.link", { onclick, hidden: true }, `Move to “${name}”, which this site now names`);
  footer.prepend(offer);
  setInterval(async () => {
    const { cluster, deployment, successor } = await call("status");
    offer.hidden = deployment === name || successor !== null || !["connected", "not_admitted"].includes(cluster);
  }, RETRY_MS);
}

/**
 * @param {Account} account
 * @param {string} role
 */
function describe({ company, device, roles }, role) {
  const link = (/** @type {string} */ it) => make("a", { href: `?${new URLSearchParams({ role: it })}` }, `Act as ${it}`);
  footer.prepend(
    make("p", "This page is your agent, and works only while it is open. Keep it open until a bid is marked saved."),
    make("p", `This browser is the device “${device}” of ${company}.`),
    ...roles.filter((it) => it !== role).map(link),
  );
}

async function start() {
  if (!isSecureContext) throw new Error("this page works only at an address that starts with https://");
  // A static site may be unable to send the header that forbids frames.
  if (window !== top) throw new Error("this page does not work inside another");
  showScreen("Loading…");
  const [exchange] = await Promise.all([fetchExchange(), load()]);
  onPanic(fail);
  await takeTurn();
  vault = await Vault.open(NAME, reload);
  footer.append(make("button.link", { onclick: forget }, "Erase this device's data"));
  const store = await unlock(vault);
  // Only the owner moves a device to another rule, whichever the site names by now.
  const kept = await store.get(DEPLOYMENT_FILE);
  const deployment = kept ? new TextDecoder().decode(kept) : exchange.deployment;
  const device = await Device.open(store, exchange.cluster, deployment, exchange.urlOf);
  const account = await join(device, exchange.registrar);
  const role = account.roles.find((it) => it === new URLSearchParams(location.search).get("role")) ?? account.roles[0];
  describe(account, role);

  showScreen("Connecting…");
  const agent = await device.agent(role);
  /** @type {Map<string, Agent>} */
  const others = new Map();
  for (const other of account.roles) if (other !== role) others.set(other, await device.agent(other));
  connectPageTo(agent);
  run(agent, device).catch(fail);
  // New keys end these too, but only the one that is shown knows when a change to the account is complete.
  for (const other of others.values()) other.run().catch(fail);
  if (!kept) keepOnceWelcomed(store, deployment).catch(fail);
  if (deployment !== exchange.deployment) offerOtherRule(store, exchange.deployment);
  await askWhatToFollow(store);
  if (hasStopped) return;
  showBoard();
  await import("./main.js");
  for (const [other, itsAgent] of others) watchRole(other, itsAgent);
}

start().catch(fail);
