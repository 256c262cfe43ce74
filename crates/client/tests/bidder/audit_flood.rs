//! Auditors that ask for the log, and hang up before the answer.

use crate::{exchange::*, test};
use bulkhead_host::{Host, Limits, Link, LinkKind};
use bulkhead_primitives::{OperatorId, Party, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    log::Question,
};
use std::time::Duration;

const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 8 << 20,
    queue_bytes: 1 << 10,
};

/// Asks one of the first operator's gateways for the log, on a new link.
async fn ask(host: &Host, party: Party, gateway: &str) -> Link {
    let key = party_key(party);
    let operator = operator_key(OperatorId(0));
    let connecting = host.connect(gateway, &key, operator.public(), LIMITS);
    let link = connecting.await.unwrap();
    let deployment = "lane".into();
    let question = Question::Lots { after: 0, nonce: 0 };
    for request in [
        Request::Hello {
            deployment,
            wants_code: true,
        },
        Request::Log(question),
    ] {
        link.sender.send(codec::encode(&request));
    }
    link
}

#[test]
fn abandoned_questions_do_not_pile_up_at_the_control_node() {
    test(|exchange| async move {
        for party in [CARRIER, SHIPPER] {
            exchange
                .admin
                .name_auditor(party_key(party).public())
                .await
                .unwrap();
        }
        exchange.world.sleep(Duration::from_secs(1)).await;
        let gateways = &exchange.admin.cluster().operators[0].gateways;
        let host = exchange.machine(CARRIER).boot();
        for _ in 0..200 {
            for gateway in gateways {
                let link = ask(&host, CARRIER, gateway).await;
                host.sleep(Duration::from_millis(10)).await;
                drop(link);
            }
        }

        let mut link = ask(&host, SHIPPER, &gateways[0]).await;
        let answer = async {
            while let Some(frame) = link.receiver.recv().await {
                if let Ok(Reply::Log(..)) = LIMITS.decode(&frame) {
                    return true;
                }
            }
            false
        };
        let minute = Duration::from_secs(60);
        assert_eq!(host.timeout(minute, answer).await, Some(true));
    });
}
