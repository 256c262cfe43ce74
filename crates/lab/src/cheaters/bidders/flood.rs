//! Follows its sheet with many that are badly signed, are in another party's name, or are for no
//! auction.

use super::{ForgedBid, Rogue};
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::OperatorId;

const SHEETS: u64 = 30;

pub fn play(rogue: &mut Rogue, lines: Vec<ForgedBid>) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    let mut sheets = vec![(rogue.sheet(&lines), rogue.everyone())];
    for number in 0..SHEETS {
        let mut bad = rogue.sheet(&lines);
        let header = &mut bad.sheet.header;
        match number % 3 {
            0 => {
                for bid in &mut header.bids {
                    bid.version += 1;
                }
            }
            1 => header.party.number ^= 1,
            _ => {
                for bid in &mut header.bids {
                    bid.auction += 1 << 20;
                }
            }
        }
        sheets.push((bad, rogue.everyone()));
    }
    tracing::info!(path = "cheated: flooded with bad sheets");
    sheets
}
