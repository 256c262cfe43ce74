//! Gateways of a release whose welcome this one cannot read.

use crate::{exchange::*, test};
use bulkhead_client::{Client, Config, Error};
use bulkhead_host::{Limits, LinkKind};
use bulkhead_primitives::OperatorId;

const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 1 << 10,
    queue_bytes: 1 << 10,
};

#[test]
fn a_bidder_is_told_of_another_release_by_a_quorum_and_not_by_fewer() {
    for others in [4, 5] {
        test(async |exchange| {
            let mut cluster = exchange.admin.cluster().clone();
            let mut gateways = Vec::new();
            for (number, contact) in (0..others).zip(&mut cluster.operators) {
                let address = format!("other-{number}:1");
                let host = exchange.world.machine(&address).boot();
                let key = operator_key(OperatorId(number));
                let mut listener = host.listen(&address, &key).await.unwrap();
                contact.gateways = vec![address];
                gateways.push(host.spawn(async move {
                    loop {
                        let mut link = listener.accept().await.admit(LIMITS);
                        while link.receiver.recv().await.is_some() {
                            link.sender.send("\0another welcome".into());
                        }
                    }
                }));
            }
            let config = Config::new(cluster, "lane".into(), party_key(CARRIER));
            let started = Client::start(exchange.world.machine("bidder").boot(), config).await;
            match started {
                Ok(_) => assert_eq!(others, 4),
                Err(error) => assert!(
                    others == 5 && matches!(error, Error::OtherRelease),
                    "{error}"
                ),
            }
        });
    }
}
