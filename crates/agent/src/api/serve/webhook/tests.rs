use super::*;
use crate::{
    api::{self, Caller, NamesFile},
    model::{
        events::{self, Event, News},
        history::{Reading, Summary},
        page::Page,
    },
    store::Shelf,
};
use axum::{
    Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use bulkhead_client::Config;
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::SecretKey;
use bulkhead_protocol::genesis::Cluster;
use serde_json::{Value, json};
use std::sync::Arc;
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
};
use tower_service::Service;

const TEXT: &str = "\"}\r\nwebhook-id: 1\r\n\r\n<b>=Zürich\\";

type Call = (HeaderMap, String, oneshot::Sender<StatusCode>);

/// The id of the first, second or third event.
fn id(place: u64) -> u64 {
    Page::stage(0, 0).start() + place
}

fn on_a_disk<F: Future>(test: impl FnOnce(Host) -> F) {
    let home = tempfile::tempdir().unwrap();
    let runtime = Runtime::new(Threads { light: 2, heavy: 1 }).unwrap();
    runtime.block_on(test(runtime.host(home.path())));
}

/// Starts as an agent does whose first round has brought three awards, and that no operator answers.
async fn start(host: &Host) -> Arc<AgentContext> {
    let cluster = Cluster {
        operators: Vec::new(),
    };
    let config = Config::new(cluster, "lane".into(), SecretKey::from_seed(&[1; 32]));
    let context = AgentContext::open(host.clone(), config, None)
        .await
        .unwrap();
    let event = |auction: u32| {
        let award = json!({
            "id": 0, "time": "2027-01-05T10:00:00Z", "deployment": "lane", "round": 0, "stage": 0,
            "auction": auction, "parameters": {"origin": TEXT}, "outputs": {"price": u64::MAX},
        });
        let news = News::AwardMade(serde_json::from_value(award).unwrap());
        Event::new("carrier-0", &auction.to_string(), news)
    };
    let page = Page::stage(0, 0);
    let events = events::number(page, [0, 1, 2].map(event).into()).unwrap();
    let store = &context.store;
    store.keep("", Shelf::Events, page, &events).await.unwrap();
    let reading = Reading {
        pages: vec![(page, Summary::of(&events))],
        with_all_events: Vec::from_iter(Some(0..Page::listing(1).start())),
        ..Reading::default()
    };
    store.make(Change::Read(reading)).await.unwrap();
    Arc::new(context)
}

/// Gives the secret.
async fn set(context: &Arc<AgentContext>, url: &str, after: Option<u64>) -> [u8; 32] {
    set_to(context, json!({"url": url, "after": after})).await
}

async fn set_to(context: &Arc<AgentContext>, webhook: Value) -> [u8; 32] {
    let body = webhook.to_string();
    let request = Request::put("/v1/webhook").extension(Caller::Owner);
    let mut api = api::api(context.clone(), NamesFile(None));
    let response = api.call(request.body(Body::from(body)).unwrap()).await;
    assert_eq!(response.unwrap().status(), 200);
    context.store.state().webhook.as_ref().unwrap().secret
}

/// Gives its address, and each request for the test to answer.
async fn receiver() -> (String, mpsc::Receiver<Call>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/hook", listener.local_addr().unwrap());
    let (calls, received) = mpsc::channel(8);
    let take = async move |headers: HeaderMap, body: String| {
        let (answer, status) = oneshot::channel();
        calls.send((headers, body, answer)).await.unwrap();
        (
            status.await.unwrap_or(StatusCode::GONE),
            [("location", "/moved")],
        )
    };
    let routes = Router::new()
        .route("/hook", post(take))
        .fallback(async || StatusCode::OK);
    tokio::spawn(axum::serve(listener, routes).into_future());
    (url, received)
}

async fn expect(calls: &mut mpsc::Receiver<Call>, place: u64) -> oneshot::Sender<StatusCode> {
    let (headers, body, answer) = calls.recv().await.unwrap();
    let event: Value = body.parse().unwrap();
    assert_eq!(event["id"], id(place));
    assert_eq!(event["key"], headers["webhook-id"].to_str().unwrap());
    assert_eq!(event["data"]["parameters"]["origin"], TEXT);
    assert_eq!(event["data"]["outputs"]["price"], u64::MAX.to_string());
    answer
}

/// The delivery is killed as soon as the test's part ends.
async fn delivering(context: &AgentContext, test: impl Future<Output = ()>) {
    tokio::select! {
        Err(error) = deliver(context) => panic!("{error}"),
        () = test => {}
    }
    context.store.at_rest().await;
}

#[test]
fn events_come_in_order_through_errors_silence_and_a_kill() {
    on_a_disk(async |host| {
        let (url, mut calls) = receiver().await;
        let context = start(&host).await;
        set(&context, &url, Some(0)).await;
        delivering(&context, async {
            for status in [500, 307, 204] {
                let status = StatusCode::from_u16(status).unwrap();
                expect(&mut calls, 1).await.send(status).unwrap();
            }
            let _unanswered = expect(&mut calls, 2).await;
            expect(&mut calls, 2).await;
            assert!(
                context
                    .webhook_failure
                    .lock()
                    .as_ref()
                    .unwrap()
                    .contains("in time")
            );
        })
        .await;

        drop(context);
        delivering(&*start(&host).await, async {
            for place in [2, 3] {
                expect(&mut calls, place)
                    .await
                    .send(StatusCode::OK)
                    .unwrap();
            }
        })
        .await;
    });
}

#[test]
fn a_new_address_gets_a_new_secret_and_what_the_old_one_has_not_taken() {
    on_a_disk(async |host| {
        let (old_url, mut old) = receiver().await;
        let (new_url, mut new) = receiver().await;
        let context = start(&host).await;
        delivering(&context, async {
            let old_secret = set(&context, &old_url, Some(id(1))).await;
            let late = expect(&mut old, 2).await;
            let new_secret = set(&context, &new_url, None).await;
            assert_ne!(old_secret, new_secret);
            late.send(StatusCode::OK).ok();
            let _unanswered = expect(&mut new, 2).await;
            assert_eq!(set(&context, &new_url, Some(0)).await, new_secret);
            expect(&mut new, 1).await;
            assert!(old.is_empty());
        })
        .await;
    });
}

#[test]
fn a_batch_is_a_list_that_comes_again_whole_until_it_is_taken() {
    on_a_disk(async |host| {
        let (url, mut calls) = receiver().await;
        let mut expect_list = async |places: &[u64], status: Option<StatusCode>| {
            let (headers, body, answer) = calls.recv().await.unwrap();
            let events: Vec<Value> = serde_json::from_str(&body).unwrap();
            let ids = Vec::from_iter(events.iter().map(|it| it["id"].as_u64().unwrap()));
            assert_eq!(ids, Vec::from_iter(places.iter().copied().map(id)));
            status.map(|it| answer.send(it));
            headers["webhook-id"].clone()
        };
        let context = start(&host).await;
        let secret = set_to(&context, json!({"url": url, "after": 0, "batch": 2})).await;
        delivering(&context, async {
            let refused = expect_list(&[1, 2], Some(StatusCode::BAD_GATEWAY)).await;
            assert_eq!(expect_list(&[1, 2], Some(StatusCode::OK)).await, refused);
            expect_list(&[3], None).await;
        })
        .await;

        drop(context);
        let context = start(&host).await;
        delivering(&context, async {
            expect_list(&[3], Some(StatusCode::OK)).await;
            let is_delivered = |it: &State| (it.market.delivered == Some(id(3))).then_some(());
            context.store.until(is_delivered).await;
            let wider = json!({"url": url, "after": 0, "batch": 1000});
            assert_eq!(set_to(&context, wider).await, secret);
            expect_list(&[1, 2, 3], None).await;
        })
        .await;
    });
}

#[test]
fn the_signature_is_that_of_the_standards_own_example() {
    let secret = BASE64_STANDARD.decode("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw");
    let key = "msg_p5jXN8AQM9LWM0D4loKWxJek";
    assert_eq!(
        signature(&secret.unwrap(), key, 1614265330, r#"{"test": 2432232314}"#),
        "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="
    );
}
