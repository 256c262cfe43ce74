//! All that a poster can ask of its loads, as it has asked it. Nothing here has been looked up yet, so an order can wait
//! for its turn, and be [planned](super::load_plan) again.

use super::{load_rows::Request, references::Spellings};
use bulkhead_client::{Asked, Basis, Order, RequestName};
use bulkhead_primitives::Window;
use bulkhead_protocol::load::Reference;
use serde_json::{Map, Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// By the name of the input. A value is null if this folder has not sealed it.
pub type Terms = Map<String, Value>;

pub enum LoadOrder {
    /// Posts, changes and cancels.
    Rows(Request),
    /// All the terms of one load.
    Terms(NewTerms),
    /// Bids for one of the poster's own inputs, by the numbers of a round's auctions.
    Bids(TermsBids),
    /// Posts those that are drafts.
    Resume(BTreeSet<Reference>),
    /// Signs again what this folder had sent for them, and has been undone.
    Restore(Undoing, BTreeSet<Reference>),
}

#[derive(Clone)]
pub struct NewTerms {
    pub reference: Reference,
    pub terms: Terms,
    /// They are meant for the open auction and for a waiting change alike, although those are different freight.
    pub is_unusual: bool,
}

pub struct TermsBids {
    pub window: Window,
    /// What the request itself rests on, if it is a click or a file.
    pub basis: Option<Basis>,
    pub bids: Vec<TermsBid>,
}

pub struct TermsBid {
    pub row: usize,
    /// `None` unless it takes the place of a term of one of the party's loads.
    pub reference: Option<Reference>,
    pub order: Order,
}

/// A request that undoes more than its caller means.
#[derive(Clone, Copy, PartialEq)]
pub enum Undoing {
    /// It withdraws changed terms, since those are bids.
    WithdrawAll,
    /// It voids all that the owner's own devices have sent too.
    Disown,
}

impl LoadOrder {
    pub fn references(&self) -> Vec<&Reference> {
        match self {
            Self::Rows(request) => request.references().collect(),
            Self::Terms(new) => vec![&new.reference],
            Self::Bids(terms) => terms.bids.iter().flat_map(|it| &it.reference).collect(),
            Self::Resume(references) | Self::Restore(_, references) => references.iter().collect(),
        }
    }

    pub fn cancelled(&self) -> BTreeSet<&Reference> {
        match self {
            Self::Rows(request) => request.cancelled(),
            _ => BTreeSet::new(),
        }
    }

    pub fn only_cancels(&self) -> bool {
        matches!(self, Self::Rows(request) if request.rows.iter().all(|it| it.cancels()))
    }

    /// What its name is bound to.
    pub fn asked(&self, name: RequestName) -> Asked {
        let of_kind = |kind, contents: Value| {
            let references = self.references().into_iter().map(|it| (it, false));
            Asked::of_loads(name, Some(kind), references, &contents.to_string())
        };
        match self {
            Self::Rows(request) => {
                let references = request.rows.iter().map(|it| (&it.reference, it.cancels()));
                Asked::of_loads(name, None, references, &request.contents())
            }
            Self::Terms(new) => {
                let terms = BTreeMap::from_iter(&new.terms);
                of_kind("terms", json!([new.reference, terms]))
            }
            Self::Bids(TermsBids { window, bids, .. }) => {
                let orders = Vec::from_iter(bids.iter().map(|it| it.order.clone()));
                Asked::of_bids(name, window.round, &orders)
            }
            Self::Resume(references) => of_kind("resume", json!(references)),
            Self::Restore(_, references) => of_kind("restore", json!(references)),
        }
    }

    /// With each reference as it is stored. `None` if that changes nothing.
    pub fn respelled(&self, spellings: &Spellings) -> Option<Self> {
        let stored = |it| spellings.stored(it).clone();
        match self {
            _ if spellings.is_empty() => None,
            Self::Rows(request) => Some(Self::Rows(request.respelled(spellings))),
            Self::Terms(new) => Some(Self::Terms(NewTerms {
                reference: stored(&new.reference),
                ..new.clone()
            })),
            Self::Resume(references) => Some(Self::Resume(references.iter().map(stored).collect())),
            // The agent has found these itself.
            Self::Bids(_) | Self::Restore(..) => None,
        }
    }

    /// What is left of it beside these references. `None` if nothing is.
    pub fn without(&self, done: &BTreeSet<&Reference>) -> Option<Self> {
        let is_left = |it: &&Reference| !done.contains(*it);
        let rest = match self {
            Self::Rows(request) => Self::Rows(request.without(done)),
            Self::Resume(all) => Self::Resume(all.iter().filter(is_left).cloned().collect()),
            Self::Terms(..) | Self::Bids(_) | Self::Restore(..) => return None,
        };
        (!rest.references().is_empty()).then_some(rest)
    }
}
