//! What stopped workers' journals show of the books of one shard of a window.

use crate::{copies::starts_with, messages::Record};
use bulkhead_primitives::Roster;
use bulkhead_protocol::{seal::BookPrefix, sheet::Stamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The operator's own book and its copies of the others, as far as it has their sheets.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldBooks {
    pub sheets: Vec<Stamp>,
    /// As indexes into `sheets`.
    books: Vec<Vec<u32>>,
}

impl HeldBooks {
    pub fn of(journal: &[Bytes], roster: &Roster) -> Self {
        let mut sheets = Vec::new();
        let mut own = Vec::new();
        let mut copies = BTreeMap::<_, Vec<u32>>::new();
        for item in journal {
            let read = Record::unpack(item, |record, _| {
                match record {
                    Record::Sheet(sheet) => sheets.push(sheet.id_in(roster)),
                    Record::StampedSheet(sheet) => sheets.push(sheet.stamp_in(roster)),
                    Record::Book(indexes) => own.extend(indexes),
                    Record::Copy {
                        book,
                        start,
                        indexes,
                    } => {
                        let copy = copies.entry(book).or_default();
                        copy.truncate(start as usize);
                        copy.extend(indexes);
                    }
                    _ => {}
                }
                Some(())
            });
            // No intake opens on such a journal.
            if read.is_none() {
                return Self::default();
            }
        }
        let books = copies.into_values().chain([own]).collect();
        Self { sheets, books }
    }

    /// Adds what another of the operator's workers has.
    pub fn add(&mut self, other: Self) {
        let offset = self.sheets.len() as u32;
        self.sheets.extend(other.sheets);
        for book in other.books {
            self.books.push(book.iter().map(|it| it + offset).collect());
        }
    }

    /// Whether it has every sheet under a seal.
    pub fn has(&self, sealed: BookPrefix) -> bool {
        self.books.iter().any(|book| {
            let ids = book.iter().map_while(|it| self.sheets.get(*it as usize));
            starts_with(&Vec::from_iter(ids.copied()), sealed)
        })
    }
}
