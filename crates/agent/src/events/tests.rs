use super::{delivery::signature, webhook::check_url, *};
use axum::{
    Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
};

const TEXT: &str = "\"}\r\nwebhook-id: 1\r\n\r\n<b>=Zürich\\";

fn open(home: &Path) -> Events {
    let awards = Awards::open(home.join("awards")).unwrap();
    Events::open(home, Arc::new(awards)).unwrap()
}

/// Starts as an agent does, whose one window has brought three awards.
async fn start(home: &Path) -> Events {
    let award = |auction: u32| -> Award {
        let award = json!({
            "id": 0, "time": "2027-01-05T10:00:00Z", "deployment": "lane", "round": 1, "stage": 0,
            "auction": auction, "parameters": {"origin": TEXT}, "outputs": {"price": u64::MAX},
        });
        serde_json::from_value(award).unwrap()
    };
    let events = open(home);
    let three = Vec::from([0, 1, 2].map(award));
    events
        .awards
        .batches
        .add("c-d0-1-0".into(), three)
        .await
        .unwrap();
    events
        .announce_awards("carrier-0", "c-d0-1-0")
        .await
        .unwrap();
    events
}

type Call = (HeaderMap, String, oneshot::Sender<StatusCode>);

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

async fn expect(calls: &mut mpsc::Receiver<Call>, id: u64) -> oneshot::Sender<StatusCode> {
    let (headers, body, answer) = calls.recv().await.unwrap();
    let event: Value = body.parse().unwrap();
    assert_eq!(event["id"], id);
    assert_eq!(event["key"], headers["webhook-id"].to_str().unwrap());
    assert_eq!(event["data"]["parameters"]["origin"], TEXT);
    assert_eq!(event["data"]["outputs"]["price"], u64::MAX.to_string());
    answer
}

/// The delivery is killed as soon as the test's part ends.
async fn delivering(webhook: &Webhook, events: &Events, test: impl Future<Output = ()>) {
    tokio::select! {
        Err(error) = webhook.deliver(events) => panic!("{error}"),
        () = test => {}
    }
}

#[tokio::test]
async fn events_come_in_order_through_errors_silence_and_a_kill() {
    let home = tempfile::tempdir().unwrap();
    let (url, mut calls) = receiver().await;
    let webhook = Webhook::open(home.path(), 3).unwrap();
    webhook.set(url, None, 0).await.unwrap();
    delivering(&webhook, &start(home.path()).await, async {
        for status in [500, 307, 204] {
            let status = StatusCode::from_u16(status).unwrap();
            expect(&mut calls, 1).await.send(status).unwrap();
        }
        let _unanswered = expect(&mut calls, 2).await;
        expect(&mut calls, 2).await;
        assert!(webhook.failure.lock().as_ref().unwrap().contains("in time"));
    })
    .await;

    let webhook = Webhook::open(home.path(), 3).unwrap();
    let events = start(home.path()).await;
    delivering(&webhook, &events, async {
        for id in [2, 3] {
            expect(&mut calls, id).await.send(StatusCode::OK).unwrap();
        }
    })
    .await;
    assert_eq!(events.latest(), 3);
}

#[tokio::test]
async fn events_that_take_the_ids_of_lost_ones_are_sent() {
    let home = tempfile::tempdir().unwrap();
    let (url, mut calls) = receiver().await;
    let before_the_loss = Webhook::open(home.path(), 2).unwrap();
    before_the_loss.set(url, None, 2).await.unwrap();
    for latest in [0, 3] {
        let webhook = Webhook::open(home.path(), latest).unwrap();
        delivering(&webhook, &start(home.path()).await, async {
            expect(&mut calls, 1).await;
        })
        .await;
    }
}

#[tokio::test]
async fn a_new_address_gets_a_new_secret_and_what_the_old_one_has_not_taken() {
    let home = tempfile::tempdir().unwrap();
    let (old_url, mut old) = receiver().await;
    let (new_url, mut new) = receiver().await;
    let webhook = Webhook::open(home.path(), 3).unwrap();
    let set = async |url: &str, after| {
        webhook.set(url.into(), after, 3).await.unwrap();
        webhook.endpoint().await.unwrap().secret
    };
    delivering(&webhook, &start(home.path()).await, async {
        let old_secret = set(&old_url, Some(1)).await;
        let late = expect(&mut old, 2).await;
        let new_secret = set(&new_url, None).await;
        assert_ne!(old_secret, new_secret);
        late.send(StatusCode::OK).ok();
        let _unanswered = expect(&mut new, 2).await;
        assert_eq!(set(&new_url, Some(0)).await, new_secret);
        expect(&mut new, 1).await;
        assert!(old.is_empty());
    })
    .await;
}

#[tokio::test]
async fn the_feed_stops_at_a_file_that_is_damaged_or_gone_and_not_before() {
    for content in [Some("torn"), None] {
        let home = tempfile::tempdir().unwrap();
        let events = start(home.path()).await;
        events
            .add("more", events.after(2).await.unwrap())
            .await
            .unwrap();
        let file = events
            .batches
            .file_of(&events.batches.after(3).await.unwrap());
        match content {
            Some(content) => std::fs::write(file, content).unwrap(),
            None => std::fs::remove_file(file).unwrap(),
        }
        let events = open(home.path());
        assert_eq!(events.page(0, 9).await.unwrap().len(), 3);
        let error = events.page(3, 9).await.err().unwrap().to_string();
        assert!(error.ends_with("go on after 4"), "{error}");
    }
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

/// The addresses are only parsed.
#[test]
fn prices_leave_the_machine_only_over_tls() {
    for good in [
        "https://tms.example/in?a=1",
        "http://127.0.0.1:80",
        "http://[::1]/",
    ] {
        assert_eq!(check_url(good), Ok(()));
    }
    for bad in [
        "http://tms.example/",
        "http://127.0.0.1.example/",
        "http://127.0.0.1@tms.example/",
        "https://tms.example:99999/",
        "ftp://127.0.0.1/",
        "tms.example",
        "",
    ] {
        assert!(check_url(bad).is_err(), "{bad}");
    }
}

#[tokio::test]
async fn pages_have_no_gap_or_repeat_in_whatever_order_they_are_asked_for() {
    let home = tempfile::tempdir().unwrap();
    let events = start(home.path()).await;
    for (after, length) in [
        (0, 1),
        (1, 1),
        (0, 1),
        (0, 1),
        (2, 1),
        (0, 2),
        (2, 2),
        (3, 2),
    ] {
        let page = events.page(after, length).await.unwrap();
        assert!(page.iter().map(|it| it.id).eq((after + 1..=3).take(length)));
    }
}
