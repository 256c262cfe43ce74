//! A request to post or cancel loads: reading its rows, and finding every one that is wrong before any is signed.

use super::{
    bids::canonical_value,
    loads::{Effect, Load, LoadState, Loads, Span, UnlistedRows},
    networks, orders,
    problem::{Complaint, Doubt, Kind, Problem},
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
#[derive(Clone, PartialEq)]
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

    fn network(&self, last: Option<&Load>) -> Option<NetworkName> {
        match self {
            Self::AsBefore => last?.network.clone(),
            Self::All => None,
            Self::Network(name) => Some(name.clone()),
        }
    }
}

/// One row of a request, as the agent has understood it.
#[derive(Clone, Serialize)]
pub struct Row {
    row: usize,
    reference: Reference,
    /// `None` cancels.
    parameters: Option<Value>,
    inputs: Map<String, Value>,
    #[serde(skip)]
    post: Post,
    #[serde(skip)]
    audience: Audience,
}

/// What the caller has said that it means.
#[derive(Default)]
pub struct Intent {
    /// The ids of the ended loads to tender again.
    pub again: BTreeSet<u64>,
    /// A date in the past or an amount of zero is no slip.
    pub is_unusual: bool,
    /// The request is about one load alone. To post that undoes a cancellation that is not listed yet.
    pub is_single: bool,
    /// A row may change a live load. Otherwise a file that is sent again would undo whatever was changed since.
    pub may_replace: bool,
    /// A network that has nobody in it is taken for a slip.
    pub needs_members: bool,
}

pub struct Request {
    pub rows: Vec<Row>,
    intent: Intent,
}

/// What to sign for a request.
#[derive(Default)]
pub struct Plan {
    pub posts: Vec<Post>,
    /// The number of each one's row.
    pub rows: Vec<usize>,
    /// The last listing that has been allowed for.
    pub seen: u64,
    /// How many of the references have no live load.
    pub new: usize,
    /// The references that are passed over.
    pub ended: Vec<Reference>,
    pub notes: Vec<String>,
}

impl From<GivenReference> for String {
    fn from(reference: GivenReference) -> Self {
        match reference {
            GivenReference::Text(text) => text,
            GivenReference::Number(number) => number.to_string(),
        }
    }
}

/// A spreadsheet or a form may add spaces, which must not make another load of the same freight.
pub fn reference(text: &str) -> Result<Reference, String> {
    Reference::new(text.trim()).map_err(|flaw| flaw.to_string())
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

impl Load {
    /// The row that would post it again, with these inputs.
    pub fn row_with(&self, inputs: Map<String, Value>) -> (table::Posting, Span) {
        let posting = table::Posting {
            reference: self.reference.to_string(),
            parameters: Some(self.parameters.clone()),
            inputs,
            network: Some(self.network_text()),
        };
        (posting, self.span.clone())
    }
}

impl Span {
    fn expiry(&self) -> Result<Option<Time>, String> {
        let Some(text) = &self.expires else {
            return Ok(None);
        };
        let time = text.parse::<jiff::Timestamp>().ok();
        let micros = time.and_then(|it| it.as_microsecond().try_into().ok());
        let advice = "`expires` must be a time with its zone, such as 2027-01-12T18:00:00Z";
        Ok(Some(Time {
            unix_micros: micros.ok_or(advice)?,
        }))
    }

    pub fn check(&self) -> Result<(), String> {
        if self.last_round.is_some() && self.first_round > self.last_round {
            return Err("`first_round` is after `last_round`".into());
        }
        if self.every == Some(0) {
            return Err("`every` must be 1 or more".into());
        }
        self.expiry().map(drop)
    }

    /// Whoever asks for further runs under a rule that outputs some party may count on that party to end them.
    fn check_under(&self, interface: &Interface) -> Result<(), String> {
        let may_run_again = self.last_round > self.first_round
            || (self.last_round.is_none() && self.expires.is_some());
        let mut outputs = interface.outputs.iter();
        match outputs.find(|it| it.is_public() && it.is_party()) {
            Some(party) if may_run_again && interface.award_output().is_none() => Err(format!(
                "this rule does not say that `{}` is the winner, so a load can run only once. Leave out `last_round` \
                 and `expires`, or have the rule's next version output `awarded` to `operators`",
                party.name
            )),
            _ => Ok(()),
        }
    }
}

impl Row {
    fn cancelling(row: usize, reference: Reference) -> Self {
        Self {
            row,
            post: Post::cancel(reference.clone()),
            reference,
            parameters: None,
            inputs: Map::new(),
            audience: Audience::AsBefore,
        }
    }

    fn of(
        row: usize,
        posting: table::Posting,
        span: &Span,
        interface: &Interface,
        party: Party,
    ) -> Result<Self, String> {
        let mut read = Self::cancelling(row, reference(&posting.reference)?);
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
        read.post.load = Some(Offer {
            network: None,
            parameters,
            inputs,
            first_round: span.first_round,
            every: span.every,
            last_round: span.last_round,
            expires: span.expiry()?,
        });
        Ok(read)
    }

    /// As far as this folder can read them.
    fn differs_from(&self, terms: &Map<String, Value>) -> bool {
        let is_kept =
            |(name, term): (&String, &Value)| term.is_null() || self.inputs.get(name) == Some(term);
        !terms.iter().all(is_kept) || !self.inputs.keys().all(|it| terms.contains_key(it))
    }

    /// A load that is known only by its award has its poster among them too, and an old one may have none.
    fn has_parameters_of(&self, load: &Load) -> bool {
        let own = self.parameters.as_ref().and_then(Value::as_object);
        let has = |(name, value): (&String, &Value)| load.parameters[name] == *value;
        load.parameters.is_null() || own.is_some_and(|own| own.iter().all(has))
    }

    fn complaint(&self, error: String) -> Complaint {
        Complaint {
            row: self.row,
            error,
        }
    }

    /// What is well formed, and yet often a slip.
    fn oddities(&self, interface: &Interface, yesterday: &str) -> Vec<Complaint> {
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

    pub fn needs_members(&self) -> bool {
        self.intent.needs_members
    }

    pub fn references(&self) -> impl Iterator<Item = &Reference> {
        self.rows.iter().map(|it| &it.reference)
    }

    /// Each row's number, and its post.
    pub fn all_posts(&self) -> (Vec<usize>, Vec<Post>) {
        self.rows.iter().map(|it| (it.row, it.post.clone())).unzip()
    }

    pub fn cancelled(&self) -> BTreeSet<&Reference> {
        let cancelling = self.rows.iter().filter(|it| it.parameters.is_none());
        cancelling.map(|it| &it.reference).collect()
    }

    /// The live loads that it may replace only with their like.
    pub fn guarded(&self, loads: &Loads, unlisted: &UnlistedRows) -> Vec<Load> {
        let Intent {
            again,
            is_single,
            may_replace,
            ..
        } = &self.intent;
        let posting = self
            .rows
            .iter()
            .filter(|it| it.parameters.is_some() && !is_single && !may_replace);
        let known = posting.filter_map(|it| loads.get(&it.reference, unlisted));
        let is_named = |load: &Load| load.id.is_some_and(|id| again.contains(&id));
        known
            .filter(|it| it.state.is_live() && !is_named(it))
            .collect()
    }

    /// A row for a live load is signed even if nothing in it is new, since nobody may learn whether its terms are.
    /// `terms` has those of each load that is [guarded](Self::guarded), with null for what another folder has sealed.
    pub fn plan(
        &self,
        loads: &Loads,
        unlisted: &UnlistedRows,
        terms: &BTreeMap<Reference, Map<String, Value>>,
        interface: &Interface,
        now: Time,
    ) -> Result<Plan, Problem> {
        let mut plan = Plan {
            seen: loads.listed,
            ..Plan::default()
        };
        let mut wrong = Vec::new();
        let mut odd = Vec::new();
        let mut changed = Vec::new();
        let mut unseen = 0;
        let yesterday = yesterday(now);
        let mut kept_private = 0;
        for row in &self.rows {
            let last = loads.get(&row.reference, unlisted);
            let network = row.audience.network(last.as_ref());
            if row.parameters.is_none() {
                let load = loads.find(&row.reference, unlisted)?;
                if !load.state.is_live() && load.state != LoadState::Draft {
                    plan.pass_over(
                        row,
                        format!("load {} has ended as `{}`", row.reference, load.state),
                    );
                    continue;
                }
            } else if let Some(doubt) = loads.doubt_by_loss(&row.reference, &self.intent.again) {
                let message = format!("nothing was sent: {doubt}");
                return Err(Problem::new(Kind::Conflict, message));
            } else if let Some(load) = last {
                let is_undone = self.intent.is_single && load.state.is_live();
                match load.effect_of_posting(&self.intent.again) {
                    Effect::New => plan.new += 1,
                    Effect::Replaces => match terms.get(&row.reference) {
                        Some(terms) if !row.has_parameters_of(&load) || row.differs_from(terms) => {
                            let reason = format!(
                                "load {} is live with other details or terms",
                                row.reference
                            );
                            changed.push(row.complaint(reason));
                        }
                        Some(_) if network != load.network => {
                            let reason =
                                format!("load {} is live for other carriers", row.reference);
                            changed.push(row.complaint(reason));
                        }
                        Some(terms) if terms.values().any(Value::is_null) && !load.pending => {
                            unseen += 1;
                            continue;
                        }
                        _ => {}
                    },
                    Effect::TendersAgain(_) if is_undone => {}
                    Effect::TendersAgain(reason) if self.intent.is_single => {
                        return Err(Problem::new(
                            Kind::Conflict,
                            format!("nothing was sent: {reason}"),
                        ));
                    }
                    // This is a file that is sent once more.
                    Effect::TendersAgain(reason) if row.has_parameters_of(&load) => {
                        plan.pass_over(row, reason);
                        continue;
                    }
                    Effect::TendersAgain(reason) => {
                        wrong.push(row.complaint(format!(
                            "{reason}. If this is other freight, use another reference"
                        )));
                    }
                }
            } else if loads.posted_earlier.contains(&row.reference)
                && !self.intent.again.contains(&0)
            {
                let reason = format!(
                    "load {} has run before the upgrade; to tender it again, give `again=0`",
                    row.reference
                );
                if self.intent.is_single {
                    return Err(Problem::new(
                        Kind::Conflict,
                        format!("nothing was sent: {reason}"),
                    ));
                }
                plan.pass_over(row, reason);
                continue;
            } else {
                plan.new += 1;
            }
            // If rounds are closed by hand, nothing else would tell before the next close.
            if row
                .post
                .load
                .as_ref()
                .is_some_and(|it| it.expires.is_some_and(|time| time < now))
            {
                wrong.push(row.complaint(format!("load {} has expired already", row.reference)));
            }
            odd.extend(row.oddities(interface, &yesterday));
            let mut post = row.post.clone();
            if let Some(load) = &mut post.load {
                kept_private +=
                    usize::from(network.is_some() && row.audience == Audience::AsBefore);
                load.network = network;
            }
            plan.posts.push(post);
            plan.rows.push(row.row);
        }
        if !wrong.is_empty() {
            return Err(Problem::in_rows("load", wrong));
        }
        if !changed.is_empty() {
            let reason = "nothing was sent, because it would change a live load";
            return Err(Problem::in_doubt(reason, [Doubt::Replace].into(), changed));
        }
        if kept_private > 0 {
            plan.notes.push(format!(
                "{kept_private} of its loads stay with the network that they had; to offer them to all, give an empty `network`"
            ));
        }
        if unseen > 0 {
            plan.notes.push(format!(
                "{unseen} of its loads are live with terms that another folder has sealed, and stay as they are; to replace them, give `replace=true`"
            ));
        }
        if !odd.is_empty() && !self.intent.is_unusual {
            let reason = "nothing was sent, because a load may be a slip";
            return Err(Problem::in_doubt(reason, [Doubt::Unusual].into(), odd));
        }
        if plan.ended.len() > 1 {
            plan.notes.push(format!(
                "so were {} more that have ended",
                plan.ended.len() - 1
            ));
        }
        Ok(plan)
    }
}

impl Plan {
    fn pass_over(&mut self, row: &Row, reason: String) {
        if self.ended.is_empty() {
            self.notes
                .push(format!("a row was passed over, since {reason}"));
        }
        self.ended.push(row.reference.clone());
    }
}

/// In UTC, as a date is written. Somewhere it is still that day.
fn yesterday(now: Time) -> String {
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
