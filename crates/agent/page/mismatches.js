// Where a bid seems not to fit its auction. Only the rule knows what can win, and the page knows no rule. So it compares
// a field with the one parameter of the same kind, such as a payload with a weight, and leaves the user to judge.

/** @import { Input, Priced, Program, Schema, Value } from "./types.js" */

import { fieldsOf, inWords, roughly } from "./fields.js";
import { count, show, withUnits } from "./parts.js";

/**
 * Prices have no kind, since to differ is their purpose.
 * @param {Schema} schema
 */
function kindOf(schema) {
  if (schema.format === "date") return "date";
  return "x-currency-sign" in schema ? undefined : (schema.enum?.join() ?? schema["x-unit"]);
}

/**
 * @param {Value} offered
 * @param {Value} wanted
 * @param {Schema} schema
 */
function shortfall(offered, wanted, schema) {
  if (schema.enum) return offered !== wanted && "differs from";
  if (schema.format === "date") return offered > wanted && "is after";
  return roughly(offered) < roughly(wanted) && "is less than";
}

/**
 * @param {Program} program
 * @param {Input} input
 * @param {Priced} bid
 * @returns {{words: string, wanted: string}[]}
 */
function mismatches(program, input, { value, parameters }) {
  if (!input.schema.properties || input.with_posting || input.of_group) return [];
  return fieldsOf(input).flatMap(([field, schema]) => {
    const kind = kindOf(schema);
    const alike = Object.entries(program.parameters.properties).filter(([, it]) => kind && kindOf(it) === kind);
    if (alike.length !== 1 || value[field] == null) return [];
    const [[name, itsSchema]] = alike;
    const relation = shortfall(value[field], parameters[name], schema);
    const wanted = show(withUnits(parameters[name], itsSchema));
    return relation ? [{ words: `“${inWords(field)}” ${relation} the ${inWords(name)}`, wanted }] : [];
  });
}

/**
 * Empty if it seems to fit.
 * @param {Program} program
 * @param {Input} input
 * @param {Priced} bid
 */
export function doubtOfFit(program, input, bid) {
  const phrases = mismatches(program, input, bid).map(({ words, wanted }) => `${words}, ${wanted}`);
  return phrases.length > 0 ? `This bid may be unable to win: ${phrases.join("; ")}.` : "";
}

/**
 * The same for many bids, in a sentence for each kind of mismatch.
 * @param {Program} program
 * @param {Input} input
 * @param {Priced[]} bids
 */
export function doubtsOfFit(program, input, bids) {
  const found = bids.flatMap((bid) => mismatches(program, input, bid));
  const kinds = Map.groupBy(found, ({ words }) => words);
  return [...kinds].map(([words, { length }]) => `${count(length, "bid")} may be unable to win: ${words}.`);
}
