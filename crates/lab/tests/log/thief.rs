//! A thief has a removed device, and the help of two cheaters and of a worker that is cut off from its control
//! node. The registrar helps too.

use super::{CHEATERS, revoked::LAGGARD, rounds_of_lane};
use bulkhead_client::{
    Client, Config, Order,
    account::{AccountKeys, Amendment, RecoveryCode, Registry},
};
use bulkhead_devnet::local::Node;
use bulkhead_intake::IntakeMessage;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, stage},
};
use bulkhead_primitives::{OperatorId, Party, SecretKey, Time, Window};
use bulkhead_protocol::{
    account::{Appointment, Mandate, Profile, RoleBudget},
    bidder::{Reply, Request},
    feed::Feed,
    motion::Change,
    sheet::Sheet,
    sighting::CheckedSighting,
};
use bulkhead_worker::wire::Note;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

const VICTIM: Party = Party {
    number: 100,
    role: 0,
};

/// The thief heeds no news of its key, and the cheaters sight its sheet for the laggard.
struct Abet(Arc<OnceLock<Sheet>>);

impl Meddler for Abet {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Request(Request::Submit(sheets)) = &message
            && let Some(sheet) = sheets.iter().find(|it| it.header.party == VICTIM)
        {
            self.0.get_or_init(|| sheet.clone());
        }
        if CHEATERS.contains(&insider.me)
            && let Message::Feed(_, Feed::Tick) = &message
            && let Some((sheet, ledger)) = self.0.get().zip(insider.ledger.as_ref())
        {
            let signer = (ledger.roster(), insider.me, &insider.identity.key);
            let shard = sheet.header.shard;
            let stamp = sheet.stamp_in(ledger.roster());
            let group = CheckedSighting::sign(&[stamp], shard, signer).to_group();
            insider.tell(
                LAGGARD,
                shard,
                Note::Intake(shard.window, IntakeMessage::Sighting(group)),
            );
        }
        vec![message]
    }

    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        match message {
            Message::Reply(Reply::KeyReplaced) => Vec::new(),
            message => vec![message],
        }
    }
}

/// The simulator checks the results, in which the thief's bid would win, and runs the audit.
#[test]
fn a_removed_devices_sheet_is_struck_and_no_registrar_gives_the_party_to_its_thief() {
    let mut scenario = rounds_of_lane(1);
    scenario.exchange_mut().period = Duration::from_secs(60);
    scenario.cheats = CHEATERS.map(|cheater| (cheater, Vec::new())).into();
    let sheet = Arc::<OnceLock<_>>::default();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Abet(sheet.clone()))));
    let script = async |cluster: &Cluster| {
        let host = cluster.world.host();
        let random = &mut host.rng();
        let exchange = &cluster.scenario.exchanges[0];
        let name = &exchange.program.name;
        let unix_micros = cluster
            .admin
            .agreed(|it| it.deployments.first()?.closes)
            .await;
        let close = Time { unix_micros };
        let until_left =
            |seconds| host.sleep_until_wall_clock(close - Duration::from_secs(seconds));
        let machine = |operator, worker| cluster.machine(&Member::Node(Node { operator, worker }));
        let connect = |key| Registry::connect(&host, &cluster.contacts, key).unwrap();

        let [registrar, phone] = [(); 2].map(|()| SecretKey::generate(random));
        let mandate = Mandate {
            suspensions_max: 0,
            key: registrar.public().clone(),
            first_number: VICTIM.number,
            budget: vec![RoleBudget {
                name: "carrier".into(),
                role: VICTIM.role,
                parties: 2,
                quota: exchange.quota,
            }],
        };
        let appointment = Appointment {
            serial: 0,
            mandate: Some(mandate),
            revoke_from: None,
            lifts_suspensions: false,
        };
        cluster
            .admin
            .change(Change::Registrar {
                deployment: 0,
                appointment,
            })
            .await
            .unwrap();
        let content = Amendment {
            profile: Some(Profile {
                company: "Acme".into(),
                ..Profile::default()
            }),
            new_roles: vec!["carrier".into()],
            new_device: Some(("phone".into(), phone.public().clone())),
            apply_to: Some(name.clone()),
            ..Amendment::default()
        };
        let code = RecoveryCode::generate(random);
        let application = code.open_account(content.clone(), None, random).unwrap();
        let record = application.record.clone();
        let registrar = connect(registrar);
        let view = registrar.registrar(name).await.unwrap();
        registrar.accept(&view, vec![application]).await.unwrap();

        let stolen = AccountKeys::open(&record, &phone)
            .unwrap()
            .working_key("carrier");
        let takeover = RecoveryCode::generate(random).open_account(content, Some(&stolen), random);
        registrar
            .accept(&view, vec![takeover.unwrap()])
            .await
            .unwrap_err();
        let config = Config::new(cluster.contacts.clone(), name.clone(), stolen);
        let thief = Client::start(host.clone(), config).await.unwrap();
        thief.get_ready(0, &[0]).await;
        thief.take_stock(Window::first(0)).await;

        let [control, worker] = [None, Some(0)].map(|worker| machine(LAGGARD, worker));
        cluster.world.cut(&control, &worker);
        let removal = Amendment {
            removed_devices: vec!["phone".into()],
            ..Amendment::default()
        };
        connect(code.key())
            .amend(&code, &record, removal)
            .await
            .unwrap();
        let order = Order {
            auction: 0,
            input: 1,
            slot: 0,
            version: None,
            value: Some(serde_json::json!({"linehaul": 0, "fuel": 0, "transit": 0})),
        };
        thief.submit(Window::first(0), vec![order]).await.unwrap();
        until_left(35).await;
        cluster.world.mend(&control, &worker);

        // So the laggard's seal is among the five.
        until_left(1).await;
        let away = [4, 5].map(|operator| machine(OperatorId(operator), Some(0)));
        // The bidders would end the run before the script has.
        let bidder = cluster.machine(&cluster.members().pop().unwrap());
        away.iter().chain([&bidder]).for_each(|it| it.pause());
        host.sleep(Duration::from_secs(5)).await;
        away.iter().chain([&bidder]).for_each(|it| it.resume());
    };
    let (public, _) = stage(0, scenario, script).unwrap().audits.remove(0);
    let record = &public.shards[0];
    assert!(
        record.sheets.iter().all(|it| it.header.party != VICTIM),
        "the thief's bid counts"
    );
    assert!(
        record
            .struck_sheets
            .iter()
            .any(|it| it.header.party == VICTIM)
    );
}
