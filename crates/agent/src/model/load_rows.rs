//! A request to post or cancel loads: reading its rows, and finding every one that is wrong in itself.

use super::{
    bids::canonical_value,
    load_orders::Terms,
    loads::{Load, Span},
    networks, orders,
    problem::{Complaint, Problem},
    references::{self, Spellings},
};
use bulkhead_client::{NewLoad as Offer, Post};
use bulkhead_language::{
    interface::{Interface, Shape},
    table::{self, Parsed, Rows},
};
use bulkhead_primitives::{Party, Time};
use bulkhead_protocol::{load::Reference, network::NetworkName};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::collections::{BTreeMap, BTreeSet};
use utoipa::ToSchema;

const DAY_SECONDS: u64 = 24 * 60 * 60;

/// A load, a change to it, or its cancellation.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewLoad {
    reference: GivenReference,
    /// As the program's `posted_parameters` says.
    parameters: Option<Value>,
    /// The poster's own inputs by name, such as its secret terms. A change must give them again.
    #[serde(default)]
    #[schema(value_type = Object)]
    inputs: Map<String, Value>,
    /// As the query's `network`, which it overrides.
    network: Option<String>,
    /// Instead of parameters. Leaving those out is not enough, lest a slip cancel a load.
    #[serde(default)]
    withdraw: bool,
}

/// The poster's own name for a load, such as `PO-4711`. A number stands for its digits.
#[derive(Deserialize, ToSchema)]
#[serde(
    untagged,
    expecting = "expected text or a whole number as the reference"
)]
pub enum GivenReference {
    Text(String),
    Number(u64),
}

/// What is posted under one reference.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LoadBody {
    /// As the program's `posted_parameters` says.
    pub parameters: Value,
    /// The poster's own inputs by name, such as its secret terms. A change must give them again.
    #[serde(default)]
    #[schema(value_type = Object)]
    pub inputs: Map<String, Value>,
    /// As the query's `network`, which it overrides.
    pub network: Option<String>,
}

/// Whom a row offers its load to.
#[derive(Clone, PartialEq, Serialize)]
enum Audience {
    /// As the last load under its reference was, or else to all. So no slip shows a private load to all.
    AsBefore,
    All,
    Network(NetworkName),
}

impl Audience {
    fn of(network: Option<&str>) -> Result<Self, String> {
        match network {
            None => Ok(Self::AsBefore),
            Some("") => Ok(Self::All),
            Some(name) => networks::name(name).map(Self::Network),
        }
    }
}

/// One row of a request, as the agent has understood it.
#[derive(Clone, Serialize)]
pub struct Row {
    pub(super) row: usize,
    pub(super) reference: Reference,
    /// `None` cancels.
    parameters: Option<Value>,
    inputs: Map<String, Value>,
    /// As far as it is stated.
    #[serde(skip)]
    pub(super) span: Span,
    #[serde(skip)]
    audience: Audience,
    /// Its parameters and terms, as the client takes them.
    #[serde(skip)]
    offer: Option<Offer>,
}

/// What the caller has said that it means.
#[derive(Clone, Default, Serialize)]
pub struct Intent {
    /// The ids of the ended loads to tender again.
    pub again: BTreeSet<u64>,
    /// A date in the past or an amount of zero is no slip.
    pub is_unusual: bool,
    /// The request is about one load alone, so it is no old file.
    pub is_single: bool,
    /// A row may change a live load.
    pub may_replace: bool,
    /// A row may take back a cancellation that is not listed yet. None of a file may, since it can be older than that.
    #[serde(skip)]
    pub may_revive: bool,
    /// What a row's span leaves out is not the live load's, but the default.
    pub has_whole_spans: bool,
}

#[derive(Clone)]
pub struct Request {
    pub rows: Vec<Row>,
    pub(super) intent: Intent,
}

impl Intent {
    /// For rows that the planner makes of loads.
    pub(super) fn of_whole_loads(again: BTreeSet<u64>) -> Self {
        Self {
            again,
            is_unusual: true,
            is_single: false,
            may_replace: true,
            may_revive: true,
            has_whole_spans: true,
        }
    }

    pub(super) fn may_change(&self) -> bool {
        self.is_single || self.may_replace
    }
}

impl From<GivenReference> for String {
    fn from(reference: GivenReference) -> Self {
        match reference {
            GivenReference::Text(text) => text,
            GivenReference::Number(number) => number.to_string(),
        }
    }
}

pub fn read(
    text: &[u8],
    is_csv: bool,
    interface: &Interface,
) -> Result<Parsed<table::Posting>, Problem> {
    if is_csv {
        orders::check_lines(text, "loads")?;
        return table::postings(text, interface).map_err(Problem::invalid);
    }
    let read = |load: NewLoad| {
        if load.withdraw == load.parameters.is_some() {
            return Err("give either `parameters` or `\"withdraw\": true`".into());
        }
        Ok(table::Posting {
            reference: load.reference.into(),
            parameters: load.parameters,
            inputs: load.inputs,
            network: load.network,
        })
    };
    let rows = orders::json_rows(text, "loads")?.into_iter();
    Ok(Vec::from_iter(rows.map(|(row, load)| (row, load.and_then(read)))).into())
}

impl Row {
    pub(super) fn cancelling(row: usize, reference: Reference) -> Self {
        Self {
            row,
            reference,
            parameters: None,
            inputs: Map::new(),
            span: Span::default(),
            audience: Audience::AsBefore,
            offer: None,
        }
    }

    /// The one that would post a load again, with these terms.
    pub(super) fn like(
        row: usize,
        load: &Load,
        inputs: Terms,
        interface: &Interface,
        party: Party,
    ) -> Result<Self, String> {
        let posting = table::Posting {
            reference: load.reference.to_string(),
            parameters: Some(load.parameters.clone()),
            inputs,
            network: None,
        };
        Ok(Self {
            // Both stay as they are stored, whatever would be made of their text today.
            reference: load.reference.clone(),
            audience: (load.network.clone()).map_or(Audience::All, Audience::Network),
            ..Self::of(row, posting, &load.span, interface, party)?
        })
    }

    fn of(
        row: usize,
        posting: table::Posting,
        span: &Span,
        interface: &Interface,
        party: Party,
    ) -> Result<Self, String> {
        let mut read = Self::cancelling(row, references::read(&posting.reference)?);
        let Some(parameters) = posting.parameters else {
            return Ok(read);
        };
        span.check_under(interface)?;
        let mut flaws = Vec::new();
        let words = interface.posted_from_json(party, &parameters);
        let words = words.map_err(|mismatch| flaws.push(mismatch.to_string()));
        let mut inputs = BTreeMap::new();
        for (name, value) in posting.inputs {
            let index = interface.input_named(&name)?;
            if let Err(mismatch) =
                interface.from_json(&interface.inputs[usize::from(index)].shape, &value)
            {
                flaws.push(mismatch.within(name).to_string());
            } else if !interface.posted_inputs().any(|it| it.name == name) {
                flaws.push(format!(
                    "`{name}` cannot go with a load, so give it in the load's auction"
                ));
            } else {
                let canonical = canonical_value(interface, index, &value);
                read.inputs.insert(name, canonical.unwrap_or_default());
                inputs.insert(index, value);
            }
        }
        let (Ok(parameters), true) = (words, flaws.is_empty()) else {
            return Err(flaws.join("; "));
        };
        read.parameters = Some(interface.posted_to_json(&parameters));
        read.audience = Audience::of(posting.network.as_deref())?;
        read.span = span.clone();
        read.offer = Some(Offer {
            parameters,
            inputs,
            ..Offer::default()
        });
        Ok(read)
    }

    pub(super) fn cancels(&self) -> bool {
        self.offer.is_none()
    }

    /// The network that it names, if it names one.
    pub fn named_network(&mut self) -> Option<&mut NetworkName> {
        match &mut self.audience {
            Audience::Network(name) => Some(name),
            Audience::AsBefore | Audience::All => None,
        }
    }

    pub(super) fn keeps_network(&self) -> bool {
        self.audience == Audience::AsBefore
    }

    /// `last` is the last load under its reference.
    pub(super) fn network(&self, last: Option<&Load>) -> Option<NetworkName> {
        match &self.audience {
            _ if self.cancels() => None,
            Audience::AsBefore => last?.network.clone(),
            Audience::All => None,
            Audience::Network(name) => Some(name.clone()),
        }
    }

    pub(super) fn post(&self, span: &Span, network: Option<NetworkName>) -> Result<Post, String> {
        let reference = self.reference.clone();
        let Some(offer) = self.offer.clone() else {
            return Ok(Post::cancel(reference));
        };
        let offer = Offer {
            network,
            first_round: span.first_round,
            every: span.every,
            last_round: span.last_round,
            expires: span.expiry()?,
            ..offer
        };
        Ok(Post::of(reference, offer))
    }

    /// As far as this folder can read them.
    pub(super) fn differs_from(&self, terms: &Map<String, Value>) -> bool {
        let is_kept =
            |(name, term): (&String, &Value)| term.is_null() || self.inputs.get(name) == Some(term);
        !terms.iter().all(is_kept) || !self.inputs.keys().all(|it| terms.contains_key(it))
    }

    /// A load that is known only by its award has its poster among them too, and an old one may have none.
    pub(super) fn has_parameters_of(&self, load: &Load) -> bool {
        let own = self.parameters.as_ref().and_then(Value::as_object);
        let has = |(name, value): (&String, &Value)| load.parameters[name] == *value;
        load.parameters.is_null() || own.is_some_and(|own| own.iter().all(has))
    }

    pub(super) fn complaint(&self, error: String) -> Complaint {
        Complaint {
            row: self.row,
            error,
        }
    }

    /// What is well formed, and yet often a slip.
    pub(super) fn oddities(&self, interface: &Interface, yesterday: &str) -> Vec<Complaint> {
        let Some(parameters) = &self.parameters else {
            return Vec::new();
        };
        let mut found = oddities("", &interface.posted_shape(), parameters, yesterday);
        for input in interface.posted_inputs() {
            if let Some(value) = self.inputs.get(&input.name) {
                found.extend(oddities(&input.name, &input.shape, value, yesterday));
            }
        }
        let complain = |oddity| self.complaint(format!("in load {}, {oddity}", self.reference));
        found.into_iter().map(complain).collect()
    }
}

impl Request {
    /// Or else each row that is wrong, and why. That needs no operator.
    pub fn of(
        rows: Rows<(table::Posting, Span)>,
        intent: Intent,
        interface: &Interface,
        party: Party,
    ) -> Result<Self, Problem> {
        let mut taken = BTreeMap::new();
        let mut checked = Vec::new();
        let mut complaints = Vec::new();
        for (row, posting) in rows {
            let read =
                posting.and_then(|(posting, span)| Row::of(row, posting, &span, interface, party));
            let read = read.and_then(|it| match taken.insert(it.reference.clone(), row) {
                Some(earlier) => Err(format!("row {earlier} has the same reference")),
                None => Ok(it),
            });
            match read {
                Ok(read) => checked.push(read),
                Err(error) => complaints.push(Complaint { row, error }),
            }
        }
        if !complaints.is_empty() {
            return Err(Problem::in_rows("load", complaints));
        }
        Ok(Self {
            rows: checked,
            intent,
        })
    }

    pub fn cancelling(references: impl Iterator<Item = Reference>) -> Self {
        let rows = references
            .enumerate()
            .map(|(row, it)| Row::cancelling(row, it));
        Self {
            rows: rows.collect(),
            intent: Intent::default(),
        }
    }

    pub fn references(&self) -> impl Iterator<Item = &Reference> {
        self.rows.iter().map(|it| &it.reference)
    }

    pub fn cancelled(&self) -> BTreeSet<&Reference> {
        let cancelling = self.rows.iter().filter(|it| it.cancels());
        cancelling.map(|it| &it.reference).collect()
    }

    /// Two requests that have the same ask for the same.
    pub(super) fn contents(&self) -> String {
        let rows = Vec::from_iter(self.rows.iter().map(|it| {
            let inputs = BTreeMap::from_iter(&it.inputs);
            (
                &it.reference,
                &it.parameters,
                inputs,
                &it.span,
                &it.audience,
            )
        }));
        serde_json::to_string(&(rows, &self.intent)).expect("all its keys are text")
    }

    /// A cancellation is for every load that its reference has become.
    pub(super) fn respelled(&self, spellings: &Spellings) -> Self {
        let mut request = self.clone();
        let mut others = Vec::new();
        for row in &mut request.rows {
            let twins = spellings.others(&row.reference).filter(|_| row.cancels());
            others.extend(twins.map(|it| Row::cancelling(row.row, it.clone())));
            row.reference = spellings.stored(&row.reference).clone();
        }
        request.rows.extend(others);
        request
    }

    pub(super) fn without(&self, references: &BTreeSet<&Reference>) -> Self {
        let mut request = self.clone();
        request
            .rows
            .retain(|it| !references.contains(&it.reference));
        request
    }
}

/// In UTC, as a date is written. Somewhere it is still that day.
pub(super) fn yesterday(now: Time) -> String {
    let seconds = (now.unix_micros / 1_000_000).saturating_sub(DAY_SECONDS);
    let time = jiff::Timestamp::from_second(seconds as i64).unwrap_or(jiff::Timestamp::MAX);
    time.strftime("%Y-%m-%d").to_string()
}

/// The dates that are past, and the amounts with a unit that are zero. The agent knows no rule, so it
/// cannot say that they are wrong.
fn oddities(name: &str, shape: &Shape, value: &Value, yesterday: &str) -> Vec<String> {
    let text = value.as_str();
    let is_zero = *value == 0 || text.is_some_and(|it| it.chars().all(|it| "0.".contains(it)));
    match (shape, table::unit_of(shape)) {
        (Shape::Optional(inner), _) => oddities(name, inner, value, yesterday),
        (Shape::Record(fields), _) => fields
            .iter()
            .flat_map(|it| oddities(&it.name, &it.shape, &value[&it.name], yesterday))
            .collect(),
        (Shape::Date, _) => {
            let past = text.filter(|date| *date < yesterday);
            Vec::from_iter(past.map(|date| format!("`{name}` is {date}, which is past")))
        }
        (_, Some(unit)) if is_zero => vec![format!("`{name}` is 0 {unit}")],
        _ => Vec::new(),
    }
}
