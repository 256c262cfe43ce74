//! The deployed program and its auctions, as a caller needs to know them.
//!
//! What it releases is worked out here from its source, by this bidder's own compiler, and is
//! nobody's claim.

use super::{confirming::Confirming, digits, schemas::documented, standing::terms::may_count_wins};
use anyhow::Result;
use bulkhead_compiler::{Split, explain::ReleaseKind};
use bulkhead_engine::Engine;
use bulkhead_language::{
    Source, date,
    documentation::{Documentation, Notes},
    interface::{self, Enumeration, Interface, SenderRole, Shape},
    quantity::Measure,
    scalar::Scalar,
    table,
};
use bulkhead_primitives::Party;
use bulkhead_protocol::motion::Program;
use serde::Serialize;
use serde_json::{Map, Value, json};
use utoipa::ToSchema;

const UNEXPLAINED: &str =
    "This release cannot explain the rule. Use the release that deployed it for that.";

#[derive(Clone, Serialize, ToSchema)]
pub struct Description {
    name: String,
    /// The name under which this version of it is deployed.
    pub deployment: String,
    /// The author's doc comment. Nothing checks it, unlike `releases`.
    description: Option<String>,
    /// Of the compiled program. `bulkhead explain` prints the same.
    pub hash: String,
    pub source: String,
    /// Who this agent is: `carrier-3`.
    pub party: String,
    stages: Vec<String>,
    /// The stage in which offers are confirmed or dropped. Null if an award is final at once.
    confirming_stage: Option<u8>,
    /// The JSON Schema of an auction's parameters.
    pub parameters: Value,
    /// The JSON Schema of those that this party chooses when it posts. Null if it may not post.
    pub posted_parameters: Option<Value>,
    /// A CSV file without postings, which has every column. Null if this party may not post.
    posting_csv_template: Option<String>,
    /// Whether this party can keep networks, and offer a load to one alone.
    has_networks: bool,
    /// The parameters on which the auctions of a group agree. Empty if a group is a whole round, or there are none.
    pub group_parameters: Vec<String>,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    /// What the program takes on trust.
    pub assumption: String,
    /// Every way in which the program lets anyone learn anything.
    pub releases: Vec<Release>,
    /// What no program can hide.
    pub public_anyway: Vec<String>,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct Input {
    pub name: String,
    /// The author's doc comment.
    description: Option<String>,
    stage: u8,
    /// How many bids a party may hold in one auction: 1 or 256.
    slots: u16,
    /// Whether it is given once for a whole group of auctions, in the first of them.
    of_group: bool,
    /// Whether it is for this party's role. Each auction says whether it is for this very party.
    pub mine: bool,
    /// Whether the poster can save it together with a posting.
    pub with_posting: bool,
    /// Whether the rule says which bids suit an auction, so that a standing bid can keep to those.
    claims_to_suit: bool,
    /// Who may read it as it is, besides its sender. Null for a sealed bid.
    readers: Option<String>,
    /// The JSON Schema of one bid. A quantity has its unit in `x-unit`.
    pub schema: Value,
    /// A CSV file without bids, whose first lines explain its columns.
    csv_template: String,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct Output {
    pub name: String,
    /// The author's doc comment.
    description: Option<String>,
    stage: u8,
    pub public: bool,
    /// Whether it is no secret from the operators, so that a standing bid's `won_by` may name it.
    may_count_wins: bool,
    /// Its JSON Schema.
    pub schema: Value,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct Release {
    /// In the source.
    line: usize,
    /// Who learns what.
    pub text: String,
    /// Its expression, its type and its size.
    pub content: String,
    /// What stands above `swayed_by`. Null for an input.
    sway_heading: Option<String>,
    /// All who can change it, or whether it happens, and by what means.
    pub swayed_by: Vec<String>,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct Auction {
    pub auction: u32,
    pub parameters: Value,
    /// The inputs that this party may give in it.
    pub inputs: Vec<String>,
    /// If it is a load's: the load's id, which is the same in each of its rounds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load: Option<u64>,
    /// If this party has posted it: under what reference.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// Set if it is offered only to a network, which has this party or is its own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub invited: bool,
    /// Set if it is offered to others, and has null for its parameters. It is listed only because it takes the inputs
    /// of its group.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hidden: bool,
    /// Some are listed although they are not, such as the first of a group.
    #[serde(skip)]
    pub is_followed: bool,
    /// Its own number, unless the rule has groups.
    #[serde(skip)]
    pub first_of_group: u32,
}

impl Description {
    /// This is heavy work.
    pub fn of(program: &Program, engine: &Engine, party: Party) -> Result<Self> {
        let compiled = engine.program();
        let interface = compiled.interface();
        // A rule runs on although a later compiler refuses its source, and so must its agents.
        let split = Split::of_deployed(&program.source, compiled.options).ok();
        let explanation = split.map(|split| {
            split.explain(Source {
                path: &program.name,
                text: &program.source,
            })
        });
        let declared = roles(&interface.parameter_shape());
        let is_mine = |sender: &SenderRole| match *sender {
            SenderRole::Role(role) => role == party.role,
            SenderRole::Parameter(word) => declared[word].is_none_or(|role| role == party.role),
        };
        let readers = |name: &str| {
            let Some(explanation) = &explanation else {
                return Some("whomever the rule's source names".into());
            };
            let mut exposed = explanation
                .releases
                .iter()
                .filter(|it| it.kind == ReleaseKind::Input);
            exposed
                .find(|release| release.what == name)
                .map(|release| release.to.clone())
        };
        let documentation = Documentation::of(&program.source, interface);
        let parameters = |shape| documented(schema(interface, &shape), &documentation.parameters);
        let input = |(input, notes): (&interface::Input, &Notes)| Input {
            name: input.name.clone(),
            description: notes.text.clone(),
            stage: input.stage,
            slots: input.slots,
            of_group: input.of_group,
            mine: input.senders.iter().any(is_mine),
            with_posting: interface.posted_inputs().any(|it| it.name == input.name),
            claims_to_suit: super::standing::suiting::is_claimed(compiled, &input.name),
            readers: readers(&input.name),
            schema: documented(schema(interface, &input.shape), notes),
            csv_template: table::template(input, notes),
        };
        let output = |(output, notes): (&interface::Output, &Notes)| Output {
            name: output.name.clone(),
            description: notes.text.clone(),
            stage: output.stage,
            public: output.is_public(),
            may_count_wins: may_count_wins(interface, output),
            schema: documented(schema(interface, &output.shape), notes),
        };
        let mut assumptions = vec![UNEXPLAINED.into()];
        // An empty list would say that the rule releases nothing.
        let mut releases = vec![Release {
            line: 1,
            content: "unknown".into(),
            sway_heading: None,
            swayed_by: Vec::new(),
            text: UNEXPLAINED.into(),
        }];
        let mut public_anyway = Default::default();
        if let Some(explanation) = explanation.clone() {
            releases = explanation
                .releases
                .into_iter()
                .map(|it| Release {
                    line: it.line.in_bundle,
                    content: it.content.to_string(),
                    sway_heading: it.sway_heading().map(String::from),
                    swayed_by: it.sway_sentences,
                    text: it.text,
                })
                .collect();
            public_anyway = explanation.public_anyway;
            assumptions = vec![explanation.assumption];
            assumptions.extend(explanation.claims.into_iter().map(|claim| claim.text));
            assumptions.extend(
                explanation
                    .posting
                    .into_iter()
                    .flat_map(|posting| posting.sentences),
            );
            assumptions.extend(explanation.barring);
        }
        let may_post = interface.check_poster(party).is_ok();
        Ok(Self {
            name: interface.name.clone(),
            deployment: program.name.clone(),
            description: documentation.program.clone(),
            hash: program.hash.to_string(),
            source: program.source.clone(),
            party: interface.party_name(party),
            stages: interface.stages.clone(),
            confirming_stage: Confirming::of(interface).map(|it| it.answer_stage),
            parameters: parameters(interface.parameter_shape()),
            posted_parameters: may_post.then(|| parameters(interface.posted_shape())),
            posting_csv_template: may_post.then(|| table::posting_template(interface)),
            has_networks: may_post && interface.has_networks(),
            group_parameters: interface
                .parameter_words()
                .filter(|(_, words)| interface.is_in_group_key(words.start))
                .map(|(field, _)| field.name.clone())
                .collect(),
            inputs: interface
                .inputs
                .iter()
                .zip(&documentation.inputs)
                .map(input)
                .collect(),
            outputs: interface
                .outputs
                .iter()
                .zip(&documentation.outputs)
                .filter(|(output, _)| output.to != interface::Recipients::Operators)
                .map(output)
                .collect(),
            assumption: assumptions.join(" "),
            releases,
            public_anyway,
        })
    }
}

/// The role that is declared for each column of a shape, if any is.
fn roles(shape: &Shape) -> Vec<Option<u8>> {
    match shape {
        Shape::Member(role) => vec![Some(*role)],
        Shape::Optional(value) => [vec![None], roles(value)].concat(),
        Shape::Tuple(parts) => parts.iter().flat_map(roles).collect(),
        Shape::Record(fields) => fields
            .iter()
            .flat_map(|field| roles(&field.shape))
            .collect(),
        Shape::Array(item, length) => roles(item).repeat(*length),
        _ => vec![None; shape.columns().len()],
    }
}

fn schema(interface: &Interface, shape: &Shape) -> Value {
    let of = |shape| schema(interface, shape);
    let party = |role: Option<u8>| {
        let roles = (0..)
            .zip(&interface.roles)
            .filter(|(index, _)| role.is_none_or(|role| role == *index));
        let names: Vec<_> = roles
            .map(|(_, role)| role.name.to_ascii_lowercase())
            .collect();
        let example = names.first().map(|name| format!("{name}-0"));
        json!({"type": "string", "format": "party", "pattern": format!("^({})-[0-9]+$", names.join("|")), "examples": [example]})
    };
    match shape {
        Shape::Scalar(Scalar::Bool) => json!({"type": "boolean"}),
        Shape::Scalar(Scalar::Party) => party(None),
        Shape::Member(role) => party(Some(*role)),
        Shape::Scalar(number) => digits::integer_schema(number.lowest(), number.highest()),
        Shape::Quantity(scalar, measure) => quantity_schema(*scalar, measure),
        Shape::Optional(value) => json!({"anyOf": [of(value), {"type": "null"}]}),
        Shape::Tuple(parts) => {
            let items: Vec<_> = parts.iter().map(of).collect();
            json!({"type": "array", "prefixItems": items, "minItems": parts.len(), "maxItems": parts.len()})
        }
        Shape::Array(item, length) => {
            json!({"type": "array", "items": of(item), "minItems": length, "maxItems": length})
        }
        Shape::Record(fields) => {
            let properties: Map<_, _> = fields
                .iter()
                .map(|it| (it.name.clone(), of(&it.shape)))
                .collect();
            let required = fields
                .iter()
                .filter(|field| !matches!(field.shape, Shape::Optional(_)));
            let required: Vec<_> = required.map(|field| &field.name).collect();
            json!({"type": "object", "properties": properties, "required": required, "additionalProperties": false})
        }
        Shape::Bounded(row, room) => json!({"type": "array", "items": of(row), "maxItems": room}),
        Shape::List(row) => json!({"type": "array", "items": of(row)}),
        Shape::Table(value) => {
            json!({"type": "object", "propertyNames": party(None), "additionalProperties": of(value)})
        }
        Shape::Enum(enumeration) => enum_schema(interface, enumeration),
        // JSON Schema counts characters, and one beyond ASCII takes several bytes. A dishonest
        // sender's bytes may take three characters each, so the limit is not a `maxLength`.
        Shape::Text(capacity) => json!({"type": "string", "x-max-bytes": capacity}),
        Shape::Date => {
            json!({"type": "string", "format": "date", "formatMinimum": date::FIRST, "formatMaximum": date::LAST})
        }
    }
}

/// The form in which the agent writes a quantity. It reads more forms, such as `$2,400`.
fn quantity_schema(scalar: Scalar, measure: &Measure) -> Value {
    let mut schema = if measure.is_written_as_text(scalar) {
        let sign = if scalar.is_signed() { "-?" } else { "" };
        let fraction = match measure.places {
            0 => String::new(),
            places => format!(r"(\.[0-9]{{1,{places}}})?"),
        };
        json!({
            "type": "string",
            "format": "decimal",
            "pattern": format!("^{sign}[0-9]+{fraction}$"),
            "examples": [measure.digits(0)],
            "x-minimum": measure.digits(scalar.lowest()),
            "x-maximum": measure.digits(scalar.highest()),
        })
    } else {
        json!({"type": "integer", "minimum": scalar.lowest() as i64, "maximum": scalar.highest() as u64})
    };
    if !measure.unit.is_none() {
        schema["x-unit"] = measure.unit.to_string().into();
    }
    if let Some(sign) = measure.unit.sign() {
        schema["x-currency-sign"] = sign.into();
    }
    schema
}

/// A variant is its name, or if it has a payload, an object with that one key.
fn enum_schema(interface: &Interface, Enumeration { name, variants }: &Enumeration) -> Value {
    if variants.iter().all(|variant| variant.payload.is_none()) {
        let names: Vec<_> = variants.iter().map(|variant| &variant.name).collect();
        return json!({"title": name, "type": "string", "enum": names});
    }
    let form = |interface::Variant { name, payload }: &interface::Variant| match payload {
        None => json!({"title": name, "const": name}),
        Some(payload) => {
            let properties = json!({name: schema(interface, payload)});
            json!({"title": name, "type": "object", "properties": properties, "required": [name], "additionalProperties": false})
        }
    };
    json!({"title": name, "oneOf": variants.iter().map(form).collect::<Vec<_>>()})
}
