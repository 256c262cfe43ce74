// Form fields for values of any type, built from their schemas.

import { parse, stringify } from "./api.js";
import { make, required, show, withUnits } from "./parts.js";

// An input that is not a record has the one field `value`, as in a CSV file.
export const fieldsOf = ({ schema }) => Object.entries(schema.properties ?? { value: schema });

export const isNumber = (schema) => schema.type === "integer" || schema.format === "decimal";
// A sum of money, and not a rate such as dollars per mile.
export const isPrice = (schema) => "x-currency-sign" in schema && !schema["x-unit"].includes(" ");

// A value of this type, to show how one is written.
function example(schema) {
  if (schema.anyOf) return example(schema.anyOf[0]);
  if (schema.oneOf) return example(schema.oneOf[0]);
  if (schema.const ?? schema.enum) return schema.const ?? schema.enum[0];
  if (schema.format === "date") return new Date().toISOString().slice(0, 10);
  if (schema.properties)
    return Object.fromEntries(Object.entries(schema.properties).map(([name, it]) => [name, example(it)]));
  if (schema.type === "array") return (schema.prefixItems ?? Array(schema.minItems).fill(schema.items)).map(example);
  return { boolean: true, integer: 0, string: schema.examples?.[0] ?? "" }[[schema.type].flat()[0]];
}

function hint(schema) {
  if (schema.anyOf) return `${hint(schema.anyOf[0])} (or empty)`;
  if (schema.type === "integer") return `${show(schema.minimum)} to ${show(schema.maximum)}`;
  if (schema.format === "decimal")
    return ["x-minimum", "x-maximum"].map((end) => withUnits(schema[end], { format: "decimal" })).join(" to ");
  if (schema["x-max-bytes"]) return `text of up to ${schema["x-max-bytes"]} bytes`;
  return schema.type === "boolean" ? "true or false" : write(example(schema));
}

export const inWords = (name) => name.replaceAll("_", " ");

// `linehaul (dollars)`, as a form and a CSV file name a field.
export function captionOf(name, schema) {
  const unit = required(schema)["x-unit"];
  return unit ? `${name} (${unit})` : name;
}

// What was typed, as a value. The agent is the judge of whether it fits.
export function read(text, schema) {
  // An amount goes as it was typed, so that no digit is lost and `$2,400` will do.
  const isText = required(schema).type === "string" || required(schema)["x-unit"];
  if (isText && text !== "") return text;
  if (/^-?\d+$/.test(text)) return BigInt(text);
  try {
    return text === "" ? null : parse(text);
  } catch {
    return text;
  }
}

export const write = (value) => (value == null ? "" : typeof value === "string" ? value : stringify(value));

// An amount as it was typed or listed, for comparing only: it may lose digits.
export const roughly = (value) => Number.parseFloat(String(value).replace(/[^\d.-]/g, ""));

function boxFor(name, schema, isRequired) {
  const { enum: variants, format } = required(schema);
  const common = { name, required: isRequired && !schema.anyOf };
  if (variants)
    return make(
      "select",
      common,
      ["", ...variants].map((it) => make("option", it)),
    );
  const type = format === "date" ? "date" : "text";
  const box = make("input", { ...common, type, placeholder: hint(schema), title: hint(schema), autocomplete: "off" });
  // The range of a type says nothing about a real amount or name. The author's words do.
  if (schema["x-unit"] || schema["x-max-bytes"]) box.placeholder = schema["x-currency-sign"] ?? "";
  // A phone's keypad for numbers has no minus sign.
  const lowest = required(schema).minimum ?? required(schema)["x-minimum"];
  if (Number(lowest) >= 0) box.inputMode = "decimal";
  return box;
}

// The labelled boxes for one value of `schema`.
export class Fields {
  #isRecord;
  #schemas;

  constructor(schema, isRequired = true) {
    this.#isRecord = !!schema.properties;
    this.#schemas = Object.fromEntries(fieldsOf({ schema }));
    this.boxes = Object.entries(this.#schemas).map(([name, it]) => boxFor(name, it, isRequired));
    this.labels = this.boxes.map((box) => {
      const field = this.#schemas[box.name];
      const kind = /^[[{]/.test(box.placeholder) ? "label.wide" : "label";
      return make(
        kind,
        captionOf(inWords(box.name), field),
        box,
        field.description && make("small", field.description),
      );
    });
  }

  get isEmpty() {
    return this.boxes.every((box) => box.value.trim() === "");
  }

  get value() {
    const field = ({ name, value }) => [name, read(value.trim(), this.#schemas[name])];
    const record = Object.fromEntries(this.boxes.map(field));
    return this.#isRecord ? record : record.value;
  }

  set value(value) {
    for (const box of this.boxes) box.value = write(this.#isRecord ? value?.[box.name] : value);
  }
}
