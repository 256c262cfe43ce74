//! While an operator lacks a round's seeds, no party reads a result that four lost disks would destroy.

use super::{SECOND, serving, workers};
use crate::{exchange::*, test};
use bulkhead_client::{Client, Focus};
use bulkhead_primitives::{Committee, OperatorId, Window};
use bulkhead_protocol::admin::Request;

const ABSENT: OperatorId = OperatorId(6);

async fn close_and_read(exchange: &Exchange, client: &Client, round: u64) {
    let window = Window { round, ..WINDOW };
    exchange.admin.close(window).await;
    client.results(window, &Focus::OWN).await.unwrap();
}

/// Round 2 is the first under the new seeds.
async fn renew_among_six(exchange: &Exchange) -> Client {
    (0..3).for_each(|number| exchange.node(ABSENT.0, number).crash());
    let admin = &exchange.admin;
    admin
        .survey(&Request::Renew { epoch: 1 }, 6, 5 * SECOND)
        .await;
    admin.until(6, |it| (it.epoch == 1).then_some(())).await;
    let client = exchange.client(CARRIER).await;
    for round in 0..2 {
        close_and_read(exchange, &client, round).await;
    }
    assert_eq!(times_withheld(exchange), 0);
    client
}

fn times_withheld(exchange: &Exchange) -> u64 {
    let paths = exchange.world.paths();
    paths.get("results-withheld").copied().unwrap_or(0)
}

#[test]
fn a_result_waits_until_five_operators_have_its_record_and_its_voucher() {
    test(|exchange| async move {
        let client = renew_among_six(&exchange).await;
        for operator in [4, 5].map(OperatorId) {
            for worker in workers(&exchange, operator) {
                worker.set_sync_delay(3 * SECOND);
            }
        }
        close_and_read(&exchange, &client, 2).await;
        for kind in ["record", "voucher"] {
            let journal = format!("journal-{kind}-d0-r2-s0-0");
            let all = Committee::Seven
                .operators()
                .flat_map(|it| workers(&exchange, it));
            let copies = all
                .filter(|it| it.image().folders.contains_key(&journal))
                .count();
            assert!(copies >= 5, "a result is out, and {copies} have its {kind}");
        }
    });
}

#[test]
fn results_wait_no_more_once_that_operator_is_back() {
    test(|exchange| async move {
        let client = renew_among_six(&exchange).await;
        close_and_read(&exchange, &client, 2).await;
        exchange.restart_operator(ABSENT);
        serving(&exchange, ABSENT, "").await;
        close_and_read(&exchange, &client, 3).await;
        let before = times_withheld(&exchange);
        assert!(before > 0);
        close_and_read(&exchange, &client, 4).await;
        assert_eq!(times_withheld(&exchange), before);
    });
}
