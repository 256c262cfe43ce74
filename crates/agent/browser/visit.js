// What the page's tests share: a demo of real processes, and Chromium.

import assert from "node:assert/strict";
import { execFile, execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

export const root = fileURLToPath(new URL("../../..", import.meta.url));
export const bulkhead = process.env.BULKHEAD ?? join(root, "target/debug/bulkhead");
const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim();
const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 180_000);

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

// Starts a demo whose windows the test closes, and opens its page.
export async function visitAnew(context, ...options) {
  const folder = mkdtempSync(join(tmpdir(), "bulkhead-page-"));
  const words = ["demo", "--serve", "--window", "600", "--out", folder, ...options];
  const demo = spawn(bulkhead, words, { stdio: ["ignore", "pipe", "pipe"] });
  const said = [];
  createInterface(demo.stderr).on("line", (line) => said.push(line) && console.error(line));
  const ended = once(demo, "exit");
  const browser = await chromium.launch({ executablePath });
  const mistakes = [];
  context.after(async () => {
    await browser.close();
    demo.kill("SIGINT");
    assert.deepEqual([await ended, nodes(folder), mistakes], [[0, null], [], []]);
    rmSync(folder, { recursive: true });
  });
  const { value: line } = await createInterface(demo.stdout)[Symbol.asyncIterator]().next();
  const address = line.replace("Open ", "");
  const page = await browser.newPage({ viewport: { width: 1280, height: 840 } });
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => mistakes.push(error.stack));
  page.on("request", (request) => request.url().startsWith(new URL(address).origin) || mistakes.push(request.url()));
  await page.goto(address);
  await page.locator("nav").waitFor();

  const admin = ["admin", "--cluster", join(folder, "cluster.toml")];
  return {
    page,
    browser,
    address,
    folder,
    demo,
    see: (selector, hasText) => page.locator(selector, { hasText }).first().waitFor(),
    tab: (name) => page.locator("nav button", { hasText: name }).click(),
    close: async () => promisify(execFile)(bulkhead, [...admin, "close", await page.textContent("h1")]),
    picture: (name, fullPage = false) =>
      process.env.SCREENSHOTS && page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage }),
    async rivalsHaveBid(round) {
      const giveUp = Date.now() + PATIENCE_MS;
      while (!said.includes(`The others have bid in round ${round}.`)) {
        assert.ok(Date.now() < giveUp, `nobody bids in round ${round}`);
        await page.waitForTimeout(100);
      }
    },
    async bid(auction, fields) {
      if (auction !== null) await page.getByRole("button", { name: `Auction ${auction}`, exact: true }).click();
      for (const [name, value] of Object.entries(fields)) await page.fill(`#panel input[name=${name}]`, String(value));
      await page.locator("#panel").getByText("Seal and send").click();
    },
    async upload(lines) {
      await page.setInputFiles("input[type=file]:visible", {
        name: "bids.csv",
        mimeType: "text/csv",
        buffer: Buffer.from(lines.join("\n")),
      });
      await page.getByRole("button", { name: "Send to round" }).click();
    },
  };
}
