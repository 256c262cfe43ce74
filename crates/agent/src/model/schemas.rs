//! The author's words in the JSON Schemas of a program's values, and those schemas in OpenAPI.

use super::{digits, program::Description};
use bulkhead_language::documentation::Notes;
use serde_json::{Value, json};

/// A schema with a `description` wherever the author wrote a doc comment.
pub fn documented(mut schema: Value, notes: &Notes) -> Value {
    describe(&mut schema, notes);
    schema
}

fn describe(schema: &mut Value, notes: &Notes) {
    if let Some(text) = &notes.text {
        schema["description"] = text.as_str().into();
    }
    describe_parts(schema, notes);
}

fn describe_parts(schema: &mut Value, notes: &Notes) {
    if let Some(Value::Object(fields)) = schema.get_mut("properties") {
        for (name, field) in fields {
            describe(field, notes.part(name));
        }
    }
    if let Some(Value::Array(parts)) = schema.get_mut("prefixItems") {
        for (index, part) in parts.iter_mut().enumerate() {
            describe(part, notes.part(&index.to_string()));
        }
    }
    // What an optional, a list and a table hold.
    for pointer in ["/anyOf/0", "/items", "/additionalProperties"] {
        if let Some(inner) = schema.pointer_mut(pointer) {
            describe_parts(inner, notes);
        }
    }
}

/// Puts the deployed program's own types in the places where the API's description has any value.
pub fn specialise(openapi: &mut Value, program: &Description) {
    let mut add = |name: String, schema: &Value| {
        openapi["components"]["schemas"][&name] = schema.clone();
        json!({"$ref": format!("#/components/schemas/{name}")})
    };
    let parameters = add("Parameters".into(), &program.parameters);
    let posted = match &program.posted_parameters {
        Some(schema) => add("PostedParameters".into(), schema),
        None => json!({}),
    };
    let mut inputs = Vec::new();
    let mut by_name = json!({"properties": {}, "additionalProperties": false});
    for input in &program.inputs {
        let schema = add(format!("Input.{}", input.name), &input.schema);
        by_name["properties"][&input.name] = schema.clone();
        inputs.push(schema);
    }
    let mut public = json!({"type": ["object", "null"], "properties": {}});
    let mut private = public.clone();
    for output in &program.outputs {
        let outputs = if output.public {
            &mut public
        } else {
            &mut private
        };
        outputs["properties"][&output.name] =
            add(format!("Output.{}", output.name), &output.schema);
    }
    let bid = json!({"anyOf": inputs});
    inputs.push(json!({"type": "null"}));
    let held_bid = json!({"anyOf": inputs});

    let field = |owner: &str, name: &str| format!("/components/schemas/{owner}/properties/{name}");
    let one_bid = "/paths/~1v1~1rounds~1{round}~1bids~1{input}~1{auction}~1{slot}/put";
    let places = [
        (field("Auction", "parameters"), &parameters),
        (field("AuctionResult", "parameters"), &parameters),
        (field("AuctionResult", "public"), &public),
        (field("AuctionResult", "private"), &private),
        (field("NewLoad", "parameters"), &posted),
        (field("LoadBody", "parameters"), &posted),
        (field("NewLoad", "inputs"), &by_name),
        (field("LoadBody", "inputs"), &by_name),
        (field("StandingTerms", "value"), &bid),
        (field("NewBid", "value"), &bid),
        (field("Content", "value"), &held_bid),
        (
            format!("{one_bid}/requestBody/content/application~1json/schema"),
            &bid,
        ),
    ];
    for (pointer, schema) in places {
        if let Some(Value::Object(place)) = openapi.pointer_mut(&pointer) {
            place.extend(schema.as_object().cloned().unwrap_or_default());
        }
    }
    let names = program.inputs.iter().map(|input| &input.name);
    let names = json!({"type": "string", "enum": names.collect::<Vec<_>>()});
    visit(&mut openapi["paths"], &|part| {
        if part["name"] == "input" && part["in"] == "path" {
            part["schema"] = names.clone();
        }
    });
}

/// Says of the API's own fields that can use all 64 bits that they may be strings.
pub fn widen(openapi: &mut Value) {
    let wide = digits::integer_schema(0, u64::MAX.into());
    let widen = |schema: &mut Value| {
        if let (Value::Object(schema), Value::Object(wide)) = (schema, &wide) {
            schema.extend(wide.clone());
        }
    };
    visit(openapi, &|part| {
        if let Some(schema) = part.pointer_mut("/properties/version") {
            widen(schema);
        }
    });
}

/// Calls `change` on a value and on all that is inside it.
fn visit(value: &mut Value, change: &impl Fn(&mut Value)) {
    change(value);
    let parts: Vec<_> = match value {
        Value::Object(fields) => fields.values_mut().collect(),
        Value::Array(items) => items.iter_mut().collect(),
        _ => Vec::new(),
    };
    for part in parts {
        visit(part, change);
    }
}
