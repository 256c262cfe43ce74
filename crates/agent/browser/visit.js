// What the page's tests share: real processes, and Chromium. They need Linux, and a built `bulkhead`.
//
//     make browser
//
// BULKHEAD and CHROMIUM name other executables. With SCREENSHOTS=FOLDER the tests leave pictures there.

import assert from "node:assert/strict";
import { execFile, execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

export const root = fileURLToPath(new URL("../../..", import.meta.url));
export const bulkhead = process.env.BULKHEAD ?? join(root, "target/debug/bulkhead");
const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim();
// How long any one step may take. No test passes by waiting for it.
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 60_000);
export const DESKTOP = { width: 1280, height: 840 };
export const PHONE = { width: 390, height: 844 };

export const launch = () => chromium.launch({ executablePath });
export const launchOnDisk = (profile, options) => chromium.launchPersistentContext(profile, { executablePath, ...options });
export const run = (words, options) => promisify(execFile)(bulkhead, words, { timeout: PATIENCE_MS, ...options });

// The running nodes whose command lines have all these words.
export function nodes(...words) {
  const line = (id) => {
    try {
      return readFileSync(`/proc/${id}/cmdline`, "utf8");
    } catch {
      return "";
    }
  };
  const ids = readdirSync("/proc").filter((name) => /^\d+$/.test(name));
  return ids.filter((id) => ["--config", ...words].every((word) => line(id).includes(word))).map(Number);
}

export async function until(what, isSo) {
  const giveUp = Date.now() + PATIENCE_MS;
  while (!(await isSo())) {
    assert.ok(Date.now() < giveUp, `it has not come to pass that ${what}`);
    await sleep(50);
  }
}

// A command that keeps running, once it has printed its first line.
export async function start(words, options) {
  const child = spawn(bulkhead, words, { stdio: ["ignore", "pipe", "pipe"], ...options });
  const ended = once(child, "close");
  const said = [];
  createInterface(child.stderr).on("line", (line) => said.push(line));
  const first = once(createInterface(child.stdout), "line", { signal: AbortSignal.timeout(PATIENCE_MS) });
  const [line] = await Promise.race([first.catch(() => []), ended]);
  if (typeof line !== "string") {
    child.kill("SIGKILL");
    assert.fail(`bulkhead ${words.join(" ")} has not started:\n${said.join("\n")}`);
  }
  const stop = (signal = "SIGINT") => {
    child.kill(signal);
    return ended;
  };
  return { child, said, ended, stop, address: line.replace("Open ", "") };
}

// Where the page with this address finds its agent, and the token that it shows there.
export function agentOf(address) {
  const [host, token] = new URL(address).hash.slice(1).split("/");
  const { origin, hostname, port } = new URL(`http://${host}`);
  return { origin, hostname, port, token };
}

// As a program asks the agent of a folder.
export async function overSocket(home, method, path, { body, headers } = {}) {
  const options = { socketPath: join(home, "agent.sock"), method, path, headers, agent: false };
  const [response] = await once(request(options).end(body), "response");
  return response;
}

// The answer of the agent of a folder to a request that must succeed.
export async function askAgent(home, path, method = "GET", value = undefined) {
  const response = await overSocket(home, method, `/v1/${path}`, { body: JSON.stringify(value) });
  const answer = await text(response);
  assert.ok(response.statusCode < 300, answer);
  return JSON.parse(answer);
}

// A mistake in the page's code is added to `mistakes`, and ends the test's waiting at once.
export async function openPage(browser, address, mistakes, options) {
  const page = await browser.newPage({ viewport: DESKTOP, ignoreHTTPSErrors: true, ...options });
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => {
    mistakes.push(error.stack?.replace(/data:\S{200,}/g, "") ?? error);
    page.close({ reason: `the page has thrown: ${error.message}` });
  });
  await page.goto(address);
  return page;
}

// What a user does on a page.
export function handsOn(page) {
  const button = (name) => page.getByRole("button", { name, exact: typeof name === "string" });
  const enter = async (scope, fields) => {
    for (const [name, value] of Object.entries(fields)) {
      const box = page.locator(scope).locator(`[name="${name}"], [aria-label="${name}"]`);
      const isMenu = await box.evaluate((it) => it.tagName === "SELECT");
      await (isMenu ? box.selectOption(value) : box.fill(String(value)));
    }
  };
  const answer = (name) => page.locator("dialog").getByRole("button", { name, exact: true }).click();
  // `file` is a path, or a file's lines.
  const offerFile = async (file) => {
    const contents = Array.isArray(file) && {
      name: "rows.csv",
      mimeType: "text/csv",
      buffer: Buffer.from(file.join("\n")),
    };
    await page.setInputFiles("input[type=file]:visible", contents || file);
    await button(/^(Send to round|Post until they are awarded)/).click();
  };
  return {
    page,
    button,
    enter,
    answer,
    offerFile,
    async upload(file) {
      await offerFile(file);
      await answer("Send the file");
    },
    async bid(auction, fields) {
      if (auction !== null) await button(`Auction ${auction}`).click();
      await enter("#panel", fields);
      await page.locator("#panel").getByText("Seal and send").click();
    },
    async see(selector, hasText) {
      try {
        await page.locator(selector, { hasText }).first().waitFor();
      } catch (error) {
        const shown = await page.innerText("body").catch(() => "nothing");
        throw new Error(`${error.message}\nThe page shows:\n${shown.replace(/\s+/g, " ").slice(0, 3000)}`, {
          cause: error,
        });
      }
    },
    tab: (name) => page.locator("nav button", { hasText: name }).click(),
    picture: (name, fullPage = false) =>
      process.env.SCREENSHOTS && page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage }),
  };
}

// Presses Tab until the target has the focus, so a control that no keyboard can reach fails the test.
export async function tabTo(page, target) {
  await target.waitFor();
  for (let presses = 0; presses < 300; presses += 1) {
    if (await target.evaluate((element) => element === document.activeElement)) return;
    await page.keyboard.press("Tab");
  }
  assert.fail(`Tab never reaches ${target}`);
}

// Whether all of an element is on the screen, with nothing on top of it.
export const isInSight = (locator) =>
  locator.evaluate((element) => {
    const { top, bottom, left, right } = element.getBoundingClientRect();
    const isOnTop = element.contains(document.elementFromPoint((left + right) / 2, (top + bottom) / 2));
    return top >= -1 && left >= -1 && bottom <= innerHeight + 1 && right <= innerWidth + 1 && isOnTop;
  });

// Starts a demo whose windows the test closes, and opens its page.
export async function visitAnew(context, ...options) {
  const folder = mkdtempSync(join(tmpdir(), "bulkhead-page-"));
  const words = ["demo", "--serve", "--window", "600", "--out", folder];
  const mistakes = [];
  const browser = await launch();
  let demo;
  context.after(async () => {
    await browser.close();
    const ending = await demo?.stop();
    const left = nodes(folder);
    rmSync(folder, { recursive: true });
    assert.deepEqual([ending, left, mistakes], [[0, null], [], []], [...mistakes, ...(demo?.said ?? [])].join("\n"));
  });
  demo = await start([...words, ...options]);
  const { address } = demo;
  const page = await openPage(browser, "about:blank", mistakes);
  const own = () => [demo.address.split("#")[0], `${agentOf(demo.address).origin}/`];
  page.on("request", (it) => own().includes(it.url()) || /^(data|blob):/.test(it.url()) || mistakes.push(it.url()));
  await page.goto(address);
  await page.locator("nav").waitFor();

  const rule = await page.textContent("h1");
  const home = () => join(fileURLToPath(demo.address), "..");
  const admin = (...words) => run(["admin", "--cluster", join(folder, "cluster.toml"), ...words]);
  return {
    ...handsOn(page),
    browser,
    mistakes,
    address,
    folder,
    home: home(),
    demo: demo.child,
    admin,
    ask: (...request) => askAgent(home(), ...request),
    close: () => admin("close", rule),
    rivalsHaveBid: (round) =>
      until(`the others bid in round ${round}`, () => demo.said.includes(`The others have bid in round ${round}.`)),
    // With other options, if any are given.
    async restart(...others) {
      await page.goto("about:blank");
      assert.deepEqual(await demo.stop(), [0, null]);
      demo = await start([...words, ...(others.length > 0 ? others : options)]);
      await page.goto(demo.address);
    },
  };
}

// As a party that has read the notice before its first bid.
export async function visitAgain(context, ...options) {
  const visit = await visitAnew(context, ...options);
  await visit.page.evaluate(async () => (await import("preferences.js")).prefer(() => ({ hasReadNotice: true })));
  return visit;
}

// From now on the page's requests whose heads match get no further than `window.release()`.
export const holdRequests = (page, pattern) =>
  page.evaluate((source) => {
    const { promise: released, resolve: release } = Promise.withResolvers();
    const { encrypt } = crypto.subtle;
    Object.assign(window, { release, held: 0 });
    crypto.subtle.encrypt = async (...words) => {
      if (new RegExp(source).test(new TextDecoder().decode(words[2]))) {
        window.held += 1;
        await released;
      }
      return encrypt.apply(crypto.subtle, words);
    };
  }, pattern.source);
