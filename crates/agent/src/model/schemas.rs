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

/// Adds what the routes' own types cannot say.
pub fn complete(openapi: &mut Value) {
    widen(openapi);
    describe_dry_runs(openapi);
    describe_other_errors(openapi);
    put_choices_outermost(openapi);
    // Generators of clients take a tuple's length as a count, and not as the schema `false`.
    visit(openapi, &|part| {
        if part["items"] == false {
            let length = part["prefixItems"].as_array().map_or(0, Vec::len);
            part["minItems"] = length.into();
            part["maxItems"] = length.into();
            part.as_object_mut().map(|it| it.shift_remove("items"));
        }
    });
}

/// A generated client has nothing to give for a status that the description lacks.
fn describe_other_errors(openapi: &mut Value) {
    visit(&mut openapi["paths"], &|part| {
        if part.get("operationId").is_some() {
            part["responses"]["default"] = json!({
                "description": "Any other error",
                "content": {"application/json": {"schema": {"$ref": "#/components/schemas/Problem"}}},
            });
        }
    });
}

/// A record with an enum flattened into it becomes a choice of records. Generators of clients know only that form.
fn put_choices_outermost(openapi: &mut Value) {
    let original = openapi.clone();
    visit(&mut openapi["components"]["schemas"], &|schema| {
        if let Some([first, others @ ..]) = schema["allOf"].as_array().map(Vec::as_slice)
            && let Some(pointer) = first["$ref"].as_str().and_then(|it| it.strip_prefix('#'))
            && let Some(Value::Array(choices)) = original.pointer(&format!("{pointer}/oneOf"))
        {
            let record = |choice: &Value| json!({"allOf": ([std::slice::from_ref(choice), others].concat())});
            schema["oneOf"] = choices.iter().map(record).collect();
            schema.as_object_mut().map(|it| it.shift_remove("allOf"));
        }
    });
}

/// With `dry_run`, a request that would send rows is answered with those rows instead.
fn describe_dry_runs(openapi: &mut Value) {
    openapi["components"]["schemas"]["ReadBack"] = json!({
        "type": "object",
        "description": "The answer with `dry_run`. Nothing was sent.",
        "required": ["rows", "notes"],
        "properties": {
            "rows": {"type": "array", "items": {"type": "object"}, "description": "Each as it was understood."},
            "notes": {"type": "array", "items": {"type": "string"}, "description": "What was passed over in a CSV file."},
        },
    });
    let reference = |name: &str| json!({"$ref": format!("#/components/schemas/{name}")});
    visit(&mut openapi["paths"], &|operation| {
        let mut options = operation["parameters"].as_array().into_iter().flatten();
        if options.any(|it| it["name"] == "dry_run")
            && let Some(answer) = operation.pointer_mut("/responses/200/content/application~1json/schema")
            // A standing bid has a preview of its own.
            && *answer != reference("KeptOrPreviewed")
        {
            *answer = json!({"oneOf": [answer.take(), reference("ReadBack")]});
        }
    });
}

/// Says of the API's own fields that can use all 64 bits that they may be strings.
fn widen(openapi: &mut Value) {
    let wide = digits::integer_schema(0, u64::MAX.into());
    let widen = |schema: &mut Value| {
        let mut wide = wide.clone();
        if schema["type"]
            .as_array()
            .is_some_and(|it| it.contains(&"null".into()))
        {
            wide["type"] = json!(["integer", "string", "null"]);
        }
        if let (Value::Object(schema), Value::Object(wide)) = (schema, wide) {
            schema.extend(wide);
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
