// What the program releases about a bid and who can sway it, beside its source.

import { fill, make, withCode } from "./parts.js";

export const card = (heading, ...children) => make("div.card.stack", make("h2", heading), children);

export const item = (text) => make("li", withCode(text));

export const release = ({ line, text, content, sway_heading: heading, swayed_by: swayedBy }) =>
  make(
    "li",
    withCode(text),
    make("span.faint", ` Line\u00a0${line}.`),
    make("div", withCode(content)),
    heading && make("details.faint", make("summary", heading), make("ul", swayedBy.map(item))),
  );

// A long comment wraps, and its end must not pass for a line of code.
function withCommentMarked(line) {
  // A `//` inside a string begins no comment.
  const [code] = line.match(/^(?:"(?:[^"\\]|\\.)*"|(?!\/\/).)*/s);
  return code === line ? [line] : [code, make("i.faint", line.slice(code.length))];
}

export function showRule(element, { description, releases, public_anyway: anyway, assumption, source, hash }) {
  const marked = new Set(releases.map(({ line }) => line));
  const lines = source
    .trimEnd()
    .split("\n")
    .map((text, place) => make(marked.has(place + 1) ? "span.marked" : "span", ...withCommentMarked(text)));
  const origin =
    "Your agent worked this out from the program's source. It does not rest on the operators' word.";
  fill(
    element,
    make(
      "div.stack",
      card("What the program releases", make("ul", releases.map(release)), make("p.faint", origin)),
      card("What is public in any case", make("ul", anyway.map(item))),
      card("What is taken on trust", make("p", assumption)),
    ),
    card(
      "The program",
      description && make("p", make("span.faint", "Its author says: "), description),
      make("pre", lines),
      make("p.faint", "Compiled, its hash is ", make("code", hash)),
    ),
  );
}
