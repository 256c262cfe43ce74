// Talking to the agent.

export const isRemote = () => location.protocol === "https:";
// The owner's token dies with the agent. A colleague's lasts, so a phone keeps it when the tab is closed.
const storage = () => (isRemote() ? localStorage : sessionStorage);

// The token comes in the address's fragment. It moves to storage that no other port can read, and out of sight.
function token() {
  if (location.hash.length > 1) {
    storage().setItem("token", location.hash.slice(1));
    history.replaceState(null, "", location.pathname);
  }
  return storage().getItem("token") ?? "";
}

// For each token, what the agent first answered it with. Whoever takes the agent's port afterwards cannot know it.
const countersigns = new Map();

function isGenuine(token, countersign) {
  // There the browser has checked the agent's certificate.
  if (isRemote()) return true;
  if (!countersigns.get(token)) countersigns.set(token, countersign);
  return countersign !== null && countersign === countersigns.get(token);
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

// The version of the rule that this page shows. What it sends is meant for no other.
let deployment;
export const keepTo = (name) => (deployment = name);

// Throws the agent's problem with its `status`, which is 0 if the agent did not answer.
export async function call(path, { method, body, type = "application/json", patienceMs = 90_000, isFile } = {}) {
  if (method) await checkAgent();
  const shown = token();
  const headers = { Authorization: `Bearer ${shown}`, "Content-Type": type };
  if (method && deployment) headers["If-Deployment"] = asBytes(deployment);
  let response, answer;
  try {
    response = await fetch(`/v1/${path}`, { method, body, headers, signal: AbortSignal.timeout(patienceMs) });
    answer = isFile && response.ok ? await response.blob() : parse(await response.text());
  } catch {
    throw { status: 0, error: "the agent did not answer, so it is not known whether anything was sent" };
  }
  if (!response.ok) throw { status: response.status, ...answer };
  if (!isGenuine(shown, response.headers.get("countersign"))) throw { status: 401, error: "that is not your agent" };
  return answer;
}

// Saves the agent's answer byte for byte. A plain link could not send the token.
export async function download(path, name) {
  const href = URL.createObjectURL(await call(path, { isFile: true }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

// A header's characters are sent as one byte each.
const asBytes = (text) => String.fromCharCode(...new TextEncoder().encode(text));

// No bid goes to a port where the agent has not just been heard.
async function checkAgent() {
  await call("status").catch(({ status }) => {
    throw { status, error: "nothing was sent, because the agent that opened this page does not answer" };
  });
}
