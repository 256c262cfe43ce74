// A cluster of real processes, with nginx as its proxy and as the page's host, set up from the manual's own files.
// NGINX_BINARY names another executable, and PHONE_PAGE another build of the page. The agent's `visit.js` has the other settings.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { PATIENCE_MS, PHONE, handsOn, launchOnDisk, root, run, start, until } from "../../agent/browser/visit.js";

const CERTIFICATE = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=site -out site.pem -keyout site.key";

// The phone's network, which leads from a free port to one of nginx's sockets.
async function network(path) {
  const links = new Set();
  const state = { isDown: false, receivedBytes: 0 };
  const server = createServer({ noDelay: true }, (near) => {
    const far = connect(path);
    links.add(near);
    near.on("data", (bytes) => state.isDown || far.write(bytes));
    far.on("data", (bytes) => (state.receivedBytes += bytes.length)).pipe(near);
    far.on("error", () => near.destroy());
    near.on("error", () => {}).on("close", () => links.delete(near) && far.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const hangUp = () => links.forEach((it) => it.destroy());
  return Object.assign(state, { address: `127.0.0.1:${server.address().port}`, hangUp, close: () => server.close() && hangUp() });
}

// `workers` has each address that the proxy serves, and the worker that it leads to.
async function startNginx(cwd, workers) {
  await promisify(execFile)("openssl", CERTIFICATE.split(" "), { cwd });
  const server = (name) =>
    readFileSync(join(root, `docs/phone/${name}.conf`), "utf8")
      .replace("listen 443", `listen unix:${cwd}/${name}.sock`)
      .replace(/\/etc\/ssl|\/srv/g, cwd);
  const sample = "w0.alpha.example:7100";
  const locations = (line) => workers.map(([asked, reached]) => line.replace(sample, asked).replace(sample, reached)).join("\n");
  const scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((it) => `${it}_temp_path ${cwd}/scratch;`);
  writeFileSync(
    join(cwd, "nginx.conf"),
    `daemon off; master_process off; pid ${cwd}/nginx.pid; error_log stderr crit; events {}
    http { access_log off; ${scratch.join(" ")}\n${server("page")}${server("proxy").replace(/location = .*/, locations)} }`,
  );
  const nginx = spawn(process.env.NGINX_BINARY ?? "nginx", ["-c", join(cwd, "nginx.conf")], { stdio: "inherit" });
  await once(nginx, "spawn");
  await until("nginx listens", () => existsSync(join(cwd, "nginx.pid")));
  return nginx;
}

// `loads` are rows of the listing. With `misleads`, the proxy takes calls for the last operator to the first.
// `prepare` may put a cluster into the folder, which is then started in place of a new one. `source` is then its rule.
export async function openExchange(context, rule, loads, { prepare, prefix = "bulkhead-phone-", misleads = false, source } = {}) {
  const cwd = mkdtempSync(join(tmpdir(), prefix));
  const endings = [() => rmSync(cwd, { recursive: true })];
  context.after(async () => {
    for (const end of endings.reverse()) await end();
  });
  writeFileSync(join(cwd, "loads.csv"), ["shipper,origin,destination,distance,pickup,equipment,weight", ...loads].join("\n"));
  await prepare?.(cwd);
  const running = await start(["up", "cluster", join(root, source ?? `examples/${rule}.bh`), "--auctions", "loads.csv", "--workers", "2"], { cwd });
  endings.push(() => running.stop());
  const type = async (line, ...more) => (await run([...line.split(" "), ...more], { cwd })).stdout;
  const withCode = (code, line, ...more) => {
    const asking = run([...line.split(" "), ...more], { cwd });
    asking.child.stdin.end(code);
    return asking;
  };
  const admin = (line) => type(`admin --cluster cluster/cluster.toml ${line}`);
  const joining = `--cluster cluster/cluster.toml --deployment ${rule}`;
  await admin(`registrar ${rule} ${(await type(`bidder desk init ${joining}`)).trim()} carrier=2 shipper=2`);
  // Opens an account in a folder, and gives its recovery code.
  async function admit(home, role) {
    const code = await type(`account ${home} apply ${joining} --role ${role} --company ${home}`);
    await type(`registrar desk accept ${home}/application.txt`);
    return code;
  }

  const cluster = readFileSync(join(cwd, "cluster/cluster.toml"), "utf8");
  const addresses = cluster.match(/gateways = \[[^\]]*\]/g).flatMap((it) => it.match(/[\d.]+:\d+/g));
  const reached = (address) => (misleads && addresses.slice(-2).includes(address) ? addresses[0] : address);
  const nginx = await startNginx(cwd, addresses.map((it) => [it, reached(it)]));
  const [site, proxy] = await Promise.all(["page", "proxy"].map((it) => network(join(cwd, `${it}.sock`))));
  endings.push(() => nginx.kill("SIGKILL"), site.close, proxy.close);
  cpSync(process.env.PHONE_PAGE ?? join(root, "target/phone"), join(cwd, "phone"), { recursive: true });
  // As Notepad saves them.
  const publish = (name, text) => writeFileSync(join(cwd, "phone", name), `\ufeff${text.replaceAll("\n", "\r\n")}`);
  publish("cluster.toml", cluster);
  publish("exchange.json", JSON.stringify({ deployment: rule, proxies: { [addresses[0].replace(/\d+$/, "*")]: `wss://${proxy.address}` } }));

  const mistakes = [];
  const origin = `https://${site.address}`;
  // A browser whose profile is in the named folder.
  async function openPhone(name) {
    const browser = await launchOnDisk(join(cwd, name), { viewport: PHONE, isMobile: true, hasTouch: true, ignoreHTTPSErrors: true });
    endings.push(() => browser.close());
    browser.setDefaultTimeout(PATIENCE_MS);
    browser.on("weberror", (it) => mistakes.push(it.error()));
    browser.on("request", (it) => it.url().replace("blob:", "").startsWith(origin) || mistakes.push(it.url()));
    async function openTab() {
      const page = await browser.newPage();
      await page.goto(origin);
      return handsOn(page);
    }
    // It leads a group of its own. A helper that outlived it could still have the profile open.
    async function group() {
      const session = await browser.browser().newBrowserCDPSession();
      const { processInfo } = await session.send("SystemInfo.getProcessInfo");
      return -processInfo.find((it) => it.type === "browser").id;
    }
    async function kill() {
      process.kill(await group(), "SIGKILL");
      await browser.waitForEvent("close");
    }
    async function whileLocked(act) {
      const all = await group();
      process.kill(all, "SIGSTOP");
      await act().finally(() => process.kill(all, "SIGCONT"));
    }
    return { openTab, kill, whileLocked };
  }
  return { cwd, origin, joining, proxy, site, mistakes, type, withCode, admin, admit, publish, stop: running.stop, openPhone };
}

// From a browser's first screen to the question of what to follow.
export async function addDevice({ button, enter, see }, code, device) {
  await button("Continue").click();
  await button("I have an account").click();
  await enter("#screen", { code, device });
  await button("Add this device").click();
  await see("#screen h2", "Which auctions");
}

export async function follow({ button, enter, answer, see }, parameters) {
  await button("Choose what to follow").click();
  await enter("dialog", parameters);
  await answer("Follow these");
  await see("#following", "You follow only");
}

export const TRUCK = { fuel: 0, transit: 12, trailer: "Van", payload: 45_000, available: "2020-01-01" };

export async function firstBid({ bid, answer }, auction, linehaul) {
  await bid(auction, { linehaul, ...TRUCK });
  await answer("I understand");
  await answer("Yes, send it");
}
