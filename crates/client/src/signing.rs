//! What bids, postings and terms have in common, from the range of versions to the sending.

use crate::{
    Client, Error, Ticket,
    journal::{JournalRecord, Origin, SheetWithValues},
    names::Naming,
    register::Register,
    spending::Expense,
    submitter::Command,
};
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{SeedEpoch, Shard, Window};
use bulkhead_protocol::{
    sheet::SheetId,
    versions::{self, VersionRange},
};
use futures::future::join;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::{OwnedMutexGuard, oneshot};

const DRAWN_OUT: &str = "earlier processes of this party may have signed the rest of its quota for the round, in sheets that no operator shows";

/// The sheets that carry some orders.
#[derive(Default)]
pub(crate) struct Signing {
    /// Those that the register does not have yet.
    pub fresh: Vec<Arc<SheetWithValues>>,
    pub orders_by_sheet: BTreeMap<SheetId, Vec<usize>>,
}

/// Makes the origin of a sheet from the range under which we have chosen its versions.
pub(crate) type ChosenOrigin = fn(VersionRange) -> Origin;

/// Who chooses the versions of a request.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Chooser {
    /// It chooses at least one, and so needs a range.
    ThisProcess,
    Caller,
}

/// Fails unless each version that a caller gives is below all that any process chooses.
pub(crate) fn check_given_versions(given: impl Iterator<Item = Option<u64>>) -> Result<(), Error> {
    let mut complaints = Vec::new();
    for (index, version) in given.enumerate() {
        // While its sheet was on the way or hidden, a later process could not know to go above it.
        if version > Some(versions::RANGE) {
            let reason = format!("a given version may be {} at most", versions::RANGE);
            complaints.push((index, reason));
        }
    }
    if !complaints.is_empty() {
        return Err(Error::Orders(complaints));
    }
    Ok(())
}

/// How some sheets are to be signed.
#[derive(Clone, Copy)]
pub(crate) struct Manner {
    /// That of the sheets.
    pub window: Window,
    /// The window whose range we need, if we choose any version.
    pub range_in: Option<Window>,
    pub naming: Option<Naming>,
    /// Whether signing is too much work for a light task.
    pub is_heavy: bool,
}

/// How one call of `sign` has ended.
enum Attempt {
    Sent(Vec<Ticket>),
    /// With the indexes of the orders.
    MustDraw(Expense, Vec<usize>),
}

impl Chooser {
    /// For [`Manner::range_in`].
    pub fn range_in(self, window: Window) -> Option<Window> {
        (self == Self::ThisProcess).then_some(window)
    }
}

impl Client {
    /// Has `sign` make the sheets while nobody else can, and sends them. If they take rows that we have not
    /// drawn, they are thrown away, and `sign` is called again once we have.
    pub(crate) async fn sign_and_send(
        &self,
        manner: Manner,
        sign: impl Fn(&mut Register) -> Result<Signing, Error> + Send + Sync + 'static,
    ) -> Result<Vec<Ticket>, Error> {
        let Manner { window, naming, .. } = manner;
        let strict_quota = self.strict_quota(window.round);
        let sign = Arc::new(sign);
        loop {
            let mut register = self.lock_with_range(manner.range_in).await?;
            // The first of its name may have been on its way here all this while.
            if let Some(tickets) = self.repeat_in(&register, window.round, naming)? {
                return Ok(tickets);
            }
            let client = self.clone();
            let sign = sign.clone();
            let mut attempt = move || {
                let signing = sign(&mut register)?;
                if let Some(quota) = strict_quota {
                    let Register {
                        spending, postings, ..
                    } = &*register;
                    let expense = spending.check_room(window, quota, &signing, postings)?;
                    // Sheets that are hidden from us may have used the rest, and the party would overdraw.
                    if !client.0.ranges.take_drawn(window, &expense) {
                        let orders = signing.orders_by_sheet.into_values().flatten();
                        return Ok(Attempt::MustDraw(expense, orders.collect()));
                    }
                }
                let tickets = client.dispatch(window.round, naming, signing, &mut register);
                Ok::<_, Error>(Attempt::Sent(tickets))
            };
            let attempt = if manner.is_heavy {
                self.0.host.compute(attempt).await
            } else {
                attempt()
            };
            match attempt? {
                Attempt::Sent(tickets) => return Ok(tickets),
                Attempt::MustDraw(expense, orders) => {
                    if !self.draw(self.intake_shard(window), expense).await? {
                        let complaints = orders.into_iter().map(|it| (it, DRAWN_OUT.into()));
                        return Err(Error::Orders(complaints.collect()));
                    }
                }
            }
        }
    }

    /// Fetches the pad keys, and meanwhile reserves versions if we are to choose any.
    pub(crate) async fn keys_and_range(
        &self,
        shard: Shard,
        epoch: SeedEpoch,
        chooser: Chooser,
    ) -> Result<Arc<PadKeys>, Error> {
        let securing = async {
            match chooser {
                Chooser::ThisProcess => self.secure_range(shard).await,
                Chooser::Caller => Ok(()),
            }
        };
        let (pad_keys, secured) = join(self.pad_keys(epoch, || [shard].into()), securing).await;
        secured?;
        pad_keys.ok_or(Error::Expired(shard.window))
    }

    /// Takes the register at a moment when we have a range, if we need one.
    async fn lock_with_range(
        &self,
        range_in: Option<Window>,
    ) -> Result<OwnedMutexGuard<Register>, Error> {
        loop {
            let register = self.0.register.clone().lock_owned().await;
            // A sheet that was taken back may have cost us the range.
            let Some(window) = range_in.filter(|window| !self.has_reserved(*window)) else {
                return Ok(register);
            };
            drop(register);
            self.secure_range(self.intake_shard(window)).await?;
        }
    }

    /// Writes the sheets down, and has them sent once they are durable.
    pub(crate) fn dispatch(
        &self,
        round: u64,
        naming: Option<Naming>,
        signing: Signing,
        register: &mut Register,
    ) -> Vec<Ticket> {
        if let Some(naming) = naming {
            let request = Arc::new(naming.carried_by(&signing));
            register.names.remember(round, &request);
            self.0.journal.append(round, JournalRecord::Named(request));
        }
        let Signing {
            fresh,
            orders_by_sheet,
        } = signing;
        for sheet in &fresh {
            self.0.subscription.note_sheet(round);
            self.0
                .journal
                .append(round, JournalRecord::Sheet(sheet.clone()));
        }
        let tickets = self.send_after_sync(fresh.clone(), orders_by_sheet);
        // The disk can work meanwhile. No other sheet is signed before this is done, since we hold
        // the register.
        for sheet in &fresh {
            register.remember(sheet);
        }
        tickets
    }

    /// Sends the fresh sheets once all that has been journaled is durable.
    pub(crate) fn send_after_sync(
        &self,
        fresh: Vec<Arc<SheetWithValues>>,
        orders_by_sheet: BTreeMap<SheetId, Vec<usize>>,
    ) -> Vec<Ticket> {
        let mut commands = vec![Command::Post(fresh)];
        let mut tickets = Vec::new();
        for (sheet, orders) in orders_by_sheet {
            let (waiter, verdict) = oneshot::channel();
            commands.push(Command::Await(sheet, waiter));
            tickets.push(Ticket {
                sheet,
                orders,
                is_repeat: false,
                verdict,
            });
        }
        let submitter = self.0.submitter.clone();
        let send = move || {
            for command in commands {
                submitter.send(command).ok();
            }
        };
        // If a sheet left before it was durable, a crash could make us sign another under the same
        // version, which is equivocation.
        self.0.journal.after_sync(send);
        tickets
    }
}
