//! Seven operators, two parties with two devices each, and a witness. It does what the driver says, and keeps the
//! history.

use super::{
    calls::{NETWORK, inputs},
    history::*,
};
use crate::tests::{
    exchange::{CARRIER, SHIPPER},
    folder::{Folder, Market, encode, head},
    workers,
};
use axum::body::Body;
use bulkhead_client::{Client, Focus};
use bulkhead_protocol::load;
use bulkhead_simulator::{DiskImage, Machine, World};
use futures::stream;
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::{convert::Infallible, sync::Arc, time::Duration};

/// Every run tells the shipper what it has run with.
pub const RULE: &str = "
    committee 7 tolerating 2; family Carrier; family Shipper;
    program lane(shipper: Shipper, miles: u16) posted by shipper {
        input reserve: u32? from shipper {read: shipper, trust: shipper};
        input transit: u32? from shipper {read: shipper, trust: shipper};
        input offers: [{price: u32}] once from Carrier barred by shipper {read: sender, trust: sender};
        let (reserve, transit, offers) = endorse (reserve, transit, offers) to {trust: all};
        let best = offers.min_by(|it| it.price);
        let deal = best.filter(|it| it.price <= reserve.or(0));
        let winner = declassify deal.map(|it| it.sender) to {read: operators};
        output awarded to operators = winner;
        output winner to shipper | winner;
        let used = {reserve: reserve, transit: transit, offer: best.map(|it| it.price)};
        output used to shipper = declassify used to {read: shipper};
    }";

/// No request may take longer, once every link is whole.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(120);

struct Seat {
    folder: Folder,
    backup: DiskImage,
    restores: u32,
}

/// The links that are down.
struct Cut {
    device: Device,
    operators: usize,
    /// Its place among the history's faults.
    fault: usize,
}

pub struct Stage {
    market: Market,
    /// A client of the shipper's that signs nothing. It reads the ledger and the results past the agent.
    witness: Client,
    seats: Vec<Seat>,
    cut: Option<Cut>,
    pub history: Arc<Mutex<History>>,
}

async fn start(market: &Market, device: Device) -> Folder {
    let party = if device.is_shippers() {
        SHIPPER
    } else {
        CARRIER
    };
    market.folder(party, &format!("{device:?}")).await
}

fn listed(load: &load::Load, auction: Option<u32>) -> Listed {
    let mut references = REFERENCES.into_iter();
    Listed {
        id: load.id,
        reference: references
            .find(|it| *it == load.reference.as_str())
            .unwrap(),
        miles: load.parameters[1] as u32,
        is_private: load.network.is_some(),
        last_round: load.span.last_round,
        auction,
    }
}

fn end(end: &load::End) -> Option<(Listed, Ending)> {
    let ending = match end.ending {
        load::Ending::Replaced => return None,
        load::Ending::Awarded(_) => Ending::Awarded,
        load::Ending::Cancelled => Ending::Cancelled,
        load::Ending::Expired(None) => Ending::Expired,
        load::Ending::TermsSpent => Ending::TermsSpent,
        load::Ending::Refused(load::RowRefusal::Stale) => Ending::Refused,
        other => panic!("nothing here gives a load cause to end as {other:?}"),
    };
    Some((listed(&end.load, None), ending))
}

impl Stage {
    pub async fn new(market: Market, history: History) -> Self {
        let mut seats = Vec::new();
        for device in Device::ALL {
            let folder = start(&market, device).await;
            folder.get("rounds/open").await;
            if device.is_shippers() {
                plant_drafts(&folder, &history.drafts).await;
            }
            seats.push(Seat {
                backup: folder.machine.image(),
                folder,
                restores: 0,
            });
        }
        let path = format!("networks/{NETWORK}");
        let office = &seats[Device::Office as usize].folder;
        office.must("PUT", &path, json!(["carrier-0"])).await;
        Self {
            witness: market.exchange.client(SHIPPER).await,
            market,
            seats,
            cut: None,
            history: Arc::new(history.into()),
        }
    }

    pub fn world(&self) -> &World {
        &self.market.exchange.world
    }

    pub fn round(&self) -> u64 {
        self.market.window.round
    }

    pub fn cut_device(&self) -> Option<Device> {
        self.cut.as_ref().map(|it| it.device)
    }

    /// Connects now, and gives the request's number. It runs in the device's process, so a crash loses its answer.
    pub fn send(&self, mut request: Request) -> usize {
        let world = self.world().clone();
        let seat = &self.seats[request.device as usize];
        request.sent = world.elapsed();
        request.restores = seat.restores;

        let call = request.call();
        let (kind, text) = encode(call.body);
        let mut head = head(call.method, &call.path, kind);
        if let Some(name) = request.name {
            head = head.header("idempotency-key", name);
        }
        let host = seat.folder.context.host.clone();
        let delay = host.sleep(request.body_delay);
        let body = stream::once(async {
            delay.await;
            Ok::<_, Infallible>(text)
        });
        let answering = (seat.folder).answer(head.body(Body::from_stream(body)).unwrap());

        let history = self.history.clone();
        let number = history.lock().requests.len();
        history.lock().requests.push(request);
        let noting = async move {
            let answer = answering.await;
            let request = &mut history.lock().requests[number];
            request.answer = Some(answer);
            request.ended = Some(world.elapsed());
        };
        host.spawn(noting).detach();
        number
    }

    /// Says whether the request has ended within that time.
    pub async fn await_end(&self, number: usize, patience: Duration) -> bool {
        let began = self.world().elapsed();
        while self.history.lock().requests[number].ended.is_none() {
            let waited = self.world().elapsed() - began;
            if waited >= patience {
                return false;
            }
            let pause = Duration::from_millis(2) + waited / 8;
            self.world().sleep(pause).await;
        }
        true
    }

    /// Gives the moment at which the close began, for [`Self::await_listing`].
    pub async fn begin_close(&self) -> Moment {
        let began = self.world().elapsed();
        self.market.exchange.admin.close(self.market.window).await;
        began
    }

    pub async fn await_listing(&mut self, began: Moment) {
        let window = self.market.window;
        let next = window.round + 1;
        let update = self.witness.loads_since(0, next).await.unwrap();
        let during = began..self.world().elapsed();
        let news = update.news.iter().filter(|it| it.round == next);
        let ends = Vec::from_iter(news.flat_map(|it| &it.ends).filter_map(end));
        let live = update.began.iter().map(|it| {
            let run = it.last_run.filter(|run| run.round == next);
            listed(&it.load, run.map(|run| run.auction))
        });
        let close = Close {
            during,
            outcomes: self.outcomes().await,
            ends,
            live: live.collect(),
        };
        self.history.lock().closes.push(close);
        self.market.window = window.next(1);
    }

    /// The loads that are in auction now, each with its auction's number.
    pub fn auctions(&self) -> Vec<(u32, Reference)> {
        let history = self.history.lock();
        let live = history.closes.last().into_iter().flat_map(|it| &it.live);
        Vec::from_iter(live.filter_map(|it| Some((it.auction?, it.reference))))
    }

    async fn outcomes(&self) -> Vec<Outcome> {
        let published = self.witness.results(self.market.window, &Focus::OWN).await;
        let results = published.unwrap().results;
        let outcome = |(auction, reference)| {
            let result = results.iter().find(|it| it.auction == auction).unwrap();
            let bulkhead_client::Ending::Result { private, .. } = &result.ending else {
                panic!("auction {auction} was aborted");
            };
            let outputs = private.as_ref().unwrap();
            let used = |name| outputs["used"][name].as_u64().map(|it| it as u32);
            Outcome {
                auction,
                reference,
                terms: INPUTS.map(used),
                offer: used("offer"),
                is_awarded: outputs.get("winner").is_some_and(|it| !it.is_null()),
            }
        };
        self.auctions().into_iter().map(outcome).collect()
    }

    fn note_fault(&self, device: Device, what: &'static str) -> usize {
        let now = self.world().elapsed();
        let faults = &mut self.history.lock().faults;
        faults.push(Fault {
            device,
            what,
            during: now..now,
        });
        faults.len() - 1
    }

    fn for_each_link(&self, cut: &Cut, act: impl Fn(&World, &Machine, &Machine)) {
        let machine = &self.seats[cut.device as usize].folder.machine;
        let workers = workers(&self.market.exchange);
        for worker in &workers[..workers.len() / 7 * cut.operators] {
            act(self.world(), worker, machine);
            act(self.world(), machine, worker);
        }
    }

    /// Cuts the device off from all operators, or from three. Then its sheets reach the others, and are not saved.
    pub fn cut(&mut self, device: Device, is_whole: bool) {
        let (operators, what) = if is_whole {
            (7, "cut off")
        } else {
            (3, "cut off from three operators")
        };
        let cut = Cut {
            device,
            operators,
            fault: self.note_fault(device, what),
        };
        self.history.lock().faults[cut.fault].during.end = Moment::MAX;
        self.for_each_link(&cut, World::cut);
        self.cut = Some(cut);
    }

    pub fn mend(&mut self) {
        if let Some(cut) = self.cut.take() {
            self.for_each_link(&cut, World::mend);
            self.history.lock().faults[cut.fault].during.end = self.world().elapsed();
        }
    }

    pub fn back_up(&mut self, device: Device) {
        let seat = &mut self.seats[device as usize];
        seat.backup = seat.folder.machine.image();
    }

    /// Cuts the device's power, and starts it again: on its own disk, or on its last backup.
    pub async fn restart(&mut self, device: Device, is_restored: bool) {
        let seat = &mut self.seats[device as usize];
        if is_restored {
            seat.folder.machine.restore(&seat.backup);
            seat.restores += 1;
        } else {
            seat.folder.machine.crash();
        }
        self.note_fault(device, if is_restored { "restored" } else { "down" });
        let now = self.world().elapsed();
        for request in &mut self.history.lock().requests {
            if request.device == device {
                request.ended.get_or_insert(now);
            }
        }
        self.seats[device as usize].folder = start(&self.market, device).await;
    }

    /// Mends every link, and waits for every answer.
    pub async fn settle(&mut self) {
        self.mend();
        let count = self.history.lock().requests.len();
        for number in 0..count {
            let has_ended = self.await_end(number, ANSWER_TIME_MAX).await;
            let request = &self.history.lock().requests[number];
            assert!(has_ended, "a request hangs: {request}");
        }
    }

    /// Notes what the shipper's devices and a new one show.
    pub async fn into_history(self) -> History {
        let new = self.market.folder(SHIPPER, "New").await;
        let old = [Device::Office, Device::Laptop].map(|it| &self.seats[it as usize].folder);
        for folder in old.into_iter().chain([&new]) {
            let view = self.view(folder).await;
            self.history.lock().views.push(view);
        }
        std::mem::take(&mut self.history.lock())
    }

    async fn view(&self, folder: &Folder) -> View {
        // A device that was cut off may not have dialled again yet.
        while folder.ask("GET", "rounds/open", Value::Null).await.0 != 200 {
            self.world().sleep(Duration::from_secs(1)).await;
        }
        View {
            device: folder.machine.name().into(),
            loads: serde_json::from_value(folder.get("loads").await["loads"].take()).unwrap(),
            events: folder.events_after(0).await,
        }
    }
}

/// Leaves them as the upgrade from release 4760f03e would.
async fn plant_drafts(folder: &Folder, drafts: &[(Row, u64)]) {
    if drafts.is_empty() {
        return;
    }
    folder.get("loads").await;
    let mut state = folder.context.store.state().clone();
    for (row, last_round) in drafts {
        let load = json!({
            "reference": row.reference, "deployment": "lane", "state": "draft", "span": {"last_round": last_round},
            "parameters": {"miles": row.miles}, "cancel_requested": false, "pending": false,
        });
        let draft = json!({"load": load, "inputs": inputs(row.terms), "unread_round": 0});
        let reference = load::Reference::new(row.reference).unwrap();
        let drafts = &mut state.market.loads.drafts;
        drafts.insert(reference, serde_json::from_value(draft).unwrap());
    }
    folder.context.store.replace(state).await.unwrap();
}
