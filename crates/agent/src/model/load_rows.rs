//! Reading postings from JSON and CSV, and finding every row that is wrong before any is signed.

use crate::{orders, problem::Problem};
use bulkhead_client::Post;
use bulkhead_language::{
    interface::Interface,
    table::{self, Parsed, Rows},
};
use bulkhead_primitives::Party;
use serde::Deserialize;
use serde_json::{Map, Value};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// An auction, a change to it, or its withdrawal.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewPosting {
    /// A number of the poster's own. A later posting with the same one, for the same round, replaces this.
    #[serde(deserialize_with = "crate::digits::number_or_string")]
    reference: u64,
    /// As the program's `posted_parameters` says.
    parameters: Option<Value>,
    /// The poster's own inputs by name, such as its secret terms. They are saved with this version of the posting
    /// alone, so a change must give them again.
    #[serde(default)]
    #[schema(value_type = Object)]
    inputs: Map<String, Value>,
    /// Instead of parameters. Leaving those out is not enough, lest a slip take a posting back.
    #[serde(default)]
    withdraw: bool,
}

/// What is posted under one reference.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PostingBody {
    /// As the program's `posted_parameters` says.
    pub parameters: Value,
    /// The poster's own inputs by name, such as its secret terms. They are saved with this version of the posting
    /// alone, so a change must give them again.
    #[serde(default)]
    #[schema(value_type = Object)]
    pub inputs: Map<String, Value>,
}

/// The rows as posts of `party`, or each row that is wrong and why.
pub fn check(
    rows: Rows<table::Posting>,
    interface: &Interface,
    party: Party,
) -> Result<Vec<Post>, Vec<(usize, String)>> {
    let mut taken = BTreeMap::new();
    let mut read = |row, posting: table::Posting| {
        if let Some(earlier) = taken.insert(posting.reference, row) {
            return Err(format!("row {earlier} has the same reference"));
        }
        let mut post = Post::withdrawal(posting.reference);
        let mut flaws = Vec::new();
        if let Some(parameters) = posting.parameters {
            match interface.posted_from_json(party, &parameters) {
                Ok(words) => post.parameters = Some(words),
                Err(mismatch) => flaws.push(mismatch.to_string()),
            }
        }
        for (name, value) in posting.inputs {
            let index = interface.input_named(&name)?;
            let shape = &interface.inputs[usize::from(index)].shape;
            if let Err(mismatch) = interface.from_json(shape, &value) {
                flaws.push(mismatch.within(name).to_string());
            }
            post.inputs.insert(index, value);
        }
        if flaws.is_empty() {
            Ok(post)
        } else {
            Err(flaws.join("; "))
        }
    };
    let mut posts = Vec::new();
    let mut complaints = Vec::new();
    for (row, posting) in rows {
        match posting.and_then(|posting| read(row, posting)) {
            Ok(post) => posts.push(post),
            Err(error) => complaints.push((row, error)),
        }
    }
    if complaints.is_empty() {
        Ok(posts)
    } else {
        Err(complaints)
    }
}

pub fn read(
    text: &[u8],
    is_csv: bool,
    interface: &Interface,
) -> Result<Parsed<table::Posting>, Problem> {
    if is_csv {
        from_csv(text, interface)
    } else {
        Ok(from_json(text)?.into())
    }
}

pub fn from_json(text: &[u8]) -> Result<Rows<table::Posting>, Problem> {
    let read = |posting: NewPosting| {
        if posting.withdraw == posting.parameters.is_some() {
            return Err("give either `parameters` or `\"withdraw\": true`".into());
        }
        Ok(table::Posting {
            reference: posting.reference,
            parameters: posting.parameters,
            inputs: posting.inputs,
        })
    };
    let rows = orders::json_rows(text, "postings")?.into_iter();
    Ok(rows
        .map(|(row, posting)| (row, posting.and_then(read)))
        .collect())
}

pub fn from_csv(text: &[u8], interface: &Interface) -> Result<Parsed<table::Posting>, Problem> {
    orders::check_lines(text, "postings")?;
    table::postings(text, interface).map_err(Problem::invalid)
}
