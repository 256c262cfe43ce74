//! A whole agent on a simulated machine, which a test reaches only through its routes.

use super::{exchange::Setup, *};
use crate::api::{self, Caller, NamesFile, Site};
use axum::{
    Router,
    body::{Body, to_bytes},
    extract::ConnectInfo,
    http::{Request, request},
};
use bulkhead_primitives::Party;
use futures::StreamExt;
use serde_json::Value;
use tower_service::Service;

/// Its loads are offered, and then confirmed or dropped.
pub const CONFIRMED: &str = "
    committee 7 tolerating 2; family Carrier; family Shipper;
    program lane(shipper: Shipper, miles: u16) posted by shipper {
        stage bidding;
        input offers: [u8] once from Carrier {read: sender, trust: sender};
        let offers = endorse offers to {trust: all};
        let offered = declassify offers.min_by(|offer| offer.value).map(|offer| offer.sender) to {read: all};
        output offered to all;
        stage confirming;
        input confirm: [bool] once from Carrier {read: sender, trust: sender};
        let answers = endorse confirm to {trust: all};
        let winner = offered.filter(|it| answers.any(|answer| answer.value && answer.sender == it));
        output winner to all = declassify winner to {read: all};
    }";

pub struct Folder {
    pub context: Arc<AgentContext>,
    pub machine: Machine,
    api: Router,
}

/// An exchange whose only auctions are loads, and whose windows a test closes.
pub struct Market {
    pub exchange: Exchange,
    pub window: Window,
}

pub fn in_market<F: Future>(seed: u64, setup: Setup, test: impl FnOnce(Market) -> F) -> F::Output {
    let setup = Setup {
        auctions: Vec::new(),
        ..setup
    };
    let simulation = Simulation::new(seed).time_limit(Duration::from_secs(3_600));
    simulation.run(|world| async {
        let exchange = Exchange::set_up(world, setup).await;
        let window = WINDOW;
        test(Market { exchange, window }).await
    })
}

impl Market {
    /// Starts an agent on whatever the machine of this name has on its disk.
    pub async fn folder(&self, party: Party, machine: &str) -> Folder {
        let machine = self.exchange.world.machine(machine);
        self.folder_on(party, machine.boot(), machine).await
    }

    pub async fn folder_on(&self, party: Party, host: Host, machine: Machine) -> Folder {
        let context = launch_as(party, host, &self.exchange).await;
        let api = api::api(context.clone(), NamesFile(None));
        Folder {
            context,
            machine,
            api,
        }
    }

    /// Closes so many windows, each with time for its results and for the next listing.
    pub async fn close(&mut self, windows: usize) {
        let stages = self.exchange.engine.interface().stages.len().max(1) as u8;
        for _ in 0..windows {
            self.exchange.admin.close(self.window).await;
            self.window = self.window.next(stages);
            self.exchange.world.sleep(Duration::from_secs(2)).await;
        }
    }

    pub fn cut_off(&self, folder: &Folder) {
        for worker in workers(&self.exchange) {
            self.exchange.world.cut(&worker, &folder.machine);
            self.exchange.world.cut(&folder.machine, &worker);
        }
    }

    /// Bids on every open auction.
    pub async fn bid(&self, carrier: &Folder, value: Value) {
        let round = self.window.round;
        let auctions = carrier.get(&format!("rounds/{round}/auctions")).await;
        let bid = |it: &Value| json!({"auction": it["auction"], "value": value});
        let bids = Vec::from_iter(auctions.as_array().unwrap().iter().map(bid));
        let path = format!("rounds/{round}/bids/offers");
        let send = || carrier.ask("POST", &path, json!(bids));
        let mut answer = send().await;
        // Another folder of the party that starts just then takes over, and the answer asks for the bids again.
        while answer.0 == 412 {
            answer = send().await;
        }
        assert_eq!(answer.0, 200, "{}", answer.1);
    }
}

/// The head of the owner's request. Its place in the order of connections is taken now.
pub fn head(method: &str, path: &str, kind: &str) -> request::Builder {
    Request::builder()
        .method(method)
        .uri(format!("/v1/{path}"))
        .header("content-type", kind)
        .extension(Caller::Owner)
        .extension(None::<Site>)
        .extension(ConnectInfo(Position::next()))
}

/// A body's type and text. A string is a CSV file.
pub fn encode(body: Value) -> (&'static str, String) {
    match body {
        Value::String(file) => ("text/csv", file),
        body => ("application/json", body.to_string()),
    }
}

impl Folder {
    /// It borrows nothing, so that it can run as a task beside other requests.
    pub fn answer(&self, request: Request<Body>) -> impl Future<Output = (u16, Value)> + use<> {
        let mut api = self.api.clone();
        async move {
            let response = api.call(request).await.unwrap();
            let status = response.status().as_u16();
            let body = to_bytes(response.into_body(), usize::MAX).await.unwrap();
            (status, serde_json::from_slice(&body).unwrap())
        }
    }

    pub async fn ask(&self, method: &str, path: &str, body: Value) -> (u16, Value) {
        let (kind, text) = encode(body);
        let request = head(method, path, kind).body(text.into());
        self.answer(request.unwrap()).await
    }

    pub async fn must(&self, method: &str, path: &str, body: Value) -> Value {
        let (status, answer) = self.ask(method, path, body).await;
        assert_eq!(status, 200, "{method} {path}: {answer}");
        answer
    }

    pub async fn get(&self, path: &str) -> Value {
        self.must("GET", path, Value::Null).await
    }

    pub async fn list(&self, path: &str) -> Vec<Value> {
        serde_json::from_value(self.get(path).await).unwrap()
    }

    /// All after this id, as a reader gets them that asks until it is given none.
    pub async fn events_after(&self, mut id: u64) -> Vec<Value> {
        let mut events = Vec::new();
        loop {
            let page = self.list(&format!("events?after={id}&wait_ms=3000")).await;
            let Some(last) = page.last() else {
                return events;
            };
            id = last["id"].as_u64().unwrap();
            events.extend(page);
        }
    }

    /// What a stream sends before it falls silent.
    pub async fn stream(&self, path: &str) -> Vec<Value> {
        let request = head("GET", path, "").body(Body::empty()).unwrap();
        let response = self.api.clone().call(request).await.unwrap();
        assert_eq!(response.status(), 200);
        let mut frames = response.into_body().into_data_stream();
        let mut items = Vec::new();
        let silence = Duration::from_secs(5);
        while let Some(Some(frame)) = self.context.host.timeout(silence, frames.next()).await {
            let frame = String::from_utf8(frame.unwrap().into()).unwrap();
            let data = frame.lines().filter_map(|it| it.strip_prefix("data: "));
            items.extend(data.map(|it| it.parse::<Value>().unwrap()));
        }
        items
    }
}

/// The values at one place in each item.
pub fn column(items: &[Value], pointer: &str) -> Value {
    items
        .iter()
        .map(|it| it.pointer(pointer).cloned().unwrap_or_default())
        .collect()
}
