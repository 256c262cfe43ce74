// The offer of a rule's new version: what it releases differently, and the owner's acceptance.

/** @import { Program, Release, Status, SuccessorOffer } from "./types.js" */

import { call } from "./api.js";
import { fill, make, withCode } from "./parts.js";
import { card, item, release } from "./rule.js";
import { outcomeBox, send } from "./sending.js";

/**
 * By the first character of a line of changes.
 * @type {Record<string, string>}
 */
const TONES = { "+": "span.good", "-": "span.bad", "@": "span.faint" };
const CONSEQUENCES = [
  "You keep your name, your awards and your round numbers. Nothing is bid under the new version until you accept, and you cannot go back.",
  "You bid under the present version until the exchange begins the new one. The present one then runs no more, whether or not you have accepted.",
  "Standing bids and loads end with the present version. Make them again under the new one.",
];

/**
 * Who learns what, with the rest folded away.
 * @param {Release} it
 */
const brief = (it) =>
  make("li", withCode(it.text), make("details", make("summary.faint", "In full"), make("ul", release(it))));

export class Successor {
  #element;
  #banner;
  #program;
  #tab;
  #isWarning = false;
  /** @type {string | null} */
  #shown = null;

  /**
   * @param {HTMLElement} element
   * @param {HTMLElement} tab
   * @param {HTMLElement} banner
   * @param {Program} program
   */
  constructor(element, tab, banner, program) {
    this.#tab = tab;
    this.#element = element;
    this.#banner = banner;
    this.#program = program;
  }

  /** @param {Status} status */
  async follow({ successor, unaccepted_rule: unaccepted, colleague }) {
    if (unaccepted) return this.#warnOfOtherRule(unaccepted, colleague === null);
    if (this.#isWarning) this.#banner.hidden = true;
    this.#isWarning = false;
    if (successor === this.#shown) return;
    if (!successor) {
      this.#shown = null;
      this.#banner.hidden = true;
      return fill(this.#element, card("No new version waits for you", make("p", "You have accepted it, or the exchange has taken it back.")));
    }
    this.#draw(await call("successor"), colleague === null);
    this.#shown = successor;
    const hasBegun = successor === this.#program.deployment;
    const onclick = () => {
      this.#tab.click();
      this.#tab.focus();
    };
    fill(
      this.#banner,
      make("strong", `A new version of the rule ${hasBegun ? "has begun" : "is on offer"}: ${successor}. `),
      hasBegun ? "Nothing is sent until it is accepted. " : `You still bid under ${this.#program.deployment}. `,
      make("button.link", { onclick }, "See what changes"),
    );
    this.#banner.hidden = this.#tab.hidden = false;
  }

  /**
   * @param {string} hash
   * @param {boolean} isOwner
   */
  #warnOfOtherRule(hash, isOwner) {
    if (this.#isWarning) return;
    this.#isWarning = true;
    const { deployment } = this.#program;
    fill(
      this.#banner,
      make("strong", `${deployment} may not be the rule that you know. `),
      "The exchange has lost a rule in a refounding. Read what this one releases. Nothing is sent until it is accepted. ",
      isOwner && this.#acceptance(deployment, hash),
    );
    this.#banner.hidden = false;
  }

  /**
   * @param {SuccessorOffer} offer
   * @param {boolean} isOwner
   */
  #draw(offer, isOwner) {
    const { deployment, new_releases: added, dropped_releases: dropped, new_terms: terms } = offer;
    const same = "Every release is described as before.";
    const caution =
      "Your agent worked this out from the two programs. A value that is described alike may still be " +
      "worked out differently, so have the changes to the program read too.";
    const lines = offer.source_changes.trimEnd().split("\n");
    const marked = lines.map((line) => make(TONES[line[0]] ?? "span", line));
    const changes = make("pre.changes", marked);
    fill(
      this.#element,
      make(
        "div.stack",
        card(
          `What ${deployment} releases that is new or different`,
          added.length ? make("ul", added.map(brief)) : make("p", dropped.length ? "Nothing." : same),
          make("p.faint", caution),
        ),
        dropped.length > 0 && card("What it no longer releases in this way", make("ul", dropped.map(brief))),
        terms.length > 0 && card("What is public or taken on trust, and has changed", make("ul", terms.map(item))),
        card("The changes to the program", offer.source_changes ? changes : make("p", "None.")),
      ),
      card(
        "If you accept",
        make("ul", CONSEQUENCES.map(item)),
        make("p.faint", "Compiled, its hash is ", make("code", offer.program.hash)),
        isOwner ? this.#acceptance(deployment, offer.program.hash) : make("p", "Only the agent's owner can accept."),
      ),
    );
  }

  /**
   * The page loads itself anew once the version has begun.
   * @param {string} deployment
   * @param {string} hash
   */
  #acceptance(deployment, hash) {
    const outcome = outcomeBox();
    const what = `Your acceptance of ${deployment}`;
    const body = JSON.stringify({ deployment, hash });
    const onclick = () => send({ what, outcome, method: "POST", path: "successor/accept", body });
    return [make("button.primary", { onclick }, `Accept ${deployment}`), outcome];
  }
}
