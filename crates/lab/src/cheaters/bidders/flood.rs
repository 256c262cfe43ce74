//! Follows its sheet with many that are badly signed, are in another party's name, or are for no
//! auction. One is the very same sheet with a false signature.

use super::{ForgedBid, Rogue};
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::OperatorId;

const SHEETS: u64 = 30;

pub fn play(rogue: &mut Rogue, lines: Vec<ForgedBid>) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    let good = rogue.sheet(&lines);
    let mut twin = SheetWithValues {
        sheet: good.sheet.clone(),
        values: good.values.clone(),
        ..good
    };
    twin.sheet.signature.0[0] ^= 1;
    let mut sheets = vec![(good, rogue.everyone()), (twin, rogue.everyone())];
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
