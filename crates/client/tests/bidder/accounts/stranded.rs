//! Finding 1904. A device has a sheet pending when its account's key changes.

use super::*;
use bulkhead_client::RequestName;
use bulkhead_simulator::LinkConditions;

/// An account with the devices `phone`, `office` and `laptop`.
struct Account {
    code: RecoveryCode,
    record: AccountRecord,
}

impl Account {
    async fn open(exchange: &Exchange) -> Self {
        let (code, record) = open_account(exchange).await;
        let mut account = Self { code, record };
        for device in ["office", "laptop"] {
            account.amend(exchange, adding(device)).await;
        }
        account
    }

    async fn amend(&mut self, exchange: &Exchange, amendment: Amendment) {
        let owner = registry(exchange, self.code.key());
        let amended = owner.amend(&self.code, &self.record, amendment).await;
        self.record = amended.unwrap().record;
    }

    async fn start(&self, exchange: &Exchange, device: &str) -> Client {
        start(exchange, device, &self.record).await.unwrap().0
    }

    /// The office goes down with what it has pending, and the phone is removed.
    async fn strand(&mut self, exchange: &Exchange, office: Client) {
        office.flush().await.unwrap();
        let machine = exchange.world.machine("office");
        machine.crash();
        drop(office);
        let removal = Amendment {
            removed_devices: vec!["phone".into()],
            ..Amendment::default()
        };
        self.amend(exchange, removal).await;
        machine.set_weather(None);
    }
}

fn cut_off_the_office(exchange: &Exchange) {
    exchange
        .world
        .machine("office")
        .set_weather(Some(LinkConditions {
            loss: 1.0,
            ..LinkConditions::CALM
        }));
}

#[test]
fn a_stranded_request_replaces_nothing_later_and_its_repeat_is_saved() {
    test(|exchange| async move {
        let mut account = Account::open(&exchange).await;
        set_reserves(&exchange, 500).await;
        let office = account.start(&exchange, "office").await;
        office.get_ready(0, &[0, 1, 2]).await;
        assert_eq!(send(&office, offer(0, 400)).await, Fate::Saved);
        let request = async |client: &Client| {
            let orders = vec![withdrawal(0), offer(1, 400), offer(2, 400)];
            let name = Some(RequestName::new("a name"));
            client
                .submit_named(WINDOW, name, orders)
                .await
                .unwrap()
                .remove(0)
        };
        cut_off_the_office(&exchange);
        request(&office).await;
        account.strand(&exchange, office).await;
        let laptop = account.start(&exchange, "laptop").await;
        assert_eq!(send(&laptop, withdrawal(1)).await, Fate::Saved);

        // A second start signs nothing more.
        for _ in 0..2 {
            let office = account.start(&exchange, "office").await;
            exchange.world.sleep(A_WHILE).await;
            assert_eq!(office.sheets(0).await.unwrap().len(), 4);
            let repeat = request(&office).await;
            assert!(repeat.is_repeat && repeat.orders == [0, 1, 2]);
            assert_eq!(repeat.verdict().await.unwrap().fate, Fate::Saved);
            exchange.world.machine("office").crash();
        }
        exchange.admin.close(WINDOW).await;
        let paid = json!({"price": 500, "transit": 1});
        assert_eq!(
            private_outputs(&laptop, WINDOW).await,
            [(0, Json::Null), (1, Json::Null), (2, paid)]
        );
    });
}

#[test]
fn a_stranded_posting_is_listed_with_its_terms() {
    let setup = Setup {
        source: "
            committee 7 tolerating 2;
            family Carrier;
            family Shipper;
            program lane(poster: Carrier, miles: u16) posted by poster {
                input terms: u32? from poster {read: all, trust: poster};
                let terms = endorse terms to {trust: all};
                output reserve to poster = terms.or(0);
            }",
        auctions: Vec::new(),
        ..Setup::default()
    };
    test_with(setup, |exchange| async move {
        let mut account = Account::open(&exchange).await;
        let office = account.start(&exchange, "office").await;
        let mut load = bulkhead_client::Post::new(7, vec![ACME.to_word(), 100]);
        load.inputs.insert(0, json!(432));
        let cutting = async {
            let is_saved = |it: &bulkhead_client::Progress| it.fate == Some(Fate::Saved);
            while !office.sheets(1).await.unwrap().iter().any(is_saved) {
                exchange.world.sleep(Duration::from_micros(20)).await;
            }
            cut_off_the_office(&exchange);
        };
        futures::join!(office.post(WINDOW, vec![load]), cutting)
            .0
            .unwrap();
        account.strand(&exchange, office).await;

        let office = account.start(&exchange, "office").await;
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(office.sheets(0).await.unwrap().len(), 2);
        exchange.admin.close(WINDOW).await;
        assert_eq!(office.postings(1).await.unwrap().len(), 1);
        exchange.admin.close(NEXT).await;
        assert_eq!(
            private_outputs(&office, NEXT).await,
            [(0, json!({"reserve": 432}))]
        );
    });
}
