//! A registrar whose batch some gateways refuse and others pass on, as during an upgrade.

use crate::*;
use bulkhead_client::account::{Amendment, RecoveryCode, Registry};
use bulkhead_host::{Host, Limits, LinkKind};
use bulkhead_primitives::{Digest, Instant};
use bulkhead_protocol::{
    account::{AccountRecord, Profile},
    ledger::Rejection,
    registry::{AccountView, RegistrarView, Reply, Request},
};
use parking_lot::Mutex;

const GENESIS: Digest = Digest([7; 32]);
const LIMITS: Limits = Limits {
    kind: LinkKind::Registry,
    frame_bytes: 1 << 20,
    queue_bytes: 1 << 20,
};

/// The record that was passed on, and when the ledger has it.
type Log = Arc<Mutex<Option<(AccountRecord, Instant)>>>;

fn answer(host: &Host, log: &Log, refuses: bool, request: Request) -> Reply {
    match request {
        Request::Submit(_) if refuses => Reply::Submitted(Err("the account is revoked".into())),
        Request::Submit(entry) if !entry.verify(&GENESIS) => {
            Reply::Submitted(Err(Rejection::Unsigned.to_string()))
        }
        Request::Submit(entry) => {
            let record = entry.declarations()[0].record.clone();
            log.lock()
                .get_or_insert((record, host.now() + Duration::from_secs(2)));
            Reply::Submitted(Ok(()))
        }
        _ => {
            let taken = log.lock().clone().filter(|(_, since)| *since <= host.now());
            let memberships = Vec::new();
            Reply::Accounts(vec![taken.map(|(record, _)| AccountView {
                record,
                memberships,
            })])
        }
    }
}

#[test]
fn a_registrar_is_told_of_no_refusal_of_a_batch_that_gets_in() {
    for refusing in 0..=7 {
        test(async |exchange| {
            let log = Log::default();
            let mut cluster = exchange.admin.cluster().clone();
            let mut gateways = Vec::new();
            for (number, contact) in (0..).zip(&mut cluster.operators) {
                let address = format!("mixed-{number}:1");
                let host = exchange.world.machine(&address).boot();
                let key = operator_key(OperatorId(number));
                let mut listener = host.listen(&address, &key).await.unwrap();
                contact.gateways = vec![address];
                let log = log.clone();
                gateways.push(host.clone().spawn(async move {
                    loop {
                        let mut link = listener.accept().await.admit(LIMITS);
                        while let Some(frame) = link.receiver.recv().await
                            && let Ok(request) = LIMITS.decode::<Request>(&frame)
                        {
                            let name = request.name();
                            let reply = answer(&host, &log, number < refusing, request);
                            link.sender.send(codec::encode(&(name, reply)));
                        }
                    }
                }));
            }

            let host = exchange.world.host();
            let content = Amendment {
                profile: Some(Profile {
                    company: "Acme".into(),
                    ..Profile::default()
                }),
                new_roles: vec!["carrier".into()],
                apply_to: Some("lane".into()),
                ..Amendment::default()
            };
            let code = RecoveryCode::generate(&mut host.rng());
            let application = code.open_account(content, None, &mut host.rng()).unwrap();
            let view = RegistrarView {
                genesis: GENESIS,
                deployment: 0,
                mandate: None,
            };
            let registrar =
                Registry::connect(&host, &cluster, SecretKey::from_seed(&[9; 32])).unwrap();
            let is_accepted = registrar.accept(&view, vec![application]).await.is_ok();
            host.sleep(Duration::from_secs(1)).await;
            assert_eq!(is_accepted, log.lock().is_some(), "{refusing} refuse");
            assert!(is_accepted || refusing > 2);
            assert!(!is_accepted || refusing < 5);
        });
    }
}
