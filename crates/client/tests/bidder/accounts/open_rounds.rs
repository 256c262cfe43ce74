//! What an owner can do in the rounds that were open when it shut a device out.

use super::*;
use crate::groups::{BY_DAY, trucks};
use bulkhead_client::{Post, RequestName};
use bulkhead_mpc_core::{HeldPadKeys, PadKeys};
use bulkhead_protocol::{
    limits::{Capacity, Pool},
    sheet::Sheet,
};
use bulkhead_simulator::LinkConditions;

/// Makes `new` the only device.
async fn recover(
    exchange: &Exchange,
    code: &RecoveryCode,
    record: &mut AccountRecord,
    new: &str,
) -> Client {
    let amendment = Amendment::enrolling(record, new.into(), key_of(new).public(), true);
    let owner = registry(exchange, code.key());
    *record = owner.amend(code, record, amendment).await.unwrap().record;
    start(exchange, new, record).await.unwrap().0
}

/// In both rounds that are open.
async fn disown(client: &Client) {
    let tickets = client.disown().await.unwrap();
    assert_eq!(tickets.len(), 2);
    for ticket in tickets {
        assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
    }
}

fn withdrawal(auction: u32) -> Order {
    Order {
        value: None,
        ..offer(auction, 0)
    }
}

/// No client signs that for a real party, so one is given the sheet to take back and send.
async fn send_highest_version(
    exchange: &Exchange,
    thief: &Client,
    record: &AccountRecord,
) -> Option<Fate> {
    let keys = AccountKeys::open(record, &key_of("phone")).unwrap();
    let key = keys.working_key("carrier");
    let mut sheets = thief.sheets(0).await.unwrap().into_iter();
    let first = sheets.find(|it| it.sheet.sheet.header.bids[0].auction == 0);
    let Sheet {
        mut header, sealed, ..
    } = first.unwrap().sheet.sheet.clone();
    header.bids[0].version = u64::MAX;
    let highest = Sheet::sign(header, sealed, thief.roster().genesis(), &key);
    let id = highest.id_in(thief.roster());
    let show = move |_, mut reply| {
        if let Reply::MySheets { sheets, .. } = &mut reply {
            *sheets = vec![highest.clone()];
        }
        vec![reply]
    };
    let machine = exchange.world.machine("forger");
    let config = Config {
        key,
        ..exchange.config(CARRIER)
    };
    let sender = Client::start(boot_lied_to(&machine, vec![Arc::new(show)]), config);
    let sender = sender.await.unwrap();
    sender.catch_up(0).await.unwrap();
    exchange.world.sleep(A_WHILE).await;
    let sent = sender.sheets(0).await.unwrap();
    machine.crash();
    sent.iter().find(|it| it.sheet.id == id).unwrap().fate
}

#[test]
fn after_a_removal_the_owner_can_take_back_what_the_thief_has_saved() {
    test_with_four_shards_too(Setup::default(), async |exchange| {
        let (code, mut record) = open_account(&exchange).await;
        set_reserves(&exchange, 500).await;
        let rival = exchange.client(CARRIER).await;
        let (thief, _) = start(&exchange, "phone", &record).await.unwrap();
        for auction in 0..3 {
            assert_eq!(send(&rival, offer(auction, 100)).await, Fate::Saved);
            assert_eq!(send(&thief, offer(auction, 200)).await, Fate::Saved);
        }
        assert_eq!(send_highest_version(&exchange, &thief, &record).await, None);

        let laptop = recover(&exchange, &code, &mut record, "laptop").await;
        assert_eq!(send(&laptop, withdrawal(0)).await, Fate::Saved);
        assert_eq!(send(&laptop, offer(1, 301)).await, Fate::Saved);
        let tablet = recover(&exchange, &code, &mut record, "tablet").await;
        let dearer = Order {
            slot: 1,
            ..offer(2, 402)
        };
        assert_eq!(send(&tablet, dearer).await, Fate::Saved);
        tablet.catch_up(0).await.unwrap();
        assert_eq!(tablet.sheets(0).await.unwrap().len(), 6);

        // The rival is paid the reserve, the second key's price and the first key's.
        assert_eq!(
            exchange.results(&rival).await,
            [(0, won(500)), (1, won(301)), (2, won(200))]
        );
    });
}

#[test]
fn the_stolen_pads_open_no_bid_that_the_owner_makes_in_an_open_round() {
    test(|exchange| async move {
        let (code, mut record) = open_account(&exchange).await;
        let held = Arc::new(Mutex::new(Vec::new()));
        let heard = held.clone();
        let listen = move |operator, reply| {
            if let Reply::PadKeys { keys, .. } = &reply {
                heard
                    .lock()
                    .push((operator, codec::decode::<HeldPadKeys>(keys).unwrap()));
            }
            vec![reply]
        };
        let config = Config {
            key: AccountKeys::open(&record, &key_of("phone"))
                .unwrap()
                .working_key("carrier"),
            ..exchange.config(CARRIER)
        };
        let host = boot_lied_to(&exchange.world.machine("phone"), vec![Arc::new(listen)]);
        let thief = Client::start(host, config).await.unwrap();
        let as_the_thief_reads = async |client: &Client, auction| {
            assert_eq!(send(client, offer(auction, 123_456)).await, Fate::Saved);
            let sheets = client.sheets(0).await.unwrap();
            let mut sheets = sheets.iter().map(|it| &it.sheet.sheet);
            let sheet = sheets
                .find(|it| it.header.bids[0].auction == auction)
                .unwrap();
            let held = held.lock();
            let pads = PadKeys::agreed(
                client.committee(),
                held.iter().map(|(by, keys)| (*by, keys)),
            );
            let mut bytes = sheet.sealed.to_vec();
            pads.unwrap()
                .encrypt(&sheet.header.digest(client.roster().genesis()), &mut bytes);
            bytes
        };
        let plain = as_the_thief_reads(&thief, 0).await;
        assert_eq!(as_the_thief_reads(&thief, 1).await, plain);
        let laptop = recover(&exchange, &code, &mut record, "laptop").await;
        assert_ne!(as_the_thief_reads(&laptop, 2).await, plain);
    });
}

#[test]
fn a_thief_that_has_equivocated_keeps_the_owner_from_no_auction() {
    test(|exchange| async move {
        let (code, mut record) = open_account(&exchange).await;
        set_reserves(&exchange, 500).await;
        let (thief, _) = start(&exchange, "phone", &record).await.unwrap();
        for price in [1, 2] {
            let order = Order {
                version: Some(1),
                ..offer(0, price)
            };
            assert_eq!(send(&thief, order).await, Fate::Saved);
        }
        let laptop = recover(&exchange, &code, &mut record, "laptop").await;
        assert_eq!(send(&laptop, offer(0, 400)).await, Fate::Saved);
        disown(&laptop).await;
        assert_eq!(send(&laptop, offer(1, 400)).await, Fate::Saved);
        exchange.admin.close(WINDOW).await;
        let outputs = private_outputs(&laptop, WINDOW).await;
        let wins = |auction| outputs.contains(&(auction, json!({"price": 500, "transit": 1})));
        assert!(wins(1));
        assert!(wins(0), "the thief's equivocation voids the owner's bid");
    });
}

/// Finding 1931.
#[test]
fn a_repeat_after_a_recovery_brings_no_withdrawn_bid_back() {
    test(|exchange| async move {
        let (code, mut record) = open_account(&exchange).await;
        set_reserves(&exchange, 500).await;
        let is_repeat = async |client: &Client| {
            let name = Some(RequestName::new("a name"));
            let tickets = client.submit_named(WINDOW, name, vec![offer(0, 400)]).await;
            let ticket = tickets.unwrap().remove(0);
            let is_repeat = ticket.is_repeat;
            assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
            is_repeat
        };
        let (phone, _) = start(&exchange, "phone", &record).await.unwrap();
        assert!(!is_repeat(&phone).await);
        assert_eq!(send(&phone, withdrawal(0)).await, Fate::Saved);
        let laptop = recover(&exchange, &code, &mut record, "laptop").await;
        assert!(is_repeat(&laptop).await);
        exchange.admin.close(WINDOW).await;
        assert_eq!(private_outputs(&laptop, WINDOW).await, [(0, Json::Null)]);
    });
}

#[test]
fn a_later_key_gets_its_pads_although_two_cheaters_withhold_them() {
    test(|exchange| async move {
        let (code, mut record) = open_account(&exchange).await;
        set_reserves(&exchange, 500).await;
        drop(recover(&exchange, &code, &mut record, "laptop").await);
        let keys = AccountKeys::open(&record, &key_of("laptop")).unwrap();
        let config = Config {
            key: keys.working_key("carrier"),
            former_keys: keys.former_keys("carrier"),
            ..exchange.config(CARRIER)
        };
        let withhold = |operator: OperatorId, reply| match reply {
            Reply::PadKeys { .. } if [0, 5, 6].contains(&operator.0) => Vec::new(),
            reply => vec![reply],
        };
        let host = boot_lied_to(&exchange.world.machine("spare"), vec![Arc::new(withhold)]);
        let laptop = Client::start(host, config).await.unwrap();
        let fate = exchange
            .world
            .host()
            .timeout(A_WHILE, send(&laptop, offer(0, 400)))
            .await;
        assert_eq!(fate, Some(Fate::Saved));
        exchange.admin.close(WINDOW).await;
        assert_eq!(
            private_outputs(&laptop, WINDOW).await,
            [(0, json!({"price": 500, "transit": 1}))]
        );
    });
}

#[test]
fn a_thief_that_has_used_up_the_quota_keeps_the_owner_from_no_withdrawal() {
    test(|exchange| async move {
        let quota = Quota {
            bids: 2,
            sheets: 4,
            ..Quota::UNLIMITED
        };
        let (code, mut record) = open_account_with(&exchange, quota).await;
        set_reserves(&exchange, 500).await;
        let (thief, _) = start(&exchange, "phone", &record).await.unwrap();
        let fate_of = async |client: &Client, orders: [Order; 2]| {
            let ticket = client
                .submit(WINDOW, orders.into())
                .await
                .unwrap()
                .remove(0);
            let verdict = exchange
                .world
                .host()
                .timeout(A_WHILE, ticket.verdict())
                .await;
            verdict.map(|it| it.unwrap().fate)
        };
        assert_eq!(
            fate_of(&thief, [0, 1].map(withdrawal)).await,
            Some(Fate::Saved)
        );
        assert_eq!(
            fate_of(&thief, [offer(0, 1), offer(1, 1)]).await,
            Some(Fate::Saved)
        );
        let laptop = recover(&exchange, &code, &mut record, "laptop").await;
        assert_eq!(
            fate_of(&laptop, [0, 1].map(withdrawal)).await,
            Some(Fate::Saved)
        );
    });
}

#[test]
fn a_thief_that_has_used_up_the_quota_keeps_the_owner_from_no_bid() {
    test(|exchange| async move {
        let quota = Quota {
            bids: 1,
            ..Quota::UNLIMITED
        };
        let (code, mut record) = open_account_with(&exchange, quota).await;
        let (thief, _) = start(&exchange, "phone", &record).await.unwrap();
        assert_eq!(send(&thief, offer(0, 1)).await, Fate::Saved);
        let laptop = recover(&exchange, &code, &mut record, "laptop").await;
        disown(&laptop).await;
        let fate = exchange
            .world
            .host()
            .timeout(A_WHILE, send(&laptop, offer(1, 300)))
            .await;
        assert_eq!(
            fate,
            Some(Fate::Saved),
            "the thief has used up the owner's bids"
        );
    });
}

/// A thief has used up the quota, and is removed. A laptop and a tablet are left.
async fn after_a_thief_has_bid(exchange: &Exchange) -> AccountRecord {
    let quota = Quota {
        bids: 1,
        ..Quota::UNLIMITED
    };
    let (code, mut record) = open_account_with(exchange, quota).await;
    let (thief, _) = start(exchange, "phone", &record).await.unwrap();
    assert_eq!(send(&thief, offer(0, 1)).await, Fate::Saved);
    recover(exchange, &code, &mut record, "laptop").await;
    let owner = registry(exchange, code.key());
    let amended = owner.amend(&code, &record, adding("tablet")).await;
    amended.unwrap().record
}

/// Finding 2404.
#[test]
fn a_disowning_gives_the_other_devices_a_quota_too() {
    test(|exchange| async move {
        let record = after_a_thief_has_bid(&exchange).await;
        let (laptop, _) = start(&exchange, "laptop", &record).await.unwrap();
        disown(&laptop).await;
        let (tablet, _) = start(&exchange, "tablet", &record).await.unwrap();
        let fate = fate_of_named(&exchange, &tablet, offer(1, 300)).await;
        assert_eq!(fate, Some(Fate::Saved));
    });
}

/// Finding 2404.
#[test]
fn a_bid_that_waited_for_quota_is_saved_after_a_disowning() {
    test(|exchange| async move {
        let record = after_a_thief_has_bid(&exchange).await;
        let (laptop, _) = start(&exchange, "laptop", &record).await.unwrap();
        let mut tickets = laptop.submit(WINDOW, vec![offer(1, 300)]).await.unwrap();
        disown(&laptop).await;
        let host = exchange.world.host();
        let verdict = host.timeout(A_WHILE, tickets.remove(0).verdict()).await;
        let fate = verdict.map(|it| it.unwrap().fate);
        assert_eq!(
            fate,
            Some(Fate::Saved),
            "it is still held to the thief's quota"
        );
    });
}

/// Its floor goes with its bids.
#[test]
fn disowning_leaves_nothing_of_a_thief() {
    test_with_four_shards_too(Setup::default(), async |exchange| {
        let (code, mut record) = open_account(&exchange).await;
        set_reserves(&exchange, 500).await;
        let (thief, _) = start(&exchange, "phone", &record).await.unwrap();
        let floor = thief.withdraw_all(0).await.unwrap().remove(0);
        assert_eq!(floor.verdict().await.unwrap().fate, Fate::Saved);
        assert_eq!(send(&thief, offer(0, 1)).await, Fate::Saved);
        let laptop = recover(&exchange, &code, &mut record, "laptop").await;
        disown(&laptop).await;
        assert_eq!(send(&laptop, offer(1, 400)).await, Fate::Saved);
        exchange.world.sleep(A_WHILE).await;
        assert!(!laptop.counted(WINDOW).await.unwrap().has_floor());
        exchange.admin.close(WINDOW).await;
        let paid = (1, json!({"price": 500, "transit": 1}));
        assert_eq!(private_outputs(&laptop, WINDOW).await, [paid]);
    });
}

#[test]
fn disowning_lists_none_of_a_thiefs_postings() {
    test(async |exchange| {
        let (code, mut record) =
            open_account_as(&exchange, "shipper", SHIPPER.role, Quota::UNLIMITED).await;
        let client_of = async |device: &str, record: &AccountRecord| {
            let keys = AccountKeys::open(record, &key_of(device)).unwrap();
            let config = Config {
                key: keys.working_key("shipper"),
                former_keys: keys.former_keys("shipper"),
                ..exchange.config(SHIPPER)
            };
            let host = exchange.world.machine(device).boot();
            Client::start(host, config).await.unwrap()
        };
        let load_of = |client: &Client, reference: u64| {
            Post::new(reference, vec![client.party().to_word(), 100])
        };
        let thief = client_of("phone", &record).await;
        assert_eq!(post(&thief, load_of(&thief, 1)).await, Fate::Saved);
        let amendment =
            Amendment::enrolling(&record, "laptop".into(), key_of("laptop").public(), true);
        let owner = registry(&exchange, code.key());
        record = owner.amend(&code, &record, amendment).await.unwrap().record;
        let laptop = client_of("laptop", &record).await;
        disown(&laptop).await;
        assert_eq!(post(&laptop, load_of(&laptop, 2)).await, Fate::Saved);
        exchange.admin.close(WINDOW).await;
        crate::away::close(&exchange, 1).await;
        let ended = ends(&laptop, 2).await;
        assert_eq!(Vec::from_iter(ended.iter().map(|it| &it.0)), ["2"]);
    });
}

/// Two lost disks of the thief's have drawn all of a strict quota, and its bids fill the operators' books.
#[test]
fn a_thief_that_has_drawn_everything_keeps_the_owner_from_no_bid() {
    let setup = Setup {
        source: BY_DAY,
        quota: Quota {
            bids: 4,
            postings: 0,
            ..Quota::UNLIMITED
        },
        ..Setup::default()
    };
    let quota = setup.quota;
    crate::test_with(setup, async move |exchange| {
        let (code, mut record) = open_account_with(&exchange, quota).await;
        let machine = exchange.world.machine("phone");
        for is_sent in [false, true] {
            let (thief, _) = start(&exchange, "phone", &record).await.unwrap();
            let none = Order {
                value: Some(json!({"trucks": 0})),
                ..trucks(0)
            };
            let ticket = thief.submit(WINDOW, vec![none; 4]).await.unwrap().remove(0);
            if is_sent {
                assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
            }
            machine.wipe();
        }
        let laptop = recover(&exchange, &code, &mut record, "laptop").await;
        assert!(laptop.submit(WINDOW, vec![trucks(0)]).await.is_err());
        disown(&laptop).await;
        for _ in 0..4 {
            assert_eq!(send(&laptop, trucks(0)).await, Fate::Saved);
        }
        assert!(laptop.submit(WINDOW, vec![trucks(0)]).await.is_err());
        assert_eq!(
            exchange.results(&laptop).await[0].1[0],
            json!({"has_trucks": true})
        );
    });
}

/// No operator shows the first key's sheets here, so only its draws hold the later key back.
#[test]
fn a_later_key_that_has_not_disowned_shares_the_first_keys_draws() {
    let setup = Setup {
        source: BY_DAY,
        quota: Quota {
            bids: 4,
            postings: 0,
            ..Quota::UNLIMITED
        },
        ..Setup::default()
    };
    let quota = setup.quota;
    crate::test_with(setup, async move |exchange| {
        let (code, mut record) = open_account_with(&exchange, quota).await;
        let signs_a_quota = async |client: Client, name| {
            let outcome = client.submit(WINDOW, vec![trucks(0); 4]).await;
            exchange.world.machine(name).wipe();
            outcome.is_ok()
        };
        let (phone, _) = start(&exchange, "phone", &record).await.unwrap();
        assert!(signs_a_quota(phone, "phone").await);
        let laptop = recover(&exchange, &code, &mut record, "laptop").await;
        assert!(signs_a_quota(laptop, "laptop").await);
        let (laptop, _) = start(&exchange, "laptop", &record).await.unwrap();
        assert!(
            !signs_a_quota(laptop, "laptop").await,
            "the party could overdraw"
        );
    });
}

#[test]
fn a_thief_that_has_used_up_the_loan_keeps_the_owner_from_no_withdrawal() {
    test(|exchange| async move {
        let pool = Pool {
            bids: 1_000,
            sheets: 32,
            slots: 1_000,
            postings: 1_000,
        };
        let limit = Change::Limit {
            roles: Vec::new(),
            deployment: 0,
            capacity: Some(Capacity {
                pool,
                ..Capacity::UNLIMITED
            }),
            quotas: Vec::new(),
        };
        exchange.admin.change(limit).await.unwrap();
        let quota = Quota {
            bids: 100,
            sheets: 1,
            slots: 1,
            postings: 1,
            borrows: true,
            is_default: false,
        };
        let (code, mut record) = open_account_with(&exchange, quota).await;
        let (thief, _) = start(&exchange, "phone", &record).await.unwrap();
        let host = exchange.world.host();
        let is_saved = async |client: &Client, order| {
            let Ok(mut tickets) = client.submit(WINDOW, vec![order]).await else {
                return false;
            };
            let verdict = host.timeout(A_WHILE, tickets.remove(0).verdict()).await;
            verdict.is_some_and(|it| it.unwrap().fate == Fate::Saved)
        };
        assert!(is_saved(&thief, withdrawal(1)).await);
        assert!(is_saved(&thief, offer(2, 1)).await);
        let mut price = 1;
        while is_saved(&thief, offer(0, price)).await {
            price += 1;
        }
        assert!(price > 2, "the thief has borrowed nothing");
        let laptop = recover(&exchange, &code, &mut record, "laptop").await;
        assert!(
            is_saved(&laptop, withdrawal(0)).await,
            "a party that borrows gets no new room to withdraw"
        );
    });
}

/// `None` if it stays pending.
async fn fate_of_named(exchange: &Exchange, client: &Client, order: Order) -> Option<Fate> {
    let name = Some(RequestName::new("first"));
    let tickets = client.submit_named(WINDOW, name, vec![order]).await;
    let verdict = tickets.unwrap().remove(0).verdict();
    let verdict = exchange.world.host().timeout(A_WHILE, verdict).await;
    verdict.map(|it| it.unwrap().fate)
}

/// The office has a bid saved, and goes down while this order is pending. Then the key changes so many times.
async fn leave_pending(exchange: &Exchange, order: Order, changes: usize) -> AccountRecord {
    let (code, mut record) = open_account(exchange).await;
    let owner = registry(exchange, code.key());
    let others = ["phone", "tablet"];
    for device in ["office", "tablet", "laptop"] {
        let amended = owner.amend(&code, &record, adding(device)).await;
        record = amended.unwrap().record;
    }
    set_reserves(exchange, 500).await;
    let (office, _) = start(exchange, "office", &record).await.unwrap();
    assert_eq!(send(&office, offer(0, 400)).await, Fate::Saved);
    office.get_ready(0, &[1]).await;
    office.take_stock(WINDOW).await;

    let machine = exchange.world.machine("office");
    machine.set_weather(Some(LinkConditions {
        loss: 1.0,
        ..LinkConditions::CALM
    }));
    let name = Some(RequestName::new("first"));
    let submitted = office.submit_named(WINDOW, name, vec![order]);
    submitted.await.unwrap();
    exchange.world.sleep(Duration::from_secs(1)).await;
    machine.crash();
    drop(office);
    for device in &others[..changes] {
        let removal = Amendment {
            removed_devices: vec![(*device).into()],
            ..Amendment::default()
        };
        record = owner.amend(&code, &record, removal).await.unwrap().record;
    }
    machine.set_weather(None);
    record
}

/// Finding 1904.
#[test]
fn a_device_that_stays_sends_what_was_pending_when_the_key_changed() {
    for changes in 0..3 {
        test(async |exchange| {
            let record = leave_pending(&exchange, withdrawal(0), changes).await;
            let (office, _) = start(&exchange, "office", &record).await.unwrap();
            assert_eq!(office.sheets(0).await.unwrap().len(), 2);
            exchange.world.sleep(A_WHILE).await;
            exchange.admin.close(WINDOW).await;
            assert_eq!(
                private_outputs(&office, WINDOW).await,
                [(0, Json::Null)],
                "a pending withdrawal has died with its key"
            );
        });
    }
}

/// Findings 1982 and 1984.
#[test]
fn a_repeat_tells_the_fate_of_what_the_next_key_has_signed() {
    test(async |exchange| {
        let record = leave_pending(&exchange, withdrawal(0), 1).await;
        for device in ["office", "office", "laptop"] {
            let (client, _) = start(&exchange, device, &record).await.unwrap();
            let fate = fate_of_named(&exchange, &client, withdrawal(0)).await;
            assert_eq!(fate, Some(Fate::Saved));
            exchange.world.sleep(A_WHILE).await;
            let sheets = client.sheets(0).await.unwrap();
            let fates = Vec::from_iter(sheets.iter().map(|it| it.fate));
            assert_eq!(fates, [Some(Fate::Saved); 2], "on the {device}");
            exchange.world.machine(device).crash();
        }
    });
}

/// Finding 1981.
#[test]
fn what_is_signed_again_undoes_no_later_decision() {
    test(async |exchange| {
        let record = leave_pending(&exchange, offer(0, 300), 1).await;
        let (laptop, _) = start(&exchange, "laptop", &record).await.unwrap();
        assert_eq!(send(&laptop, withdrawal(0)).await, Fate::Saved);
        let (office, _) = start(&exchange, "office", &record).await.unwrap();
        let fate = fate_of_named(&exchange, &office, offer(0, 300)).await;
        assert_eq!(fate, Some(Fate::Contested));
        exchange.admin.close(WINDOW).await;
        assert_eq!(private_outputs(&office, WINDOW).await, [(0, Json::Null)]);
    });
}

#[test]
fn a_pending_bid_keeps_its_value_under_the_next_key() {
    test(async |exchange| {
        let record = leave_pending(&exchange, offer(1, 321), 1).await;
        let rival = exchange.client(CARRIER).await;
        assert_eq!(send(&rival, offer(1, 100)).await, Fate::Saved);
        let (office, _) = start(&exchange, "office", &record).await.unwrap();
        let fate = fate_of_named(&exchange, &office, offer(1, 321)).await;
        assert_eq!(fate, Some(Fate::Saved));
        assert_eq!(exchange.results(&rival).await, [(1, won(321))]);
    });
}

/// The pads of the key in between are not to be had, and to skip that key could be equivocation.
#[test]
fn a_pending_bid_that_has_missed_two_keys_is_refused_in_time_to_send_it_anew() {
    test(async |exchange| {
        let record = leave_pending(&exchange, offer(1, 321), 2).await;
        let (office, _) = start(&exchange, "office", &record).await.unwrap();
        let fate = fate_of_named(&exchange, &office, offer(1, 321)).await;
        assert_eq!(fate, Some(Fate::Refused(Refusal::Revoked)));
        assert_eq!(send(&office, offer(1, 321)).await, Fate::Saved);
    });
}
