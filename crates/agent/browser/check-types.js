// `tsc --checkJs --strict` for the page. tsc reports on every file that another imports, so this leaves the exempt out.

import { fileURLToPath } from "node:url";
import ts from "typescript";
import { EXEMPT } from "./exempt.js";

const root = fileURLToPath(new URL("../../..", import.meta.url));
const settings = {
  include: ["crates/agent/page", "crates/cli/page", "crates/host/src/browser", "crates/wasm/page"],
  compilerOptions: {
    checkJs: true,
    strict: true,
    noEmit: true,
    target: "es2024",
    module: "preserve",
    types: [],
    // The phone's page and the staff's each have the board's modules beside their own.
    rootDirs: ["crates/agent/page", "crates/cli/page", "crates/wasm/page"],
  },
};
const { fileNames, options, errors } = ts.parseJsonConfigFileContent(settings, ts.sys, root);
const exempt = new Set(EXEMPT.map((path) => root + path));
const all = [...errors, ...ts.getPreEmitDiagnostics(ts.createProgram(fileNames, options))];
const found = all.filter(({ file }) => !file || !exempt.has(file.fileName));
const host = { getCurrentDirectory: () => root, getCanonicalFileName: String, getNewLine: () => "\n" };
process.stdout.write(ts.formatDiagnostics(found, host));
process.exitCode = found.length > 0 ? 1 : 0;
