//! Deriving output keys before the close, once in each operator.
//!
//! A window's likely recipients are the parties that have a sheet in it, and those that its auctions
//! name. Each one's intake shard derives its keys, and passes them to the shards that clear those auctions.
//! So a party that is only admitted costs nothing, and one that bids costs the same with any number of shards.
//!
//! Any of this may be lost or come late. The clearing then derives what it lacks.

use super::{live_window::LiveWindow, output_keys::OutputKeys};
use crate::{
    shard::mailbox::Lifecycle,
    wire::{PassedKeys, SiblingMessage},
};
use bulkhead_primitives::Party;
use bulkhead_protocol::view::FeedState;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};

/// So many parties' keys are derived before other heavy tasks get their turn.
const PARTIES_AT_ONCE: usize = 4;
/// The keys of so many parties are passed on together.
const PARTIES_A_FRAME: usize = 256;

/// For each party, the clearing shards that have yet to get its keys.
type Wanted = BTreeMap<Party, BTreeSet<u16>>;

/// How much of one intake shard of one window has been looked at.
#[derive(Default)]
struct Seen {
    sheets: usize,
    auctions: usize,
    /// Each party with each shard that clears some of its bids. Being named does not count here: the
    /// listing may have come before the party's admission, or before the sibling had started.
    pairs: BTreeSet<(Party, u16)>,
}

pub async fn derive_ahead(live: LiveWindow, keys: Arc<OutputKeys>) -> Infallible {
    let LiveWindow {
        local,
        window,
        mailbox,
        ..
    } = &live;
    let process = &local.process;
    let mut seen = Seen::default();
    let mut previous = local.previous(*window);
    loop {
        let has_new_auctions = |view: &Arc<FeedState>| {
            let deployment = view.deployment(window.deployment);
            deployment.auctions(window.round).len() > seen.auctions
        };
        tokio::select! {
            biased;
            () = mailbox.sheets.until(|sheets| sheets.len() > seen.sheets) => {}
            () = process.view.until(has_new_auctions) => {}
        }
        process.host.sleep(live.gathering_pause()).await;
        let wanted = Vec::from_iter(seen.take_news(&live));
        for some in wanted.chunks(PARTIES_A_FRAME) {
            // After the close only the real recipients are worth the time.
            mailbox.until(|it| !Lifecycle::is_closed(it)).await;
            let open = process.view().deployment(window.deployment).first_open();
            if let Some(previous) = previous.take_if(|previous| *previous < open) {
                process.after_delivery(previous).await;
            }
            derive_and_pass(&live, &keys, some).await;
        }
    }
}

impl Seen {
    fn take_news(&mut self, live: &LiveWindow) -> Wanted {
        let local = &live.local;
        let sharding = local.sharding(live.window);
        let mut wanted = Wanted::new();
        let mut want = |party, clearing| {
            wanted.entry(party).or_default().insert(clearing);
        };
        for sheet in live.mailbox.sheets.read(|all| all[self.sheets..].to_vec()) {
            self.sheets += 1;
            for (part, _) in &sheet.summary().bids {
                // With groups there is one part, and any shard may clear its bids.
                for clearing in (*part..sharding.count()).step_by(sharding.even_parts().into()) {
                    if self.pairs.insert((sheet.party(), clearing)) {
                        want(sheet.party(), clearing);
                    }
                }
            }
        }
        let program = &live.rule.program;
        let view = local.process.view();
        let deployment = view.deployment(local.deployment);
        let routing = deployment.routing(live.window.round);
        let listing = deployment.auctions(live.window.round);
        for (auction, parameters) in (0..).zip(listing).skip(self.auctions) {
            self.auctions += 1;
            for party in program.form.parties(parameters) {
                if sharding.intake_shard(party).index() == local.index
                    && let Some(clearing) =
                        routing.as_ref().and_then(|it| it.clearing_shard(auction))
                {
                    want(party, clearing.index());
                }
            }
        }
        wanted
    }
}

async fn derive_and_pass(
    live: &LiveWindow,
    keys: &Arc<OutputKeys>,
    wanted: &[(Party, BTreeSet<u16>)],
) {
    let process = &live.local.process;
    let window = live.window;
    let mut readers = Vec::new();
    // A view holds the seeds of every epoch, which must go when they are erased. So none is kept.
    process.view.read(|view| {
        let deployment = view.deployment(window.deployment);
        for (party, shards) in wanted {
            let key = deployment.reading_key(*party, window);
            readers.extend(key.map(|key| ((*party, key.clone()), shards)));
        }
    });
    let unknown = readers.iter().map(|(reader, _)| reader);
    let unknown = Vec::from_iter(unknown.filter(|reader| !keys.knows(reader)).cloned());
    for some in unknown.chunks(PARTIES_AT_ONCE) {
        let some = some.to_vec();
        let keys = keys.clone();
        let derive = move || {
            for reader in &some {
                keys.of(reader);
            }
        };
        process.host.compute(derive).await;
    }

    let mut by_shard = BTreeMap::<u16, Vec<_>>::new();
    for (reader, shards) in readers {
        for &index in shards {
            // The shards of one worker share their keys.
            if (live.role.neighbours)(index).is_none()
                && let Some(held) = keys.of(&reader)
            {
                by_shard
                    .entry(index)
                    .or_default()
                    .push((reader.clone(), held));
            }
        }
    }
    for (index, held) in by_shard {
        let passed = PassedKeys {
            genesis: *process.view().ledger.roster().genesis(),
            deployment: window.deployment,
            epoch: keys.seeds.epoch(),
            held,
        };
        let mail = (window.shard(index), SiblingMessage::OutputKeys(passed));
        process.sibling_mail.update(|waiting| waiting.push(mail));
    }
}
