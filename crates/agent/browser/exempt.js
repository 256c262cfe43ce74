// The scripts that are older than the lints, from the repository's root. Every other one is checked. Add none.
export const EXEMPT = [
  "crates/agent/browser/page.test.js",
  "crates/agent/page/api.js",
  "crates/agent/page/bidding.js",
  "crates/agent/page/main.js",
  "crates/agent/page/parts.js",
  "crates/agent/page/results.js",
  "crates/agent/page/rule.js",
  "editors/vscode/extension.js",
];
