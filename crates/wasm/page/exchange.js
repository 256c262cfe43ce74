// The two files in which whoever hosts the page names the exchange: `cluster.toml` and `exchange.json`.

// Operators tell us their workers' addresses, and one must not lead to another path of a proxy.
const ADDRESS = /^[\w.:[\]-]+:\d+$/;

/**
 * @typedef {object} Exchange
 * @property {string} cluster The text of `cluster.toml`.
 * @property {string} deployment
 * @property {string} registrar Where applications go, in words.
 * @property {(address: string) => string | undefined} urlOf
 */

/** @param {string} name */
async function fetchText(name) {
  const response = await fetch(name, { cache: "no-cache" });
  if (!response.ok) throw new Error(`this site has no ${name}`);
  return response.text();
}

/**
 * The page dials only these proxies, whatever an operator says.
 * @param {Record<string, string>} proxies By the addresses that each serves, in which `*` stands for any text.
 * @returns {Exchange["urlOf"]}
 */
export function throughProxies(proxies) {
  const routes = Object.entries(proxies).map(([addresses, url]) => {
    if (!/^wss?:\/\//.test(url)) throw new Error(`in exchange.json, the proxy for ${addresses} must start with wss://`);
    const pattern = addresses.replace(/\W/g, (sign) => (sign === "*" ? ".*" : `\\${sign}`));
    return { served: new RegExp(`^${pattern}$`), url: url.replace(/\/$/, "") };
  });
  if (routes.length === 0) throw new Error("exchange.json names no proxies");
  return (address) => {
    const route = routes.find(({ served }) => served.test(address));
    return route && ADDRESS.test(address) ? `${route.url}/${address}` : undefined;
  };
}

/** @param {string} text */
function parseSettings(text) {
  try {
    return { ...JSON.parse(text) };
  } catch (error) {
    throw new Error(`exchange.json is not JSON: ${error}`, { cause: error });
  }
}

/** @returns {Promise<Exchange>} */
export async function fetchExchange() {
  const [cluster, settings] = await Promise.all(["cluster.toml", "exchange.json"].map(fetchText));
  const { deployment, proxies, registrar = "the exchange's registrar" } = parseSettings(settings);
  if (typeof deployment !== "string") throw new Error("exchange.json names no deployment");
  return { cluster, deployment, registrar: String(registrar), urlOf: throughProxies(proxies ?? {}) };
}
