// Talking to the agent.

// A colleague's page comes over TLS. The owner's is a file.
export const isRemote = location.protocol === "https:";

// The secrets come in the address's fragment. They move out of sight, to where no other page can read them.
// The owner's die with the agent. A colleague's token lasts, so a phone keeps it when the tab is closed.
function takeFragment() {
  const given = location.hash.slice(1);
  if (given) history.replaceState({ fragment: given }, "", location.href.split("#")[0]);
  if (given && isRemote) localStorage.setItem("token", given);
  return (isRemote ? localStorage.getItem("token") : history.state?.fragment) ?? "";
}

// All that the page shows came from one agent, so it speaks to no other.
const fragment = takeFragment();

// The next agent's address may differ only in its fragment, so the browser loads nothing anew.
addEventListener("hashchange", () => {
  if (takeFragment() !== fragment) location.reload();
});

const [, port, ownToken, secret] = /^(127\.0\.0\.1:\d+)\/(\w+)\/([\da-f]{64})$/.exec(fragment) ?? [];
const [agent, token] = isRemote ? [location.origin, /^\w+$/.exec(fragment)?.[0]] : [`http://${port}`, ownToken];
const headers = { Authorization: `Bearer ${token}` };

// Anybody may hold the agent's port by now. So all that goes through it is encrypted: see `src/channel.rs`.
const NONCE_BYTES = 12;
const PADDING_BYTES = 4096;
const BODY_BYTES_MAX = 16 << 20;
const REQUEST = new TextEncoder().encode("request");

// One run of the agent: its key, and the highest serial that it has answered with. A colleague's page outlives
// a run, and fetches the key of each.
let currentRun = { key: secret && importKey(secret), heard: 0 };

async function fetchKey(signal) {
  const response = await fetch(`${agent}/channel-key`, { headers, signal });
  if (!response.ok) throw { status: response.status === 401 ? 401 : 0 };
  return importKey((await response.json()).key);
}

function importKey(hex) {
  const bytes = Uint8Array.from(hex.match(/../g), (digits) => parseInt(digits, 16));
  return crypto.subtle.importKey("raw", bytes, "AES-GCM", false, ["encrypt", "decrypt"]);
}

async function encrypt(key, nonce, head, body) {
  const line = JSON.stringify(head);
  const bytes = new Blob([line, "\n", body]).size;
  const padding = " ".repeat(Math.ceil(bytes / PADDING_BYTES) * PADDING_BYTES - bytes);
  const plaintext = await new Blob([line, padding, "\n", body]).arrayBuffer();
  const cipher = { name: "AES-GCM", iv: nonce, additionalData: REQUEST };
  const ciphertext = new Uint8Array(await crypto.subtle.encrypt(cipher, await key, plaintext));
  const message = new Uint8Array(NONCE_BYTES + ciphertext.length);
  message.set(nonce);
  message.set(ciphertext, NONCE_BYTES);
  return message;
}

// Fails unless the agent has made this message for the request with this nonce.
async function decrypt(key, nonce, message) {
  const cipher = { name: "AES-GCM", iv: message.slice(0, NONCE_BYTES), additionalData: nonce };
  const plaintext = await crypto.subtle.decrypt(cipher, await key, message.slice(NONCE_BYTES));
  const text = new TextDecoder().decode(plaintext);
  const headEnd = text.indexOf("\n");
  return { ...JSON.parse(text.slice(0, headEnd)), text: text.slice(headEnd + 1) };
}

// A number here has 53 bits, and a program's may have 64. Where the browser cannot give the digits, the
// value is marked as inexact, which also keeps it from being sent back.
function keepDigits(_key, value, context) {
  if (typeof value !== "number" || Number.isSafeInteger(value)) return value;
  return context ? BigInt(context.source) : `≈${value}`;
}

export function parse(text) {
  return /\d{16}/.test(text) ? JSON.parse(text, keepDigits) : JSON.parse(text);
}

export function stringify(value) {
  if (typeof value === "bigint") return String(value);
  if (Array.isArray(value)) return `[${value.map(stringify)}]`;
  if (value === null || typeof value !== "object") return JSON.stringify(value);
  return `{${Object.entries(value).map(([name, part]) => `${JSON.stringify(name)}:${stringify(part)}`)}}`;
}

// What the agent needs to put a change in its place: see `src/arrivals.rs`.
const [page] = crypto.getRandomValues(new Uint32Array(1));
// The changes that have not been answered.
const underWay = new Set();
let lastQuestion = Promise.resolve();
const QUESTION_PATIENCE_MS = 5_000;
const QUESTION_TRIES = 18;

// The version of the rule that this page shows. What it sends is meant for no other.
let meant;
export const keepTo = (deployment) => (meant = { deployment });

// Set if the agent runs inside this page. It takes a request's head and body, and gives the answer.
let ownAgent;
export const talkTo = (agent) => (ownAgent = agent);

// Throws the agent's problem with its `status`, which is 0 if nobody answered, and 401 if a stranger did.
// A change takes its place in the order here, so nothing may wait for the agent between a click and this call.
export function call(path, request = {}) {
  const answer = inTurn(path, request);
  if (request.method) underWay.add(answer);
  return answer.finally(() => underWay.delete(answer));
}

// For a change that can wait. If it overtook one of the user's, the agent would refuse that one.
export async function callWhenIdle(path, request) {
  while (underWay.size > 0) await Promise.allSettled(underWay);
  return call(path, request);
}

async function inTurn(path, request) {
  const run = currentRun;
  const click = request.method && { page, heard: run.heard };
  const ask = () => hearAgent(run);
  // One question at a time, so that the serials rise in the order of the clicks.
  const after = click ? await (lastQuestion = lastQuestion.then(ask, ask)) : run.heard;
  const { status, text } = await exchange(run, path, { ...request, after, click });
  if (status >= 300) throw { status, ...parse(text) };
  return request.isFile ? text : parse(text);
}

// Saves the agent's answer byte for byte.
export async function download(path, name) {
  const href = URL.createObjectURL(new Blob([await call(path, { isFile: true })]));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

// The agent takes a change only with a higher serial than the last one had, so nobody can bring it again or late.
// Every later click waits for this, so a question that stalls is soon given up and asked anew.
async function hearAgent(run) {
  for (let tries = 1; ; tries++) {
    try {
      return (await exchange(run, "status", { after: 0, patienceMs: QUESTION_PATIENCE_MS })).serial;
    } catch ({ status, hasStalled }) {
      if (hasStalled && tries < QUESTION_TRIES) continue;
      throw { status, error: "nothing was sent, because the agent that opened this page does not answer" };
    }
  }
}

async function exchange(run, path, { method = "GET", body = "", type = "application/json", patienceMs = 90_000, after, click }) {
  if (new Blob([body]).size > BODY_BYTES_MAX) throw { status: 413, error: "nothing was sent, because that is over 16 MiB" };
  const head = { method, path: `/v1/${path}`, content_type: type, ...(click && meant), after, click };
  if (ownAgent) return ownAgent(head, body);
  if (token === undefined) throw { status: 401, error: "this page has not been told where the agent is" };
  run.key ??= await fetchKey(AbortSignal.timeout(patienceMs)).catch(({ status = 0 }) => {
    throw { status, error: "nothing was sent, because the agent does not let this page in" };
  });
  const nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const message = await encrypt(run.key, nonce, head, body).catch(() => {
    throw { status: 400, error: "nothing was sent, because it cannot be read" };
  });
  const error = "the agent did not answer, so it is not known whether anything was sent";
  const signal = AbortSignal.timeout(patienceMs);
  let response, answer;
  try {
    response = await fetch(`${agent}/`, { method: "POST", body: message, headers, signal });
    answer = await response.arrayBuffer();
  } catch {
    throw { status: 0, error, hasStalled: signal.aborted };
  }
  if (isRemote && !response.ok) {
    // The agent has started again, and has another key. What was clicked before goes to no later run.
    if (response.status === 400 && run === currentRun) currentRun = { heard: 0 };
    throw { status: response.status === 401 ? 401 : 0, error };
  }
  const plain = await decrypt(run.key, nonce, answer).catch(() => {
    throw { status: 401, error };
  });
  run.heard = Math.max(run.heard, plain.serial);
  return plain;
}
