//! The operators' [inbox](crate::inbox) keys, and the parcels that wait for them: rules K7 to K9.

use super::{Ledger, Rejection, is_next, require_now};
use crate::{
    genesis::NewEpoch,
    inbox::{INBOXES_AN_EPOCH_MAX, NewInbox, Parcel, Recipient, SignedParcels},
};
use bulkhead_primitives::{OperatorId, PublicKey, SeedEpoch, Signed};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub(super) type Inboxes = BTreeMap<OperatorId, Inbox>;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Inbox {
    serial: u32,
    /// `None` until the operator has started, as for a newcomer.
    key: Option<PublicKey>,
    keys_in_this_epoch: u32,
    parcels: BTreeMap<SeedEpoch, Parcel>,
}

impl Ledger {
    pub fn inbox_key(&self, operator: OperatorId) -> Option<&PublicKey> {
        self.state.inboxes.get(&operator)?.key.as_ref()
    }

    /// The parcels that the operator has not said that it has opened.
    pub fn parcels(&self, operator: OperatorId) -> impl Iterator<Item = (SeedEpoch, &Parcel)> {
        let inbox = self.state.inboxes.get(&operator).into_iter();
        inbox
            .flat_map(|it| &it.parcels)
            .map(|(epoch, it)| (*epoch, it))
    }

    /// What the operator must sign to make `key` its inbox key. `None` if it has to wait for the next epoch.
    pub fn next_inbox(&self, operator: OperatorId, key: &PublicKey) -> Option<NewInbox> {
        let inbox = self.state.inboxes.get(&operator);
        let new = NewInbox {
            serial: inbox.map_or(0, |it| it.serial).checked_add(1)?,
            next_epoch: self.next_epoch(),
            key: key.clone(),
        };
        self.allows_inbox(operator, &new).ok().map(|()| new)
    }

    /// Those for whom a ceremony among these participants must seal their seeds.
    pub fn recipients(&self, participants: &[OperatorId]) -> Vec<Recipient> {
        let recipient = |operator| {
            Some(Recipient {
                operator,
                inbox: self.inbox_key(operator)?.clone(),
                identity: self.roster.key(operator)?.clone(),
            })
        };
        let operators = self.roster.committee().operators();
        let absent = operators.filter(|it| !participants.contains(it));
        absent.filter_map(recipient).collect()
    }

    pub(super) fn allows_inbox(&self, signer: OperatorId, new: &NewInbox) -> Result<(), Rejection> {
        let inbox = self.state.inboxes.get(&signer);
        is_next(new.serial, inbox.map_or(0, |it| it.serial))?;
        // It would drop a parcel that its signer has not seen.
        if new.next_epoch != self.next_epoch() {
            return Err(Rejection::Superseded);
        }
        require_now(
            inbox.is_none_or(|it| it.keys_in_this_epoch < INBOXES_AN_EPOCH_MAX),
            "the operator has had too many inbox keys in this epoch",
        )
    }

    pub(super) fn allows_parcels(
        &self,
        new: &NewEpoch,
        signed: &SignedParcels,
    ) -> Result<(), Rejection> {
        let participants = Vec::from_iter(new.participants.iter().map(|(it, _)| *it));
        let sealed_to = signed.parcels.iter().map(|it| &it.to);
        // An operator erases its inbox key as soon as the ledger has the next.
        if sealed_to.ne(&self.recipients(&participants)) {
            return Err(Rejection::Superseded);
        }
        Ok(())
    }

    pub(super) fn add_inbox(&mut self, new: &Signed<NewInbox>) {
        let inbox = self.inbox_mut(new.signer);
        inbox.serial = new.statement.serial;
        inbox.key = Some(new.statement.key.clone());
        inbox.keys_in_this_epoch += 1;
        inbox.parcels.clear();
    }

    /// The ledger has just taken the epoch that these are of.
    pub(super) fn add_parcels(&mut self, signed: &SignedParcels) {
        // So an operator that never comes back does not fill the ledger.
        let needed: BTreeSet<_> = self.needed_epochs().collect();
        for inbox in Arc::make_mut(&mut self.state.inboxes).values_mut() {
            inbox.keys_in_this_epoch = 0;
            inbox.parcels.retain(|epoch, _| needed.contains(epoch));
        }
        let epoch = self.epoch();
        for parcel in &signed.parcels {
            let inbox = self.inbox_mut(parcel.to.operator);
            inbox.parcels.insert(epoch, parcel.clone());
        }
    }

    /// The place has a newcomer, who has none of the leaver's keys.
    pub(super) fn close_inbox(&mut self, operator: OperatorId) {
        let inbox = self.inbox_mut(operator);
        *inbox = Inbox {
            serial: inbox.serial,
            ..Inbox::default()
        };
    }

    fn inbox_mut(&mut self, operator: OperatorId) -> &mut Inbox {
        let inboxes = Arc::make_mut(&mut self.state.inboxes);
        inboxes.entry(operator).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::{ledger, operator_key, sign},
        genesis::SignedEpoch,
        ledger::Entry,
    };
    use bulkhead_primitives::{SecretKey, Statement};

    const ABSENT: OperatorId = OperatorId(6);

    fn new_inbox(ledger: &Ledger, number: u8) -> Option<Entry> {
        let new = ledger.next_inbox(ABSENT, SecretKey::from_seed(&[number; 32]).public())?;
        Some(Entry::Inbox(sign(ledger, ABSENT, new)))
    }

    /// Among operators 0 to 4.
    fn new_epoch(ledger: &Ledger) -> (SignedEpoch, SignedParcels) {
        let five = Vec::from_iter((0..5).map(OperatorId));
        let statement = NewEpoch {
            epoch: ledger.next_epoch(),
            participants: ledger.participants(five.clone()),
            seeds: Vec::new(),
        };
        let sign = |digest| {
            five.iter()
                .map(|it| operator_key(*it).sign(&digest))
                .collect()
        };
        let parcel = |to| Parcel {
            to,
            seeds: Vec::new(),
        };
        let parcels = Vec::from_iter(ledger.recipients(&five).into_iter().map(parcel));
        let parcels = SignedParcels {
            signatures: sign(SignedParcels::digest(&parcels, &statement, ledger.roster())),
            parcels,
        };
        let signatures = sign(statement.digest(&ledger.roster().id()));
        (
            SignedEpoch {
                statement,
                signatures,
            },
            parcels,
        )
    }

    fn renew(ledger: &mut Ledger) {
        let (seeds, parcels) = new_epoch(ledger);
        ledger.apply(&Entry::Epoch(seeds, parcels)).unwrap();
    }

    fn with_an_inbox() -> Ledger {
        let mut ledger = ledger(1);
        ledger.apply(&new_inbox(&ledger, 1).unwrap()).unwrap();
        ledger
    }

    #[test]
    fn new_seeds_need_the_signed_parcel_for_the_present_inbox() {
        let mut ledger = with_an_inbox();
        let (seeds, parcels) = new_epoch(&ledger);
        let mut unsigned = parcels.clone();
        unsigned.signatures.swap(0, 1);
        for spoilt in [SignedParcels::default(), unsigned] {
            assert!(ledger.apply(&Entry::Epoch(seeds.clone(), spoilt)).is_err());
        }
        ledger.apply(&new_inbox(&ledger, 2).unwrap()).unwrap();
        assert_eq!(
            ledger.apply(&Entry::Epoch(seeds, parcels)),
            Err(Rejection::Superseded)
        );
    }

    #[test]
    fn a_parcel_stays_until_its_owner_has_seen_it_or_no_window_needs_it() {
        let mut ledger = with_an_inbox();
        let early = new_inbox(&ledger, 2).unwrap();
        let epochs = |ledger: &Ledger| Vec::from_iter(ledger.parcels(ABSENT).map(|(it, _)| it));
        renew(&mut ledger);
        assert_eq!(ledger.apply(&early), Err(Rejection::Superseded));
        assert_eq!(epochs(&ledger), [1]);
        // No round has opened under epoch 1.
        renew(&mut ledger);
        assert_eq!(epochs(&ledger), [2]);
        ledger.apply(&new_inbox(&ledger, 2).unwrap()).unwrap();
        assert_eq!(epochs(&ledger), []);
    }

    #[test]
    fn an_operator_can_void_only_a_few_ceremonies_of_an_epoch() {
        let mut ledger = ledger(1);
        for number in 0..INBOXES_AN_EPOCH_MAX as u8 {
            ledger.apply(&new_inbox(&ledger, number).unwrap()).unwrap();
        }
        assert!(new_inbox(&ledger, 99).is_none());
        renew(&mut ledger);
        assert!(new_inbox(&ledger, 99).is_some());
    }
}
