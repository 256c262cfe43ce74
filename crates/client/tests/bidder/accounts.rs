//! An account whose device is stolen, and administrators who read each other's motions.

mod contacts;
mod open_rounds;

use crate::*;
use bulkhead_client::{
    Admin, Ending,
    account::{AccountKeys, Amendment, RecoveryCode, Registry},
};
use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::{
    account::{AccountRecord, Appointment, Mandate, Profile, RoleBudget},
    limits::Quota,
    motion::Motion,
    registry::{DirectoryPage, Lookup},
};
use parking_lot::Mutex;
use std::collections::BTreeSet;

const ACME: Party = Party {
    number: 100,
    role: 0,
};

const EMAIL: &str = "desk@acme.example";

fn key_of(name: &str) -> SecretKey {
    SecretKey::from_seed(&bulkhead_primitives::Digest::of("a key", name).0)
}

fn adding(device: &str) -> Amendment {
    Amendment {
        new_device: Some((device.into(), key_of(device).public().clone())),
        ..Amendment::default()
    }
}

fn registry(exchange: &Exchange, key: SecretKey) -> Registry {
    Registry::connect(&exchange.world.host(), exchange.admin.cluster(), key).unwrap()
}

/// A carrier with the device `phone`.
async fn open_account(exchange: &Exchange) -> (RecoveryCode, AccountRecord) {
    open_account_with(exchange, Quota::UNLIMITED).await
}

async fn open_account_with(exchange: &Exchange, quota: Quota) -> (RecoveryCode, AccountRecord) {
    open_account_as(exchange, "carrier", ACME.role, quota).await
}

async fn open_account_as(
    exchange: &Exchange,
    name: &str,
    role: u8,
    quota: Quota,
) -> (RecoveryCode, AccountRecord) {
    let mandate = Mandate {
        suspensions_max: 0,
        key: key_of("registrar").public().clone(),
        first_number: ACME.number,
        budget: vec![RoleBudget {
            name: name.into(),
            role,
            parties: 1,
            quota,
        }],
    };
    let appointment = Change::Registrar {
        deployment: 0,
        appointment: Appointment {
            serial: 0,
            mandate: Some(mandate),
            revoke_from: None,
            lifts_suspensions: false,
        },
    };
    exchange.admin.change(appointment).await.unwrap();
    let random = &mut exchange.world.host().rng();
    let code = RecoveryCode::generate(random);
    let content = Amendment {
        profile: Some(Profile {
            company: "Acme".into(),
            email: EMAIL.into(),
            ..Profile::default()
        }),
        new_roles: vec![name.into()],
        apply_to: Some("lane".into()),
        ..adding("phone")
    };
    let application = code.open_account(content, None, random).unwrap();
    let registrar = registry(exchange, key_of("registrar"));
    let view = registrar.registrar("lane").await.unwrap();
    let mut accepted = registrar.accept(&view, vec![application]).await.unwrap();
    assert_eq!(accepted[0].memberships[0].party, Party { role, ..ACME });
    (code, accepted.remove(0).record)
}

type Pads = Arc<Mutex<BTreeSet<bytes::Bytes>>>;

/// With all the pad keys that the operators give it.
async fn start(
    exchange: &Exchange,
    device: &str,
    record: &AccountRecord,
) -> Result<(Client, Pads), Error> {
    let keys = AccountKeys::open(record, &key_of(device)).unwrap();
    let config = Config {
        key: keys.working_key("carrier"),
        former_keys: keys.former_keys("carrier"),
        ..exchange.config(CARRIER)
    };
    let pads = Pads::default();
    let heard = pads.clone();
    let listen = move |_, reply| {
        if let Reply::PadKeys { keys, .. } = &reply {
            heard.lock().insert(keys.clone());
        }
        vec![reply]
    };
    let host = boot_lied_to(&exchange.world.machine(device), vec![Arc::new(listen)]);
    Ok((Client::start(host, config).await?, pads))
}

pub async fn private_outputs(client: &Client, window: Window) -> Vec<(u32, Json)> {
    let published = client.results(window, &Focus::OWN).await.unwrap();
    let show = |ending: &Ending| match ending {
        Ending::Result { private, .. } => json!(private),
        Ending::Abort { .. } => json!("abort"),
    };
    let results = published.results.iter();
    results.map(|it| (it.auction, show(&it.ending))).collect()
}

#[test]
fn a_stolen_device_is_shut_out_and_its_saved_bids_stand_with_two_operators_dead() {
    test_with_four_shards_too(Setup::default(), async |exchange| {
        for node in 0..3 {
            exchange.node(1, node).crash();
            exchange.node(4, node).crash();
        }
        let (code, record) = open_account(&exchange).await;
        let owner = registry(&exchange, code.key());
        let with_office = owner.amend(&code, &record, adding("office")).await;
        let record = with_office.unwrap().record;
        set_reserves(&exchange, 500).await;
        let (phone, stolen_pads) = start(&exchange, "phone", &record).await.unwrap();
        let (office, _) = start(&exchange, "office", &record).await.unwrap();
        assert_eq!(send(&office, offer(0, 900)).await, Fate::Saved);
        assert_eq!(send(&phone, offer(0, 400)).await, Fate::Saved);

        let removal = Amendment {
            removed_devices: vec!["phone".into()],
            ..adding("tablet")
        };
        let view = owner.amend(&code, &record, removal).await.unwrap();
        assert_eq!(view.memberships[0].first_round, 2);
        assert!(AccountKeys::open(&view.record, &key_of("phone")).is_none());
        phone.key_replaced().await;
        let outcome = phone.submit(WINDOW, vec![offer(1, 1)]).await;
        assert!(matches!(outcome, Err(Error::KeyReplaced)));
        drop(phone);
        let restarted = start(&exchange, "phone", &record).await;
        assert!(matches!(restarted, Err(Error::KeyReplaced)));

        // The other device finds the new key by itself, and goes on with its old folder.
        office.key_replaced().await;
        drop(office);
        let of_office = registry(&exchange, key_of("office"));
        let record = of_office.account(record.recovery_key).await.unwrap().record;
        let (office, new_pads) = start(&exchange, "office", &record).await.unwrap();

        let (tablet, _) = start(&exchange, "tablet", &record).await.unwrap();
        tablet.catch_up(0).await.unwrap();
        assert_eq!(tablet.sheets(0).await.unwrap().len(), 2);
        exchange.admin.close(WINDOW).await;
        let paid = |price| vec![(0, json!({"price": price, "transit": 1}))];
        assert_eq!(private_outputs(&tablet, WINDOW).await, paid(500));

        let later = Window { round: 2, ..WINDOW };
        let listing = exchange.admin.list(0, 2, 0, Setup::default().auctions);
        listing.await.unwrap();
        let shipper = exchange.client(SHIPPER).await;
        for (client, order) in [
            (&shipper, terms(0, 700)),
            (&tablet, offer(0, 900)),
            (&office, offer(0, 600)),
        ] {
            let mut tickets = client.submit(later, vec![order]).await.unwrap();
            assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
        }
        exchange.admin.close(NEXT).await;
        exchange.admin.close(later).await;
        assert_eq!(private_outputs(&office, later).await, paid(700));
        let new_pads = new_pads.lock().clone();
        assert!(!new_pads.is_empty() && new_pads.is_disjoint(&stolen_pads.lock()));

        // With every device lost, the code alone opens the earlier awards.
        let afresh = Amendment {
            removed_devices: vec!["office".into(), "tablet".into()],
            ..adding("laptop")
        };
        let record = owner.amend(&code, &record, afresh).await.unwrap().record;
        let (laptop, _) = start(&exchange, "laptop", &record).await.unwrap();
        assert_eq!(private_outputs(&laptop, WINDOW).await, paid(500));
        laptop.prove_award(later, 0).await.unwrap();
    });
}

#[test]
fn two_operators_cannot_falsify_a_profile_or_say_that_a_key_is_replaced() {
    test(|exchange| async move {
        open_account(&exchange).await;
        let lie = |operator: OperatorId, reply| match reply {
            Reply::Directory(mut answer) if operator.0 < 2 => {
                let mut page = DirectoryPage::default();
                page.profiles.push((ACME, Profile::default()));
                answer.digest = page.digest();
                answer.page = answer.page.and(Some(page));
                vec![Reply::KeyReplaced, Reply::Directory(answer)]
            }
            reply => vec![reply],
        };
        let shipper = exchange.client_flooded(SHIPPER, Arc::new(lie)).await;
        for _ in 0..20 {
            let page = shipper.directory(Lookup::Parties(vec![ACME])).await;
            assert_eq!(page.profiles[0].1.company, "Acme");
        }
        assert!(!shipper.is_key_replaced());
    });
}

#[test]
fn administrators_find_a_motion_that_another_has_approved_and_enact_it_by_its_id() {
    test(|exchange| async move {
        let host = exchange.world.host();
        let admin = |operator| {
            let keys = [(OperatorId(operator), admin_key())].into();
            Admin::new(&host, exchange.admin.cluster(), keys).unwrap()
        };
        let motion = Motion {
            serial: 0,
            change: Change::Retire { deployment: 0 },
        };
        let approve =
            async |operator, motion| host.timeout(A_WHILE, admin(operator).enact(motion)).await;
        assert_eq!(approve(6, motion.clone()).await, None);
        for operator in 0..4 {
            let (id, approvers) = admin(operator).proposals().await.remove(0);
            assert_eq!(approvers.len(), usize::from(operator) + 1);
            let shown = admin(operator).proposal(id).await;
            assert_eq!(shown, motion);
            assert_eq!(
                approve(operator, shown).await,
                (operator == 3).then_some(Ok(()))
            );
        }
        host.sleep(A_WHILE).await;
        assert_eq!(admin(5).proposals().await, []);
    });
}

const SECRET_WINNER: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane(shipper: Shipper, miles: u16) {
    input prices: [{ price: u32 }] from Carrier {read: sender, trust: sender};
    let best = (endorse prices to {trust: all}).min_by(|it| it.price);
    output winner to shipper = declassify best.map(|it| it.sender) to {read: shipper};
}";

#[test]
fn a_shipper_makes_the_same_lookups_whoever_has_won_in_secret() {
    let lookups_if = |price: u32, companies: &'static [&str]| {
        let lookups = Arc::new(Mutex::new(BTreeSet::new()));
        let heard = lookups.clone();
        let setup = Setup {
            source: SECRET_WINNER,
            ..Setup::default()
        };
        test_with(setup, |exchange| async move {
            let (_, record) = open_account(&exchange).await;
            let (acme, _) = start(&exchange, "phone", &record).await.unwrap();
            for (client, price) in [(&acme, price), (&exchange.client(CARRIER).await, 5)] {
                let order = Order {
                    input: 0,
                    value: Some(json!({ "price": price })),
                    ..offer(0, 0)
                };
                assert_eq!(send(client, order).await, Fate::Saved);
            }
            let listen = move |_, reply| {
                if let Reply::Directory(answer) = &reply {
                    heard.lock().insert(answer.lookup);
                }
                Some(reply)
            };
            let shipper = exchange.client_hearing(SHIPPER, Arc::new(listen)).await;
            exchange.admin.close(WINDOW).await;
            let published = shipper.results(WINDOW, &Focus::OWN).await.unwrap();
            let profiles = shipper.counterparties(&published).await.unwrap();
            assert!(profiles[&0].values().map(|it| &it.company).eq(companies));
        });
        lookups.lock().clone()
    };
    assert_eq!(lookups_if(1, &["Acme"]), lookups_if(9, &[]));
}

#[test]
fn contacts_go_only_between_the_two_sides_of_an_award() {
    let setup = Setup {
        source: privacy::TWO_SIDES,
        ..Setup::default()
    };
    test_with_four_shards_too(setup, async |exchange| {
        let (_, record) = open_account(&exchange).await;
        let (acme, _) = start(&exchange, "phone", &record).await.unwrap();
        let rival = exchange.client(CARRIER).await;
        let shipper = exchange.client(SHIPPER).await;
        for (client, auction, price) in
            [(&acme, 0, 9), (&rival, 0, 5), (&acme, 1, 5), (&rival, 1, 9)]
        {
            assert_eq!(
                send(client, privacy::price(auction, price)).await,
                Fate::Saved
            );
        }
        exchange.admin.close(WINDOW).await;
        let published = shipper.results(WINDOW, &Focus::OWN).await.unwrap();
        let profiles = shipper.counterparties(&published).await.unwrap();
        assert_eq!(profiles[&1][&ACME], record.profile);

        let emails =
            |page: DirectoryPage| Vec::from_iter(page.profiles.into_iter().map(|it| it.1.email));
        let registrar = registry(&exchange, key_of("registrar"));
        let device = registry(&exchange, key_of("phone"));
        for lookup in [Lookup::Parties(vec![ACME]), Lookup::ChangedAfter(0)] {
            assert_eq!(emails(rival.directory(lookup.clone()).await), [""]);
            assert_eq!(emails(shipper.directory(lookup.clone()).await), [""]);
            assert_eq!(emails(device.directory(0, lookup.clone()).await), [""]);
            assert_eq!(emails(acme.directory(lookup.clone()).await), [EMAIL]);
            assert_eq!(emails(registrar.directory(0, lookup).await), [EMAIL]);
        }
        for shard in rival.sharding(0).await.shards_of(WINDOW) {
            let asking = |auctions: &[u32]| Lookup::Counterparties(shard, auctions.into());
            assert_eq!(emails(rival.directory(asking(&[0, 1, 2])).await), [""; 0]);
            assert_eq!(emails(shipper.directory(asking(&[0, 2])).await), [""; 0]);
        }
    });
}

#[test]
fn a_winner_that_the_operators_know_makes_nobody_read_the_whole_directory() {
    let setup = Setup {
        source: privacy::TWO_SIDES,
        ..Setup::default()
    };
    test_with(setup, |exchange| async move {
        let (_, record) = open_account(&exchange).await;
        let (acme, _) = start(&exchange, "phone", &record).await.unwrap();
        assert_eq!(send(&acme, privacy::price(0, 5)).await, Fate::Saved);
        let listen = |_, reply| {
            let whole = Lookup::ChangedAfter(0).name();
            assert!(!matches!(&reply, Reply::Directory(it) if it.lookup == whole));
            Some(reply)
        };
        let shipper = exchange.client_hearing(SHIPPER, Arc::new(listen)).await;
        exchange.admin.close(WINDOW).await;
        let published = shipper.results(WINDOW, &Focus::OWN).await.unwrap();
        let profiles = shipper.counterparties(&published).await.unwrap();
        assert_eq!(profiles[&0][&ACME], record.profile);
    });
}
