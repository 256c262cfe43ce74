//! A map from parties, whose copies share all that a change leaves alone.
//!
//! Every sheet looks its party up. A persistent tree of all the parties would miss the cache at most of its levels,
//! so the tree has *pages* of neighbouring numbers, and is small.

use bulkhead_primitives::Party;
use rpds::RedBlackTreeMapSync;

/// A change copies one page.
const PAGE_NUMBERS: u32 = 64;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct PartyMap<V> {
    pages: RedBlackTreeMapSync<u32, Page<V>>,
    len: usize,
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Page<V> {
    /// Of each entry's party, rising. They are searched apart from the entries, which are large.
    places: Vec<u16>,
    entries: Vec<(Party, V)>,
}

/// The party's page, and its place there. They are in the order of the parties.
fn address(party: Party) -> (u32, u16) {
    let offset = (party.number % PAGE_NUMBERS) as u8;
    let place = u16::from_be_bytes([offset, party.role]);
    (party.number / PAGE_NUMBERS, place)
}

impl<V: Clone> PartyMap<V> {
    pub fn new() -> Self {
        Self {
            pages: RedBlackTreeMapSync::new_sync(),
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, party: Party) -> Option<&V> {
        let (page, place) = address(party);
        let page = self.pages.get(&page)?;
        Some(&page.entries[page.places.binary_search(&place).ok()?].1)
    }

    pub fn insert(&mut self, party: Party, value: V) {
        let (number, place) = address(party);
        let Some(page) = self.pages.get_mut(&number) else {
            let page = Page {
                places: vec![place],
                entries: vec![(party, value)],
            };
            self.len += 1;
            return self.pages.insert_mut(number, page);
        };
        match page.places.binary_search(&place) {
            Ok(index) => page.entries[index].1 = value,
            Err(index) => {
                page.places.insert(index, place);
                page.entries.insert(index, (party, value));
                self.len += 1;
            }
        }
    }

    /// The parties with this number or a higher one, in order.
    pub fn starting_at(&self, number: u32) -> impl Iterator<Item = (&Party, &V)> {
        let pages = self.pages.range(number / PAGE_NUMBERS..);
        let entries = pages.flat_map(|(_, page)| &page.entries);
        let later = entries.skip_while(move |(party, _)| party.number < number);
        later.map(|(party, value)| (party, value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn it_is_an_ordered_map_whose_copies_keep_what_they_had() {
        let numbers = [64, 0, u32::MAX, 63, 65, 64, 1_000, 0, 128];
        let mut map = PartyMap::new();
        let mut model = BTreeMap::new();
        let mut copies = Vec::new();
        for (value, number) in numbers.into_iter().enumerate() {
            for role in [u8::MAX, 0] {
                map.insert(Party { number, role }, value);
                model.insert(Party { number, role }, value);
                copies.push((map.clone(), model.clone()));
            }
        }
        for (map, model) in copies {
            assert_eq!(map.len(), model.len());
            for number in numbers.into_iter().chain([1, 200]) {
                let party = Party { number, role: 0 };
                assert_eq!(map.get(party), model.get(&party));
                assert!(map.starting_at(number).eq(model.range(party..)));
            }
        }
    }
}
