//! Values as the outside world writes them.
//!
//! An integer is a number, a party is its name, and an optional is `null` or its value. Tuples,
//! arrays and lists are arrays. Records are objects, and so are tables, by party name.

use crate::{
    Value,
    interface::{Field, Interface, Shape},
    scalar::Scalar,
};
use bulkhead_primitives::Party;
use serde_json::Value as Json;

/// JSON that does not have the shape asked of it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{}expected {expected}, found {found}", if path.is_empty() { String::new() } else { format!("in `{path}`: ") })]
pub struct Mismatch {
    /// The fields and positions that lead there: `stops.2.miles`.
    pub path: String,
    pub expected: String,
    pub found: String,
}

impl Mismatch {
    const QUOTED_CHARS_MAX: usize = 40;

    fn new(expected: impl Into<String>, found: &Json) -> Self {
        let found = found
            .to_string()
            .chars()
            .take(Self::QUOTED_CHARS_MAX)
            .collect();
        Self {
            path: String::new(),
            expected: expected.into(),
            found,
        }
    }

    pub fn within(mut self, step: impl std::fmt::Display) -> Self {
        self.path = if self.path.is_empty() {
            step.to_string()
        } else {
            format!("{step}.{}", self.path)
        };
        self
    }
}

impl Interface {
    /// The columns of a bid or a parameter, as words.
    pub fn from_json(&self, shape: &Shape, json: &Json) -> Result<Vec<u64>, Mismatch> {
        let mut words = Vec::new();
        self.read(shape, json, &mut words)?;
        Ok(words)
    }

    /// The JSON of a value whose columns these are. Missing columns count as zero.
    pub fn to_json(&self, shape: &Shape, columns: &[Value]) -> Json {
        self.write(shape, &mut columns.iter())
    }

    /// As [`Self::to_json`], for a shape without lists.
    pub fn words_to_json(&self, shape: &Shape, words: &[u64]) -> Json {
        self.to_json(
            shape,
            &words.iter().copied().map(Value::Word).collect::<Vec<_>>(),
        )
    }

    /// All the parameters, as one record.
    pub fn parameter_shape(&self) -> Shape {
        Shape::Record(self.parameters.clone())
    }

    fn read(&self, shape: &Shape, json: &Json, words: &mut Vec<u64>) -> Result<(), Mismatch> {
        match shape {
            Shape::Scalar(Scalar::Bool) => {
                words.push(
                    json.as_bool()
                        .ok_or_else(|| Mismatch::new("true or false", json))?
                        .into(),
                );
            }
            Shape::Scalar(Scalar::Party) => words.push(self.read_party(None, json)?),
            Shape::Member(role) => words.push(self.read_party(Some(*role), json)?),
            Shape::Scalar(scalar) => {
                let number = json.as_number().and_then(|number| number.as_i128());
                let expected = || {
                    format!(
                        "a whole number from {} to {}",
                        scalar.lowest(),
                        scalar.highest()
                    )
                };
                let number = number.filter(|&number| scalar.holds(number));
                words.push(scalar.wrap(number.ok_or_else(|| Mismatch::new(expected(), json))?));
            }
            Shape::Optional(_) if json.is_null() => words.extend(shape.columns().iter().map(|_| 0)),
            Shape::Optional(value) => {
                words.push(1);
                self.read(value, json, words)?;
            }
            Shape::Tuple(parts) => self.read_sequence(parts.iter(), json, words)?,
            Shape::Array(item, length) => {
                self.read_sequence(std::iter::repeat_n(&**item, *length), json, words)?
            }
            Shape::Record(fields) => self.read_record(fields, json, words)?,
            Shape::List(_) | Shape::Table(_) => {
                return Err(Mismatch::new("a value of fixed size", json));
            }
        }
        Ok(())
    }

    fn read_party(&self, role: Option<u8>, json: &Json) -> Result<u64, Mismatch> {
        let party = json.as_str().and_then(|name| self.party_named(name));
        party
            .filter(|party| role.is_none_or(|role| role == party.role))
            .map(Party::to_word)
            .ok_or_else(|| {
                let example = self.party_name(Party {
                    role: role.unwrap_or(0),
                    number: 0,
                });
                Mismatch::new(format!("a party such as \"{example}\""), json)
            })
    }

    fn read_sequence<'a>(
        &self,
        parts: impl ExactSizeIterator<Item = &'a Shape>,
        json: &Json,
        words: &mut Vec<u64>,
    ) -> Result<(), Mismatch> {
        let items = json.as_array().filter(|items| items.len() == parts.len());
        let items = items
            .ok_or_else(|| Mismatch::new(format!("an array of {} values", parts.len()), json))?;
        parts
            .zip(items)
            .enumerate()
            .try_for_each(|(position, (part, item))| {
                self.read(part, item, words)
                    .map_err(|mismatch| mismatch.within(position))
            })
    }

    fn read_record(
        &self,
        fields: &[Field],
        json: &Json,
        words: &mut Vec<u64>,
    ) -> Result<(), Mismatch> {
        let is_field = |key: &String| fields.iter().any(|field| field.name == *key);
        let object = json
            .as_object()
            .filter(|object| object.keys().all(is_field))
            .ok_or_else(|| {
                let names: Vec<_> = fields.iter().map(|field| field.name.as_str()).collect();
                Mismatch::new(
                    format!("an object with just the fields ({})", names.join(", ")),
                    json,
                )
            })?;
        fields.iter().try_for_each(|Field { name, shape }| {
            self.read(shape, object.get(name).unwrap_or(&Json::Null), words)
                .map_err(|error| error.within(name))
        })
    }

    fn write(&self, shape: &Shape, columns: &mut dyn Iterator<Item = &Value>) -> Json {
        let mut word = || columns.next().map_or(0, Value::word);
        match shape {
            Shape::Scalar(Scalar::Bool) => (word() != 0).into(),
            Shape::Scalar(Scalar::Party) | Shape::Member(_) => {
                self.party_name(Party::from_word(word())).into()
            }
            Shape::Scalar(scalar @ Scalar::Signed(_)) => (scalar.number(word()) as i64).into(),
            Shape::Scalar(scalar) => (word() & scalar.mask()).into(),
            Shape::Optional(value) => {
                let present = word() != 0;
                let value = self.write(value, columns);
                if present { value } else { Json::Null }
            }
            Shape::Tuple(parts) => parts.iter().map(|part| self.write(part, columns)).collect(),
            Shape::Array(item, length) => (0..*length).map(|_| self.write(item, columns)).collect(),
            Shape::Record(fields) => fields
                .iter()
                .map(|field| (field.name.clone(), self.write(&field.shape, columns)))
                .collect(),
            Shape::List(row) => rows(shape, columns)
                .map(|mut cells| self.write(row, &mut cells))
                .collect(),
            Shape::Table(value) => rows(shape, columns)
                .map(|mut cells| {
                    let party = Party::from_word(cells.next().map_or(0, Value::word));
                    (self.party_name(party), self.write(value, &mut cells))
                })
                .collect(),
        }
    }
}

/// Takes a list's columns, and gives the cells of each row that is there.
fn rows<'a>(
    list: &Shape,
    columns: &mut dyn Iterator<Item = &'a Value>,
) -> impl Iterator<Item = std::vec::IntoIter<&'a Value>> + use<'a> {
    let flags = columns.next().map_or(&[][..], Value::rows);
    let columns: Vec<_> = columns
        .take(list.columns().len() - 1)
        .map(Value::rows)
        .collect();
    let cells = move |row: usize| {
        columns
            .iter()
            .filter_map(|column| column.get(row))
            .collect::<Vec<_>>()
    };
    (0..flags.len())
        .filter(|&row| flags[row].word() != 0)
        .map(move |row| cells(row).into_iter())
}
