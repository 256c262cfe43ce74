//! Requests that may be repeated at no cost: rule V7 of `docs/protocol/inputs.md`.
//!
//! A caller that has had no answer cannot tell whether its request was signed. To sign it again would
//! use quota, and to compare it with earlier sheets would show everybody which values have not changed.
//! So the caller names the request, and the name is synced with its sheets. A repeat signs nothing.
//!
//! A folder can be lost, so the sheets' salt also has a [`NameMark`]. By that, any other folder of the party knows
//! them once it has taken them back.

use crate::sheet::{SheetWithValues, Subject};
use bulkhead_primitives::{Digest, SecretKey, Window};
use bulkhead_protocol::sheet::SheetId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The indexes of a request's orders or posts, by the sheet that carries them.
pub(crate) type OrdersBySheet = BTreeMap<SheetId, Vec<usize>>;

/// A caller's own name for one request of one round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestName(Digest);

impl RequestName {
    /// Any bytes will do, of any length. Only their hash is kept.
    pub fn new(name: impl AsRef<[u8]>) -> Self {
        Self(Digest::of("name of a request", name.as_ref()))
    }

    /// That of the same request, when it is signed again because it came too late for this window.
    pub(crate) fn after(self, window: Window) -> Self {
        Self(Digest::of("name of a late request", &(self.0, window)))
    }

    /// One that only a request with this name and these contents has.
    pub(crate) fn with(self, contents: &impl Serialize) -> Self {
        Self(Digest::of("name of an equal request", &(self.0, contents)))
    }
}

/// A request's name, and what the request is about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Naming {
    pub name: RequestName,
    /// Covers what is public of each order, and none of its values.
    subjects: Digest,
}

impl Naming {
    /// `subjects` has each order's subject, and whether it withdraws.
    pub(crate) fn new(
        name: RequestName,
        window: Window,
        subjects: impl Iterator<Item = (Subject, bool)>,
    ) -> Self {
        let subjects = Digest::of("subjects of a request", &(window, Vec::from_iter(subjects)));
        Self { name, subjects }
    }

    /// For a request that does something else with the same subjects.
    pub(crate) fn of_kind(self, kind: &str) -> Self {
        let subjects = Digest::of("kind of a request", &(self.subjects, kind));
        Self { subjects, ..self }
    }

    pub(crate) fn under(self, name: RequestName) -> Self {
        Self { name, ..self }
    }

    /// Whether a request of this name can be a repeat of `first`.
    pub fn can_repeat(&self, first: &NamedRequest) -> bool {
        // Otherwise the first one's tickets would tell of bids that this one has not made.
        self.subjects == first.naming.subjects
    }
}

/// A key by which the second half of a salt follows from the first, which stays random. Only the party can work it
/// out, so nobody else can tell whether a sheet has a name, or test a guess of it.
#[derive(Clone, Copy)]
pub(crate) struct NameMark(Digest);

impl NameMark {
    pub fn new(naming: Naming, key: &SecretKey) -> Self {
        Self(Digest::of("mark of a name", &(key.expose_seed(), naming)))
    }

    pub fn put_on(self, mut salt: [u8; 16]) -> [u8; 16] {
        let (random, tag) = salt.split_at_mut(8);
        tag.copy_from_slice(&Digest::of("marked salt", &(self.0, &*random)).0[..8]);
        salt
    }

    pub fn is_on(self, salt: [u8; 16]) -> bool {
        self.put_on(salt) == salt
    }

    /// Which of these sheets carry a request with this mark, if they carry all its subjects.
    pub fn find<'a>(
        self,
        sheets: impl Iterator<Item = &'a Arc<SheetWithValues>>,
        subjects: impl Iterator<Item = Subject>,
    ) -> Option<OrdersBySheet> {
        let mut sheet_of = BTreeMap::new();
        let mut marked = Vec::from_iter(sheets.filter(|it| self.is_on(it.sheet.header.salt)));
        // A later key signs a sheet again only once it is struck.
        marked.sort_by_key(|it| it.sheet.header.later_key().is_some());
        for sheet in marked {
            sheet_of.extend(sheet.versions().map(|(subject, _)| (subject, sheet.id)));
        }
        let mut orders_by_sheet = OrdersBySheet::new();
        for (order, subject) in subjects.enumerate() {
            let orders = orders_by_sheet.entry(*sheet_of.get(&subject)?);
            orders.or_default().push(order);
        }
        (!orders_by_sheet.is_empty()).then_some(orders_by_sheet)
    }
}

/// What became of the first request of a name.
#[derive(Serialize, Deserialize)]
pub struct NamedRequest {
    pub naming: Naming,
    /// The sheets that were signed for it.
    pub fresh: Vec<SheetId>,
    pub orders_by_sheet: OrdersBySheet,
}

/// The named requests of the rounds that matter.
#[derive(Default, Clone)]
pub(crate) struct Names {
    signed: BTreeMap<u64, BTreeMap<RequestName, Arc<NamedRequest>>>,
}

impl Names {
    pub fn remember(&mut self, round: u64, request: &Arc<NamedRequest>) {
        let names = self.signed.entry(round).or_default();
        names.insert(request.naming.name, request.clone());
    }

    pub fn get(&self, round: u64, name: RequestName) -> Option<&Arc<NamedRequest>> {
        self.signed.get(&round)?.get(&name)
    }

    pub fn forget_before(&mut self, round: u64) {
        self.signed = self.signed.split_off(&round);
    }
}
