//! One operator's seats, while its machines are replaced, reboot, and hear the log as late as the
//! network likes.
//!
//! - `voting`: do two of its control nodes' disks ever vote in one consensus epoch?
//!   `consensus_epochs.rs` shows that the log cannot fork unless they do.
//! - `feeding`: which of the workers at one address is fed?
//!
//! **Real code** decides which announcements and claims count (`Ledger`), what a folder makes of
//! the holder (`Identity::role`), and whether a ledger refutes a disk. The order in which a node
//! asks those is restated here. The log itself is taken as given: it orders anything that was ever
//! submitted, at any time.

mod feeding;
mod voting;

use bulkhead_primitives::{OperatorId, Signed};
use bulkhead_protocol::{
    fixtures::{ledger, sign},
    folder::{Folder, NewGeneration, worker_seat},
    ledger::Ledger,
};
use stateright::{Checker, HasDiscoveries, Model};
use std::{fmt::Debug, hash::Hash, sync::LazyLock};

const ME: OperatorId = OperatorId(1);
static GENESIS: LazyLock<Ledger> = LazyLock::new(|| ledger(1));

/// For `Ledger::replay`, which checks no signature.
fn unsigned<T>(statement: T) -> Signed<T> {
    static ANY: LazyLock<Signed<NewGeneration>> = LazyLock::new(|| {
        sign(
            &GENESIS,
            ME,
            NewGeneration {
                seat: worker_seat(""),
                folder: Folder::FOUNDER,
            },
        )
    });
    Signed {
        statement,
        signer: ME,
        signature: ANY.signature,
    }
}

/// Searches every state, and requires that the runs which matter were among them.
fn assert_sound<M>(model: M)
where
    M: Model<
            State: Debug + Hash + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        > + Send
        + Sync
        + 'static,
{
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_breaks<M>(model: M, property: &'static str)
where
    M: Model<
            State: Debug + Hash + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        > + Send
        + Sync
        + 'static,
{
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyOf([property].into()))
        .spawn_bfs()
        .join();
    println!(
        "broken by {:?}",
        checker
            .discovery(property)
            .expect("no run breaks it")
            .into_actions()
    );
}
