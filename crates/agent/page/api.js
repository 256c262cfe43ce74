// Talking to the agent.

// The secrets come in the address's fragment. They move out of sight, to where no other page can read them.
function takeFragment() {
  if (location.hash.length > 1) history.replaceState(location.hash.slice(1), "", location.href.split("#")[0]);
  return history.state ?? "";
}

// All that the page shows came from one agent, so it speaks to no other.
const fragment = takeFragment();

// The next agent's address may differ only in its fragment, so the browser loads nothing anew.
addEventListener("hashchange", () => {
  if (takeFragment() !== fragment) location.reload();
});

// The page in the bidder's folder is told where the agent is, and how to know it. Whoever takes the agent's port
// afterwards cannot know the countersign. A page that the agent served goes by the first that it hears.
function readFragment() {
  if (location.protocol !== "file:") return { agent: "", token: fragment.split(".")[0] };
  const [, agent, token, countersign] = /^(http:\/\/127\.[\d.]+:\d+)\/(?:#|%23)\w+\.(\w+)\.(\w+)$/.exec(fragment) ?? [];
  return { agent, token, countersign };
}

const { agent, token, countersign: toldCountersign } = readFragment();
let firstCountersign = toldCountersign;

function isGenuine(countersign) {
  firstCountersign ??= countersign;
  return countersign !== null && countersign === firstCountersign;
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

// Throws the agent's problem with its `status`, which is 0 if the agent did not answer.
export async function call(path, { method, body, type = "application/json", patienceMs = 90_000 } = {}) {
  if (agent === undefined) throw { status: 401, error: "this page has not been told where the agent is" };
  if (method) await checkAgent();
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": type };
  let response, answer;
  try {
    response = await fetch(`${agent}/v1/${path}`, { method, body, headers, signal: AbortSignal.timeout(patienceMs) });
    answer = parse(await response.text());
  } catch {
    throw { status: 0, error: "the agent did not answer, so it is not known whether anything was sent" };
  }
  if (!response.ok) throw { status: response.status, ...answer };
  if (!isGenuine(response.headers.get("countersign"))) throw { status: 401, error: "that is not your agent" };
  return answer;
}

// No bid goes to a port where the agent has not just been heard.
async function checkAgent() {
  await call("status").catch(({ status }) => {
    throw { status, error: "nothing was sent, because the agent that opened this page does not answer" };
  });
}
