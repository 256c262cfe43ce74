//! Sheets that have no value: they withdraw, or only replace others.

use super::signer::Signer;
use crate::{
    bidding::context::Rejection,
    sheet::{Origin, SheetWithValues, Subject},
};
use bulkhead_primitives::{SeedEpoch, Window};
use bulkhead_protocol::{
    posting::Posting,
    series::{Series, Tombstone},
    sheet::{Bid, Header},
};
use bytes::Bytes;
use std::{collections::BTreeSet, iter, sync::Arc};

/// What a party says of a whole window.
pub(crate) enum Notice {
    /// It withdraws all its bids.
    Floor,
    /// None of its former keys' sheets is to count.
    Disowning,
    Tombstones(Vec<Tombstone>),
}

/// `chosen` is the origin of a sheet in which we choose a version.
pub(in crate::bidding) fn sign_notice(
    signer: &mut Signer,
    window: Window,
    epoch: SeedEpoch,
    notice: &Notice,
    chosen: Origin,
) -> Result<(), Rejection> {
    let mut series = Series::default();
    let mut subjects = BTreeSet::new();
    let mut origin = Origin::Given;
    match notice {
        Notice::Floor => {
            let signed = signer.register.of(window);
            let floor = signer.version_after(signed.highest_bid_version, iter::empty());
            series.floor = floor.ok_or_else(Rejection::out_of_versions)?;
            // The floor would take back an amendment of a load's terms, and so revive the terms themselves.
            let inputs = &signer.program.form.inputs;
            let party = signer.me.party;
            let may_post = signer.program.form.may_post(party);
            for (auction, input, slot) in signed.slots() {
                if may_post && inputs[usize::from(input)].may_come_from_poster(party) {
                    subjects.insert(Subject::Slot(auction, input, slot));
                }
            }
            origin = chosen;
        }
        Notice::Disowning => series.disowns = true,
        Notice::Tombstones(tombstones) => series.tombstones.clone_from(tombstones),
    }
    let mut header = signer.header(window, epoch);
    header.set_series(series);
    let sheet = sign(signer, header, &subjects, origin);
    signer.carries(sheet.id, []);
    Ok(())
}

/// Withdraws each of these under a new version, unless it has none left.
pub(in crate::bidding) fn sign(
    signer: &mut Signer,
    mut header: Header,
    subjects: &BTreeSet<Subject>,
    origin: Origin,
) -> Arc<SheetWithValues> {
    let window = header.shard.window;
    let register = signer.register;
    for subject in subjects {
        match *subject {
            Subject::Slot(auction, input, slot) => {
                let version = signer.next_in_slot(window, (auction, input, slot), 0);
                header.bids.extend(version.map(|version| Bid {
                    auction,
                    input,
                    slot,
                    version,
                    withdrawn: true,
                }));
            }
            Subject::Posting(reference) => {
                let highest = register.highest_posting_version(window, reference);
                let signed = register.of(window).postings(reference).iter();
                let version = signer.version_after(highest, signed.map(|(it, _)| it.version));
                header.postings.extend(version.map(|version| Posting {
                    reference,
                    version,
                    parameters: None,
                }));
            }
            Subject::Terms(_) | Subject::Floor | Subject::Plan => {}
        }
    }
    signer.name_key_if_later(&mut header);
    let values = vec![None; header.bids.len()];
    signer.sign(header, Bytes::new(), values, origin)
}
