//! Our [inbox](bulkhead_protocol::inbox): opening the parcels of ceremonies that we have missed, and replacing
//! the key once it has been used. These are rules K8 and K9.

use super::ControlNode;
use crate::Error;
use bulkhead_primitives::SecretKey;
use bulkhead_protocol::ledger::Entry;
use rand::RngExt;

impl ControlNode {
    /// The place in the vault of the key that the ledger has.
    fn logged_inbox(&self) -> Option<usize> {
        let logged = self.ledger.inbox_key(self.context.me)?;
        let mut secrets = self.vault.contents.inboxes.iter();
        secrets.position(|it| SecretKey::from_seed(it).public() == logged)
    }

    /// Whether a ceremony that we miss would seal our seeds to this disk, or nothing can be done about it yet.
    pub(super) fn is_inbox_settled(&self) -> bool {
        let any_key = self.context.key.public();
        self.logged_inbox().is_some() || self.ledger.next_inbox(self.context.me, any_key).is_none()
    }

    /// Puts the seeds into the vault. They count only once they are seen to open the log's commitments.
    pub(super) async fn open_parcels(&mut self) -> Result<(), Error> {
        let mut opened = Vec::new();
        for (epoch, parcel) in self.ledger.parcels(self.context.me) {
            if self.missing_epochs().any(|it| it == epoch)
                && parcel.to.identity == *self.context.key.public()
                && let Some(place) = self.logged_inbox()
            {
                let inbox = SecretKey::from_seed(&self.vault.contents.inboxes[place]);
                opened.push((epoch, parcel.open(epoch, &inbox, &self.context.key)));
            }
        }
        for (epoch, seeds) in opened {
            if self.add_seeds(epoch, seeds).await? {
                tracing::info!(
                    path = "parcel-opened",
                    epoch,
                    "has the seeds of a ceremony that it missed"
                );
            }
        }
        Ok(())
    }

    /// At each heartbeat, after [`Self::open_parcels`].
    pub(super) async fn keep_inbox(&mut self) -> Result<(), Error> {
        // A ledger that is behind shows neither the latest key nor its parcels.
        if !self.rejoin.is_recorded() {
            return Ok(());
        }
        let me = self.context.me;
        let logged = self.logged_inbox();
        let secrets = &mut self.vault.contents.inboxes;
        // The log keeps every parcel for good, so a used key must not outlast the seeds.
        if let Some(used @ 1..) = logged {
            secrets.drain(..used);
            return self.vault.save().await;
        }
        if logged.is_some() && self.ledger.parcels(me).next().is_none() {
            return Ok(());
        }
        // The key that is on its way is never dropped, since the log may take it at any time.
        let has_next = secrets.len() > usize::from(logged.is_some());
        // But an old copy of this disk may have one that the log has seen come and go.
        if !has_next || !self.has_drawn_inbox {
            secrets.push(self.context.host.rng().random());
            self.has_drawn_inbox = true;
            self.vault.save().await?;
        }
        let next = self.vault.contents.inboxes.last().map(SecretKey::from_seed);
        if let Some(new) = next.and_then(|it| self.ledger.next_inbox(me, it.public())) {
            self.submit(&Entry::Inbox(self.sign(new)));
        }
        Ok(())
    }
}
