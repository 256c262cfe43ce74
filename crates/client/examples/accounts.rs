//! What accounts cost a ledger: `cargo run --release -p bulkhead-client --example accounts -- 500000`
#![expect(clippy::unwrap_used, reason = "a measurement fails by panicking")]

use bulkhead_client::account::{Amendment, RecoveryCode};
use bulkhead_primitives::{SecretKey, codec};
use bulkhead_protocol::{
    account::{
        APPLICATIONS_IN_A_BATCH, Acceptance, AccountEntry, Appointment, Mandate, Profile,
        RoleBudget,
    },
    fixtures,
    ledger::{Entry, Ledger, Snapshot},
    limits::Capacity,
    motion::Change,
    registry::{Lookup, Onlooker},
};
use std::time::{Duration, Instant};

fn ledger_with(registrar: &SecretKey) -> Ledger {
    let mut ledger = fixtures::ledger(1);
    let mut program = Box::new(ledger.deployments()[0].program.clone());
    program.name = "large".into();
    program.capacity = Capacity::UNLIMITED;
    program.max_auction_bids = None;
    let schedule = ledger.deployments()[0].schedule();
    let mandate = Mandate {
        suspensions_max: 0,
        key: registrar.public().clone(),
        first_number: 0,
        budget: vec![RoleBudget {
            name: "carrier".into(),
            role: 0,
            parties: u32::MAX,
            quota: fixtures::QUOTA,
        }],
    };
    let appointment = Appointment {
        serial: 0,
        mandate: Some(mandate),
        revoke_from: None,
        lifts_suspensions: false,
    };
    for change in [
        Change::Deploy { program, schedule },
        Change::Registrar {
            deployment: 1,
            appointment,
        },
    ] {
        ledger.apply(&fixtures::motion(&ledger, change)).unwrap();
    }
    ledger
}

fn time<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let outcome = work();
    println!("{what}: {:.1?}", start.elapsed());
    outcome
}

fn main() {
    let wanted: usize = std::env::args()
        .nth(1)
        .map_or(10_000, |it| it.parse().unwrap());
    let batches = wanted.div_ceil(APPLICATIONS_IN_A_BATCH);
    let random = &mut rand::rng();
    let registrar = SecretKey::generate(random);
    let mut ledger = ledger_with(&registrar);
    let content = Amendment {
        profile: Some(Profile {
            company: "Ortiz Brothers Trucking LLC".into(),
            carrier_number: "MC-1234567".into(),
            contact: "Ana Ortiz".into(),
            phone: "+1 555 010 0199".into(),
            email: "dispatch@ortiz.example".into(),
        }),
        new_roles: vec!["carrier".into()],
        new_device: Some(("phone".into(), registrar.public().clone())),
        apply_to: Some("large".into()),
        ..Amendment::default()
    };
    let model = RecoveryCode::generate(random)
        .open_account(content, None, random)
        .unwrap();
    let genesis = *ledger.roster().genesis();
    let accepted = |batch| {
        Entry::Account(AccountEntry::Accepted(Acceptance::new(
            &genesis, 1, batch, &registrar,
        )))
    };
    let signed = accepted(vec![model.clone(); APPLICATIONS_IN_A_BATCH]);
    assert!(time("a batch's signatures", || ledger.is_signed(&signed)));
    println!("a batch: {} bytes", codec::encode(&signed).len());

    let mut replaying = Duration::ZERO;
    let memory = allocation_counter::measure(|| {
        for _ in 0..batches {
            let mut batch = vec![model.clone(); APPLICATIONS_IN_A_BATCH];
            for declaration in &mut batch {
                declaration.record.recovery_key = rand::random();
                declaration.record.profile.carrier_number = format!("MC-{}", rand::random::<u64>());
                declaration.record.devices[0].key = rand::random();
                declaration.record.keys[0].key = SecretKey::generate(random).public().to_bytes();
            }
            let entry = accepted(batch);
            let start = Instant::now();
            // As a worker does, which keeps the old copy for its readers.
            let mut next = ledger.clone();
            next.replay(&entry).unwrap();
            ledger = next;
            replaying += start.elapsed();
        }
    });
    println!("a batch at a worker: {:.1?}", replaying / batches as u32);
    println!(
        "the ledger's memory: {} MB",
        memory.bytes_current / 1_000_000
    );
    let image = time("encoding it", || codec::encode(&ledger.snapshot()));
    println!("its snapshot: {} MB", image.len() / 1_000_000);
    time("decoding it", || codec::decode::<Snapshot>(&image)).unwrap();
    let parties = codec::encode(ledger.deployments()[1].admissions());
    println!("of which the parties: {} MB", parties.len() / 1_000_000);
    let page = time("a page of the directory", || {
        ledger.directory(
            &ledger.deployments()[1],
            &Lookup::ChangedAfter(0),
            Onlooker::Other,
        )
    });
    println!("that page: {} bytes", codec::encode(&page).len());
    for text in ["ortiz", "MC-1"] {
        time(&format!("a search for {text}"), || {
            let search = Lookup::Search(text.into());
            ledger.directory(&ledger.deployments()[1], &search, Onlooker::Other)
        });
    }
}
