// Talking to the agent.

// The token comes in the address's fragment. It moves to storage that no other port can read, and out of sight.
function takeToken() {
  if (location.hash.length > 1) {
    sessionStorage.setItem("token", location.hash.slice(1));
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem("token") ?? "";
}

// All that the page shows came from one agent, so it speaks to no other.
const token = takeToken();

// The next agent on this port has an address that differs only in its fragment, so the browser loads nothing anew.
addEventListener("hashchange", () => {
  if (takeToken() !== token) location.reload();
});

// What the agent first answered the token with. Whoever takes the agent's port afterwards cannot know it.
let firstCountersign = null;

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
  if (method) await checkAgent();
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": type };
  let response, answer;
  try {
    response = await fetch(`/v1/${path}`, { method, body, headers, signal: AbortSignal.timeout(patienceMs) });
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
