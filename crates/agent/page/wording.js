// The agent words its messages for programs. Somebody at the page has buttons and devices, not flags and folders.

/** @type {[RegExp, string][]} */
const PHRASES = [
  [/cancelled then, give `again=0`/, "cancelled then, post it with the form"],
  [/give `again=\d+`/g, "press “Post again” in its row"],
  [/\b([Aa]nother|[Tt]his) folder\b/g, "$1 device"],
  [/[Tt]he cluster is on protocol \d+.*/, "the exchange runs another release than this page; keep your data, and get the same release"],
];

/** @param {string} message */
export const inPlainWords = (message) => PHRASES.reduce((text, [phrase, plain]) => text.replace(phrase, plain), message);
