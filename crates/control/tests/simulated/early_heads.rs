//! A control node signs a head on its own workers' word.

use crate::{
    cluster::{ALL, Cluster},
    simulate,
    stand_in::Conduct,
};
use bulkhead_primitives::Window;
use bulkhead_protocol::admin::Request;

async fn close(cluster: &Cluster, round: u64) {
    for operator in ALL {
        cluster
            .ask(
                operator,
                Request::Close(Window {
                    round,
                    ..Window::first(0)
                }),
            )
            .await;
    }
    cluster.pass(5).await;
}

fn attested_rounds(cluster: &Cluster, operator: u8) -> Vec<u64> {
    cluster.told(operator, 0, |told| {
        told.attested.keys().map(|window| window.round).collect()
    })
}

#[test]
fn no_head_is_signed_while_the_window_before_is_unpublished() {
    simulate(1, async |cluster| {
        cluster.start().await;
        cluster.set_conduct(&ALL[..4], Conduct::Computes);
        cluster.set_conduct(&ALL[4..], Conduct::Nothing);
        close(cluster, 0).await;
        close(cluster, 1).await;
        assert_eq!(cluster.status(0).deployments[0].open.round, 2);
        assert_eq!(attested_rounds(cluster, 0), [0]);
        assert!(
            cluster.told(0, 0, |told| told.heads.is_empty()),
            "published on four signatures"
        );

        cluster.set_conduct(&[4], Conduct::Computes);
        cluster.clear(&ALL, 1).await;
        assert_eq!(attested_rounds(cluster, 0), [0, 1]);
    });
}

#[test]
fn three_operators_that_signed_a_broken_workers_results_sign_the_certified_ones_too() {
    simulate(1, async |cluster| {
        cluster.start().await;
        cluster.set_conduct(&ALL[..3], Conduct::Miscomputes);
        cluster.set_conduct(&ALL[3..], Conduct::Computes);
        close(cluster, 0).await;
        assert_eq!(attested_rounds(cluster, 0), [0]);
        assert!(cluster.told(6, 0, |told| told.heads.is_empty()));

        cluster.set_conduct(&[6], Conduct::Certifies);
        cluster.clear(&ALL, 0).await;
        assert!(cluster.took("head-signed-again") >= 1);
    });
}
