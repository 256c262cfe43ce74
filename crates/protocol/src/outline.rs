//! Which loads a page of a listing has, without their parameters: rule D10 of `docs/protocol/inputs.md`.

use crate::{bidder::Listed, load::LoadId};
use bulkhead_primitives::AuctionId;
use serde::{Deserialize, Serialize};

/// A page's auctions and their loads. Both rise, so it gives only where either skips a number.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline(Vec<Stretch>);

/// Consecutive auctions, which are runs of consecutive loads or of none.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    auctions_skipped: AuctionId,
    loads_skipped: Option<LoadId>,
    length: u32,
}

impl Outline {
    pub fn of(page: &[Listed]) -> Self {
        let mut stretches = Vec::<Stretch>::new();
        let (mut next_auction, mut next_load) = (0, 0);
        for Listed { auction, load, .. } in page {
            let auctions_skipped = auction - next_auction;
            let loads_skipped = load.map(|id| id - next_load);
            match stretches.last_mut() {
                Some(last)
                    if auctions_skipped == 0
                        && loads_skipped == last.loads_skipped.and(Some(0)) =>
                {
                    last.length += 1;
                }
                _ => stretches.push(Stretch {
                    auctions_skipped,
                    loads_skipped,
                    length: 1,
                }),
            }
            next_auction = auction + 1;
            next_load = load.map_or(next_load, |id| id + 1);
        }
        Self(stretches)
    }

    /// `None` if there are more than so many, or a number is too large.
    pub fn entries(&self, length_max: usize) -> Option<Vec<(AuctionId, Option<LoadId>)>> {
        let mut entries = Vec::new();
        let (mut next_auction, mut next_load): (AuctionId, LoadId) = (0, 0);
        for stretch in &self.0 {
            if stretch.length as usize > length_max - entries.len() {
                return None;
            }
            let first = next_auction.checked_add(stretch.auctions_skipped)?;
            next_auction = first.checked_add(stretch.length)?;
            let mut loads = 0..0;
            if let Some(skipped) = stretch.loads_skipped {
                let first = next_load.checked_add(skipped)?;
                next_load = first.checked_add(stretch.length.into())?;
                loads = first..next_load;
            }
            entries.extend((first..next_auction).map(|auction| (auction, loads.next())));
        }
        Some(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bidder::Reach;

    fn outline(entries: &[(AuctionId, Option<LoadId>)]) -> Outline {
        let listed = |&(auction, load): &_| Listed {
            auction,
            load,
            parameters: Vec::new(),
            reach: Reach::Open,
        };
        Outline::of(&Vec::from_iter(entries.iter().map(listed)))
    }

    #[test]
    fn an_outline_gives_back_its_page_and_grows_only_with_the_gaps() {
        let loads = [
            None,
            None,
            Some(1),
            Some(2),
            Some(7),
            Some(8),
            None,
            Some(9),
        ];
        let entries = Vec::from_iter([0, 1, 2, 3, 4, 9, 10, 11].into_iter().zip(loads));
        assert_eq!(outline(&entries).entries(8), Some(entries.clone()));
        assert_eq!(outline(&entries).entries(7), None);
        let long = Vec::from_iter((5..5_000).zip((70..).map(Some)));
        assert_eq!(outline(&long).0.len(), 1);
    }

    #[test]
    fn numbers_that_overflow_are_refused() {
        for (auctions_skipped, loads_skipped) in [(u32::MAX, None), (0, Some(u64::MAX))] {
            let stretch = Stretch {
                auctions_skipped,
                loads_skipped,
                length: 2,
            };
            assert_eq!(Outline(vec![stretch]).entries(8), None);
        }
    }
}
