//! What a standing bid says: where it bids, how much, and what counts as a win. All of it is in the
//! program's own types.

use crate::model::confirming::{CONFIRM, Confirming, WINNER, known_party};
use bulkhead_language::{
    date,
    interface::{Field, Interface, Output, Shape},
    scalar::Scalar,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{cell::LazyCell, collections::BTreeMap, ops::Deref};
use utoipa::ToSchema;

/// Each word is looked for in every auction of every round.
const SEARCH_BYTES_MAX: usize = 200;

/// A bid that the agent places in every round, in auctions that meet its limits.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StandingTerms {
    /// The program's name for this kind of bid.
    pub input: String,
    /// As the input's schema says.
    pub value: Value,
    /// Fields of the value that are rates, each with the parameter by which it is multiplied.
    #[serde(default)]
    pub times: BTreeMap<String, String>,
    /// By parameter. An auction must meet all of them. To bid in every auction, give `{}`.
    pub limits: BTreeMap<String, Limit>,
    /// Words that must each begin a word of some parameter that is a string, a variant, a date or a party, in any case.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub search: String,
    /// A time such as `2027-01-12T18:00:00Z`. Nothing is bid in a window that is due to close later.
    pub expires: String,
    /// The most auctions that may be won within the limits, in all rounds together.
    pub wins_max: u32,
    /// The public output that names the winner, or is true for it. The default is `winner`. With no such output, the
    /// party's awards are its wins.
    #[serde(default)]
    pub won_by: Option<String>,
    /// Whether it passes over the auctions that the rule says its value does not suit. Operators can then tell from where
    /// it bids what the value suits. Without this it bids there too, and cannot win there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only_suited: Option<bool>,
}

/// What one parameter may be. Every part that is given must hold.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Limit {
    /// For a number or a date.
    #[serde(skip_serializing_if = "Option::is_none")]
    min: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    max: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    one_of: Option<Vec<Value>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    none_of: Option<Vec<Value>>,
    /// For a string, in any case.
    #[serde(skip_serializing_if = "Option::is_none")]
    contains: Option<String>,
}

impl StandingTerms {
    /// The same terms with every value in the form that its schema gives, or what is wrong with them.
    pub fn checked(mut self, interface: &Interface) -> Result<Self, String> {
        let input = &interface.inputs[usize::from(interface.input_named(&self.input)?)];
        if self.input == CONFIRM && Confirming::of(interface).is_some() {
            return Err("a standing bid confirms its own bids by itself".into());
        }
        self.value = canonical(interface, &input.shape, &self.value)?;
        let parameter = |name: &str| {
            shape_of(&interface.parameters, name)
                .ok_or(format!("the program has no parameter `{name}`"))
        };
        for (name, limit) in &mut self.limits {
            let checked = limit.check(interface, parameter(name)?);
            checked.map_err(|flaw| format!("in the limit on `{name}`: {flaw}"))?;
        }
        for (field, factor) in &self.times {
            if field_of(&input.shape, field).and_then(places).is_none() {
                return Err(format!("`{}` has no number `{field}`", self.input));
            }
            if places(parameter(factor)?) != Some(0) {
                return Err(format!("`{factor}` is not a whole number"));
            }
        }
        // Anyone sees where a party bids. If a rate could overflow, a poster could try one factor
        // after another, and read the rate from where the bids stop.
        for parameters in self.extreme_factors(interface) {
            if self.value_for(interface, &parameters).is_none() {
                let advice = "a rate could come to more than its field holds; limit the parameter that it is multiplied by";
                return Err(advice.into());
            }
        }
        if self.search.len() > SEARCH_BYTES_MAX {
            return Err(format!("`search` may have {SEARCH_BYTES_MAX} bytes"));
        }
        if self.expiry_micros().is_none() {
            return Err("`expires` must be a time such as 2027-01-12T18:00:00Z".into());
        }
        self.won_by = winning_output(interface, self.won_by)?;
        Ok(self)
    }

    /// The lowest parameters that its rates may be multiplied by, and the highest.
    fn extreme_factors(&self, interface: &Interface) -> [Value; 2] {
        let mut lowest = json!({});
        let mut highest = json!({});
        for factor in self.times.values() {
            let Some(Shape::Scalar(scalar) | Shape::Quantity(scalar, _)) =
                shape_of(&interface.parameters, factor)
            else {
                continue;
            };
            let limit = self.limits.get(factor);
            let min = limit.and_then(|limit| limit.min.clone());
            let max = limit.and_then(|limit| limit.max.clone());
            lowest[factor] = min.unwrap_or(scalar.lowest().to_string().into());
            highest[factor] = max.unwrap_or(scalar.highest().to_string().into());
        }
        [lowest, highest]
    }

    /// Whether a loss uses up the cap as a win does. Operators see where a party bids, so that may depend only on wins
    /// that the rule tells them of.
    pub fn counts_losses(&self, interface: &Interface) -> bool {
        let award = interface.award_output().map(|it| &interface.outputs[it]);
        self.won_by.is_none() && !award.is_some_and(|it| it.is_party())
    }

    /// Since 1970.
    pub fn expiry_micros(&self) -> Option<u64> {
        let expiry: jiff::Timestamp = self.expires.parse().ok()?;
        expiry.as_microsecond().try_into().ok()
    }

    pub fn counts_the_same_as(&self, other: &Self) -> bool {
        self.input == other.input
            && self.limits == other.limits
            && self.search == other.search
            && self.won_by == other.won_by
    }

    pub fn bids_the_same_as(&self, other: &Self) -> bool {
        self.counts_the_same_as(other)
            && (&self.value, &self.times) == (&other.value, &other.times)
            && self.passes_over_unsuited() == other.passes_over_unsuited()
    }

    pub fn passes_over_unsuited(&self) -> bool {
        self.only_suited == Some(true)
    }

    pub fn covers(&self, interface: &Interface, parameters: &Value) -> bool {
        let found = LazyCell::new(|| searched_words(interface, parameters));
        self.covers_given(parameters, &Vec::from_iter(words(&self.search)), &found)
    }

    /// The same, given the [`words`] of its search and the auction's [`searched_words`].
    pub fn covers_given(
        &self,
        parameters: &Value,
        search: &[String],
        found: &impl Deref<Target = Vec<String>>,
    ) -> bool {
        let has = |wanted: &String| found.iter().any(|word| word.starts_with(wanted));
        let mut limits = self.limits.iter();
        limits.all(|(name, limit)| limit.admits(&parameters[name])) && search.iter().all(has)
    }

    /// The bid for one auction. `None` if a rate comes to more than its field holds.
    pub fn value_for(&self, interface: &Interface, parameters: &Value) -> Option<Value> {
        let input = &interface.inputs[usize::from(interface.input_named(&self.input).ok()?)];
        let mut value = self.value.clone();
        for (field, factor) in &self.times {
            let steps = rank(&value[field])?.checked_mul(rank(&parameters[factor])?)?;
            value[field] = match field_of(&input.shape, field)? {
                Shape::Quantity(_, measure) => measure.digits(steps).into(),
                _ => serde_json::Number::from_i128(steps)?.into(),
            };
        }
        canonical(interface, &input.shape, &value).ok()
    }
}

impl Limit {
    /// What it asks of a parameter, as in `is at least 200`.
    pub fn clauses(&self) -> Vec<String> {
        let any_of = |values: &Vec<Value>| Vec::from_iter(values.iter().map(bare)).join(" or ");
        let clauses = [
            self.min
                .as_ref()
                .map(|min| format!("is at least {}", bare(min))),
            self.max
                .as_ref()
                .map(|max| format!("is at most {}", bare(max))),
            self.one_of
                .as_ref()
                .map(|all| format!("is {}", any_of(all))),
            self.none_of
                .as_ref()
                .map(|all| format!("is not {}", any_of(all))),
            self.contains
                .as_ref()
                .map(|part| format!("contains \"{part}\"")),
        ];
        clauses.into_iter().flatten().collect()
    }

    fn check(&mut self, interface: &Interface, shape: &Shape) -> Result<(), String> {
        let is_ordered = places(shape).is_some() || *shape == Shape::Date;
        if (self.min.is_some() || self.max.is_some()) && !is_ordered {
            return Err("only a number or a date has a `min` and a `max`".into());
        }
        if self.contains.is_some() && !matches!(shape, Shape::Text(_)) {
            return Err("only a string has `contains`".into());
        }
        let ends = self.min.iter_mut().chain(&mut self.max);
        let listed = self.one_of.iter_mut().chain(&mut self.none_of).flatten();
        for value in ends.chain(listed) {
            *value = canonical(interface, shape, value)?;
        }
        Ok(())
    }

    fn admits(&self, value: &Value) -> bool {
        let has = |part: &String| {
            let text = value.as_str().unwrap_or_default();
            text.to_lowercase().contains(&part.to_lowercase())
        };
        self.min.as_ref().is_none_or(|min| rank(value) >= rank(min))
            && self.max.as_ref().is_none_or(|max| rank(value) <= rank(max))
            && self.one_of.as_ref().is_none_or(|all| all.contains(value))
            && self.none_of.as_ref().is_none_or(|all| !all.contains(value))
            && self.contains.as_ref().is_none_or(has)
    }
}

/// In lower case.
pub fn words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|it: char| it.is_whitespace() || it == ',');
    words.filter(|word| !word.is_empty()).map(str::to_lowercase)
}

/// The words of an auction that a search looks among.
pub fn searched_words(interface: &Interface, parameters: &Value) -> Vec<String> {
    let fields = interface.parameters.iter();
    let searched = fields.filter(|it| is_searched(&it.shape));
    let texts = searched.filter_map(|field| parameters[&field.name].as_str());
    texts.flat_map(words).collect()
}

/// Numbers have limits instead, though some are written as strings.
fn is_searched(shape: &Shape) -> bool {
    match shape {
        Shape::Optional(value) => is_searched(value),
        shape => places(shape).is_none(),
    }
}

/// The operators see how many bids follow a win, so those must not depend on a secret from them.
pub fn may_count_wins(interface: &Interface, output: &Output) -> bool {
    output.is_public() || known_party(interface, WINNER) == Some(output)
}

fn winning_output(interface: &Interface, named: Option<String>) -> Result<Option<String>, String> {
    let is_party = |shape: &Shape| matches!(shape, Shape::Member(_) | Shape::Scalar(Scalar::Party));
    let mut parties = Vec::new();
    let mut flags = Vec::new();
    for output in interface
        .outputs
        .iter()
        .filter(|it| may_count_wins(interface, it))
    {
        let shape = match &output.shape {
            Shape::Optional(value) => value,
            shape => shape,
        };
        if is_party(shape) {
            parties.push(output.name.clone());
        } else if *shape == Shape::Scalar(Scalar::Bool) {
            flags.push(output.name.clone());
        }
    }
    match named {
        // Whoever counted offers would miss what a backup wins.
        Some(name) if name != WINNER && Confirming::of(interface).is_some() => {
            Err(format!("under this rule only `{WINNER}` is final"))
        }
        Some(name) if parties.contains(&name) || flags.contains(&name) => Ok(Some(name)),
        Some(name) => Err(format!(
            "the program has no output `{name}` that is public, and a party or a bool"
        )),
        None if parties.iter().any(|it| it == WINNER) => Ok(Some(WINNER.into())),
        None if parties.is_empty() || interface.award_output().is_some() => Ok(None),
        None => Err(format!(
            "say in `won_by` which output names the winner: {}",
            parties.join(" or ")
        )),
    }
}

/// A value for a sentence, in which a string needs no quotes.
pub fn bare(value: &Value) -> String {
    value
        .as_str()
        .map_or_else(|| value.to_string(), String::from)
}

fn canonical(interface: &Interface, shape: &Shape, value: &Value) -> Result<Value, String> {
    let words = interface.from_json(shape, value);
    let words = words.map_err(|mismatch| mismatch.to_string())?;
    Ok(interface.words_to_json(shape, &words))
}

fn shape_of<'a>(fields: &'a [Field], name: &str) -> Option<&'a Shape> {
    Some(&fields.iter().find(|field| field.name == name)?.shape)
}

fn field_of<'a>(record: &'a Shape, name: &str) -> Option<&'a Shape> {
    match record {
        Shape::Record(fields) => shape_of(fields, name),
        _ => None,
    }
}

/// A number's decimal places. `None` for any other shape.
fn places(shape: &Shape) -> Option<u8> {
    match shape {
        Shape::Quantity(_, measure) => Some(measure.places),
        Shape::Scalar(Scalar::Bool | Scalar::Party) => None,
        Shape::Scalar(_) => Some(0),
        _ => None,
    }
}

/// A number in its smallest steps, or a date in days. It must be in its schema's form, which has
/// all its decimal places.
fn rank(value: &Value) -> Option<i128> {
    match value {
        Value::Number(number) => number.as_i128(),
        Value::String(text) if date::has_form(text) => date::parse(text).map(i128::from),
        Value::String(text) => text.replace('.', "").parse().ok(),
        _ => None,
    }
}
