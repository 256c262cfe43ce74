//! A release whose circuits panic on some window.

use crate::{
    memory::another_deployment_goes_on,
    trial::{Site, Trial},
};
use bulkhead_primitives::{Digest, Window};
use bulkhead_protocol::{admin::Status, motion::Change, operator::Policy};
use std::time::Duration;
use tracing::{Event, Metadata, Subscriber, span};

const MENDED: Digest = Digest([7; 32]);

/// The product has no switch that makes it fail. So this panics from within the stream's task, when
/// that logs a batch.
struct PanicOnBatch;

impl Subscriber for PanicOnBatch {
    fn event(&self, event: &Event) {
        assert!(
            !format!("{event:?}").contains("formed a batch"),
            "a gate has no inputs"
        );
    }

    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.is_event()
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

async fn sheets_taken(site: &Site) -> u64 {
    let statuses = site.admin.statuses(Duration::from_millis(100)).await;
    statuses
        .values()
        .map(|status| status.workers[0].counters.sheets_taken)
        .sum()
}

#[test]
fn a_panic_stops_only_its_own_deployment_until_that_moves_to_a_mended_release() {
    let findings = Trial {
        rounds: 2,
        ..Trial::default()
    }
    .run(43, async |site| {
        let bug = tracing::subscriber::set_default(PanicOnBatch);
        site.at(0, 0).await;
        let says_why = |status: &Status| {
            let stall = status.workers.first()?.computing.stalls.first()?;
            Some((stall.shard.window, stall.reason.clone()))
        };
        let (window, reason) = site.admin.until(7, says_why).await;
        assert_eq!(window, Window::first(0));
        assert_eq!(reason, "its circuits panicked: a gate has no inputs");

        let taken_before = sheets_taken(site).await;
        another_deployment_goes_on(site).await;
        site.at(1, 1500).await;
        assert!(sheets_taken(site).await > taken_before);

        drop(bug);
        for operator in 0..7 {
            site.start_release(operator, 0, Policy::default().memory_bytes(), MENDED);
        }
        let first = site.program.first_circuits;
        let circuits = first.next(MENDED, first.network);
        site.admin
            .change(Change::MoveCircuits {
                deployment: 0,
                circuits,
                auction_bids_max: None,
            })
            .await
            .unwrap();
        let is_cleared = |status: &Status| {
            let stalls = &status.workers[0].computing.stalls;
            let is_stalled = stalls
                .iter()
                .any(|stall| stall.shard.window.deployment == 0);
            (!is_stalled && status.deployments[0].published.is_some()).then_some(())
        };
        site.admin.until(7, is_cleared).await;
    });
    assert!(findings.saved > 0.9);
}

/// The forecast of the pool runs the engine before the close. If that overflowed the stack, no bid
/// could be taken.
#[test]
fn a_worker_that_keeps_dying_in_an_open_window_stops_forecasting_it() {
    let trial = Trial {
        rounds: 1,
        period: Duration::from_secs(20),
        ..Trial::default()
    };
    let findings = trial.run(44, async |site| {
        for restart in 0..4 {
            site.at(0, -18_000 + 2_000 * restart).await;
            assert!(!site.world.paths().contains_key("preparing-nothing"));
            site.start_worker(0, 0);
        }
    });
    assert!(findings.count("preparing-nothing") > 0 && findings.count("clearing-paused") == 0);
}
