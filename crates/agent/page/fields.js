// Form fields for values of any type, built from their schemas.

/** @import { Schema, Value } from "./types.js" */
/** @typedef {HTMLInputElement | HTMLSelectElement} Box */

import { parse, stringify } from "./api.js";
import { make, required, show, withUnits } from "./parts.js";

/**
 * An input that is not a record has the one field `value`, as in a CSV file.
 * @param {{schema: Schema}} input
 */
export const fieldsOf = ({ schema }) => Object.entries(schema.properties ?? { value: schema });

/** @param {Schema} schema */
export const isNumber = (schema) => schema.type === "integer" || schema.format === "decimal";

/**
 * A sum of money, and not a rate such as dollars per mile.
 * @param {Schema} schema
 */
export const isPrice = (schema) => "x-currency-sign" in schema && !schema["x-unit"]?.includes(" ");

/** @param {string} name */
export const inWords = (name) => name.replaceAll("_", " ");

/**
 * `linehaul (dollars)`.
 * @param {string} name
 * @param {Schema} schema
 */
export function captionOf(name, schema) {
  const unit = required(schema)["x-unit"];
  return unit ? `${inWords(name)} (${unit})` : inWords(name);
}

/**
 * What was typed, as a value. The agent is the judge of whether it fits.
 * @param {string} text
 * @param {Schema} schema
 * @returns {Value}
 */
export function read(text, schema) {
  if (text === "") return null;
  // An amount goes as it was typed, so that no digit is lost and `$2,400` will do.
  if (required(schema).type === "string" || required(schema)["x-unit"]) return text;
  if (/^-?\d+$/.test(text)) return BigInt(text);
  // A fraction or an exponent must not be rounded on its way through a float.
  if (/^-?\d/.test(text)) return text;
  try {
    return parse(text);
  } catch {
    return text;
  }
}

/**
 * @param {Value} value
 * @returns {string}
 */
export const write = (value) => (value == null ? "" : typeof value === "string" ? value : stringify(value));

/**
 * As a `datetime-local` box holds it.
 * @param {Date} date
 */
export const localTime = (date) => new Date(date.getTime() - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);

/**
 * An amount as it was typed or listed, for comparing only: it may lose digits.
 * @param {Value} value
 */
export const roughly = (value) => Number.parseFloat(String(value).replace(/[^\d.-]/g, ""));

/**
 * A value of this type, to show how one is written.
 * @param {Schema} schema
 * @returns {Value}
 */
function example(schema) {
  const [variant] = schema.anyOf ?? schema.oneOf ?? [];
  if (variant) return example(variant);
  if (schema.const ?? schema.enum) return schema.const ?? schema.enum?.[0];
  if (schema.format === "date") return new Date().toISOString().slice(0, 10);
  if (schema.properties) return Object.fromEntries(fieldsOf({ schema }).map(([name, it]) => [name, example(it)]));
  if (schema.type === "array") return (schema.prefixItems ?? Array(schema.minItems).fill(schema.items)).map(example);
  if (schema.type === "string") return schema.examples?.[0] ?? "";
  return schema.type === "boolean" ? true : 0;
}

/**
 * @param {Schema} schema
 * @returns {string}
 */
function hint(schema) {
  if (schema.anyOf) return `${hint(schema.anyOf[0])} (or empty)`;
  if (schema.type === "integer") return `${show(schema.minimum)} to ${show(schema.maximum)}`;
  if (schema.format === "decimal")
    return [schema["x-minimum"], schema["x-maximum"]].map((end) => withUnits(end, { format: "decimal" })).join(" to ");
  if (schema["x-max-bytes"]) return `up to ${schema["x-max-bytes"]} letters`;
  return schema.type === "boolean" ? "true or false" : write(example(schema));
}

/**
 * @param {string} name
 * @param {Schema} schema
 * @returns {Box}
 */
function boxFor(name, schema) {
  /** @type {Schema} */
  const { enum: variants, format, minimum, "x-minimum": lowest } = required(schema);
  if (variants) {
    const options = ["", ...variants].map((it) => make("option", it));
    return make("select", { name }, options);
  }
  const type = format === "date" ? "date" : "text";
  const box = make("input", { name, type, placeholder: hint(schema), title: hint(schema), autocomplete: "off" });
  // The range of a type says nothing about a real amount or name. The author's words do.
  if (schema["x-unit"] || schema["x-max-bytes"]) box.placeholder = schema["x-currency-sign"] ?? "";
  // A phone's keypad for numbers has no minus sign.
  if (Number(lowest ?? minimum) >= 0) box.inputMode = "decimal";
  return box;
}

/** The labelled boxes for one value of a schema. */
export class Fields {
  #isRecord;
  #isOptional;
  #schemas;
  /**
   * The boxes whose words are the user's own.
   * @type {Set<Box>}
   */
  #touched = new Set();

  /**
   * @param {Schema} schema
   * @param {{isOptional?: boolean}} options An optional value is given whole, or not at all.
   */
  constructor(schema, { isOptional = false } = {}) {
    this.#isRecord = !!schema.properties;
    this.#isOptional = isOptional;
    this.#schemas = Object.fromEntries(fieldsOf({ schema }));
    this.boxes = Object.entries(this.#schemas).map(([name, it]) => boxFor(name, it));
    /** @type {HTMLElement[]} */
    this.labels = this.boxes.map((box) => {
      const field = this.#schemas[box.name];
      const kind = /^[[{]/.test(hint(field)) ? "label.wide" : "label";
      box.oninput = () => this.#touch(box);
      return make(kind, captionOf(box.name, field), box, field.description && make("small", field.description));
    });
    this.#demand();
  }

  get isEmpty() {
    return this.boxes.every((box) => box.value.trim() === "");
  }

  /** @returns {Value} */
  get value() {
    const fields = this.boxes.map(({ name, value }) => [name, read(value.trim(), this.#schemas[name])]);
    return this.#isRecord ? Object.fromEntries(fields) : fields[0][1];
  }

  set value(value) {
    this.forgetTouches();
    this.fillUntouched(value);
  }

  /** @param {Value} value */
  fillUntouched(value) {
    for (const box of this.boxes) {
      const text = write(this.#isRecord ? value?.[box.name] : value);
      if (!this.#touched.has(box) && box.value !== text) box.value = text;
    }
    this.#demand();
  }

  forgetTouches() {
    this.#touched.clear();
  }

  /**
   * As if the user had typed it.
   * @param {string} name
   * @param {Value} value
   */
  enter(name, value) {
    for (const box of this.boxes.filter((it) => it.name === name)) {
      box.value = write(value);
      this.#touch(box);
    }
  }

  /**
   * What is typed next replaces what the first box holds.
   * @param {FocusOptions} [options]
   */
  focus(options) {
    const [first] = this.boxes;
    first?.focus(options);
    if (first instanceof HTMLInputElement) first.select();
  }

  /** @param {Box} box */
  #touch(box) {
    this.#touched.add(box);
    this.#demand();
  }

  #demand() {
    const isLeftOut = this.#isOptional && this.isEmpty;
    for (const box of this.boxes) box.required = !isLeftOut && !this.#schemas[box.name].anyOf;
  }
}
