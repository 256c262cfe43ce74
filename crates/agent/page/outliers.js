// Whether a price is far from the party's others, as one with a slipped digit would be.

/** @import { Input, Priced, Program, Schema, Value, Values } from "./types.js" */

import { fieldsOf, inWords, isNumber, isPrice, roughly } from "./fields.js";
import { show, withUnits } from "./parts.js";

// A slipped digit makes a price ten times too high or too low.
const FAR = 3;
// With fewer bids than this, there is no telling which parameter prices follow.
const SAMPLES_MIN = 3;
// Each row of a file is compared with this many, so that the work grows only with the file.
const SAMPLES_FOR_A_ROW = 15;
const ROWS_NAMED = 5;

/** @param {number[]} numbers */
const median = (numbers) => numbers.toSorted((one, other) => one - other)[Math.floor(numbers.length / 2)];

/**
 * What the others come to in this auction, if prices grow with `scale`, and how much they disagree.
 * @param {Priced[]} others
 * @param {string} field
 * @param {string | null} scale
 * @param {Values} parameters
 */
function estimate(others, field, scale, parameters) {
  const size = (/** @type {Values} */ of) => (scale === null ? 1 : roughly(of[scale]));
  const prices = others.map((it) => (roughly(it.value[field]) * size(parameters)) / size(it.parameters));
  if (!prices.every((price) => price > 0 && price < Infinity)) return [];
  const usual = median(prices);
  const spread = prices.reduce((sum, price) => sum + Math.abs(Math.log(price / usual)), 0);
  return [{ scale, usual, spread }];
}

/**
 * @param {Input} input
 * @param {Priced} bid
 * @returns {Priced}
 */
const recordOf = (input, bid) => (input.schema.properties ? bid : { ...bid, value: { value: bid.value } });

/** @param {Input} input */
const pricesOf = (input) => fieldsOf(input).filter(([, schema]) => isPrice(schema));

/**
 * @param {Input} input
 * @param {string} field
 * @param {Priced[]} others
 */
const samplesOf = (input, field, others) =>
  others.map((it) => recordOf(input, it)).filter((it) => roughly(it.value[field]) > 0);

/**
 * `2400` as `$2,400.00`. What is no plain amount stays as it was typed, and the agent judges it.
 * @param {Value} typed
 * @param {Schema} schema
 */
function inFull(typed, schema) {
  const [, whole, fraction = ""] = String(typed).match(/^\p{Sc}?(\d+|\d{1,3}(?:,\d{3})+)(?:\.(\d+))?$/u) ?? [];
  if (!whole) return String(typed);
  const places = fraction.padEnd(schema["x-maximum"]?.split(".")[1]?.length ?? 0, "0");
  return withUnits(whole.replaceAll(",", "") + (places && `.${places}`), schema);
}

/**
 * A sentence for each price in `bid` that `others` give nothing to compare with.
 * @param {Input} input
 * @param {Priced} bid
 * @param {Priced[]} others
 */
export function firstPrices(input, bid, others) {
  const { value } = recordOf(input, bid);
  return pricesOf(input)
    .filter(([field]) => value[field] != null && samplesOf(input, field, others).length === 0)
    .map(([field, schema]) => `Your ${inWords(field)} is ${inFull(value[field], schema)}.`);
}

/**
 * A sentence for each price in `bid` that is far from those in `others`. A long haul costs more than a short one, so
 * prices are compared in proportion to the parameter that they follow best.
 * @param {Program} program
 * @param {Input} input
 * @param {Priced} bid
 * @param {Priced[]} others
 */
export function doubts(program, input, bid, others) {
  const parameters = Object.entries(program.parameters.properties);
  const scales = [null, ...parameters.filter(([, schema]) => isNumber(schema)).map(([name]) => name)];
  const sentences = [];
  for (const [field, schema] of pricesOf(input)) {
    const typed = recordOf(input, bid).value[field];
    const price = roughly(typed);
    const samples = samplesOf(input, field, others);
    if (samples.length === 0 || Number.isNaN(price)) continue;
    const estimates = scales.flatMap((scale) => estimate(samples, field, scale, bid.parameters));
    estimates.sort((one, other) => one.spread - other.spread);
    const judges = samples.length < SAMPLES_MIN ? estimates : estimates.slice(0, 1);
    if (!judges.every(({ usual }) => price > usual * FAR || price < usual / FAR)) continue;
    const [{ scale, usual }] = judges;
    const about = withUnits(Math.round(usual).toLocaleString("en", { useGrouping: false }), schema);
    const basis = scale === null ? "" : ` for this ${inWords(scale)}`;
    sentences.push(`Your ${inWords(field)} is ${inFull(typed, schema)}. Your others come to about ${about}${basis}.`);
  }
  return sentences;
}

/**
 * The same for a file, whose rows are also compared with each other.
 * @param {Program} program
 * @param {Input} input
 * @param {(Priced & {row: number})[]} rows
 * @param {Priced[]} others
 */
export function doubtsOfRows(program, input, rows, others) {
  const samples = [...others, ...rows].slice(0, SAMPLES_FOR_A_ROW);
  const all = rows.flatMap((bid) => {
    const rest = samples.filter((it) => it !== bid);
    return doubts(program, input, bid, rest).map((doubt) => `Line ${bid.row}: ${doubt}`);
  });
  const more = all.length > ROWS_NAMED ? [`… and ${show(all.length - ROWS_NAMED)} more like that.`] : [];
  return [...all.slice(0, ROWS_NAMED), ...more];
}
