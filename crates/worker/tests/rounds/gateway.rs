//! One bidder who talks to one gateway by hand.

use crate::trial::{Site, Trial};
use bulkhead_host::{Limits, Link, LinkKind};
use bulkhead_primitives::{Digest, Party, SecretKey, Window, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    fixtures::bidder_key,
    limits::Quota,
    motion::{Bidder, Change},
    receipt::Basis,
    sheet::{Bid, Header, Refusal, Sheet},
};
use bytes::Bytes;
use std::time::Duration;

const CARRIER: Party = Party {
    number: 77,
    role: 0,
};

pub struct Caller<'a> {
    pub party: Party,
    site: &'a Site,
    genesis: Digest,
    link: Link,
    /// To further operators, which get every sheet too. Their replies are not read.
    copies: Vec<Link>,
}

impl<'a> Caller<'a> {
    async fn connect(site: &'a Site, operator: usize, key: &SecretKey) -> (Self, Reply) {
        let (contact, limits) = (
            &site.cluster.operators[operator],
            Limits {
                kind: LinkKind::Bidder,
                frame_bytes: 1 << 24,
                queue_bytes: 1 << 24,
            },
        );
        let link = site
            .world
            .host()
            .connect(&contact.gateways[0], key, &contact.key, limits)
            .await
            .unwrap();
        let mut caller = Self {
            party: CARRIER,
            site,
            genesis: site.admin.genesis().await.statement.id(),
            link,
            copies: Vec::new(),
        };
        let reply = caller
            .ask(Request::Hello {
                deployment: "rule".into(),
                wants_code: true,
            })
            .await
            .unwrap();
        (caller, reply)
    }

    /// Admits a carrier, whose quota is three sheets, and connects it to every operator.
    async fn admitted(site: &'a Site) -> Vec<Self> {
        site.at(0, -3500).await;
        Self::admit(site, &[CARRIER], 3).await;
        futures::future::join_all((0..7).map(|operator| Self::of(site, operator, CARRIER))).await
    }

    pub async fn admit(site: &Site, parties: &[Party], sheets: u64) {
        let bidder = |&party| Bidder {
            party,
            key: bidder_key(party).public().clone(),
            quota: Quota {
                sheets,
                ..Quota::UNLIMITED
            },
        };
        let bidders = parties.iter().map(bidder).collect();
        site.admin
            .change(Change::Admit {
                deployment: 0,
                bidders,
            })
            .await
            .unwrap();
        site.world.sleep(Duration::from_millis(100)).await;
    }

    pub async fn of(site: &'a Site, operator: usize, party: Party) -> Self {
        let (caller, _greeting) = Self::connect(site, operator, &bidder_key(party)).await;
        Self { party, ..caller }
    }

    /// An operator gives a receipt only for a sheet that two others have too.
    pub async fn send_copies_to(&mut self, operators: [usize; 2]) {
        for operator in operators {
            let other = Self::of(self.site, operator, self.party).await;
            self.copies.push(other.link);
        }
    }

    pub fn send(&self, request: &Request) {
        if matches!(request, Request::Submit(_)) {
            for link in &self.copies {
                link.sender.send(codec::encode(request));
            }
        }
        self.link.sender.send(codec::encode(request));
    }

    pub async fn ask(&mut self, request: Request) -> Option<Reply> {
        self.send(&request);
        self.reply().await
    }

    /// The next frame that is not the calendar, which comes unasked.
    pub async fn reply(&mut self) -> Option<Reply> {
        let host = self.site.world.host();
        loop {
            let frame = host
                .timeout(Duration::from_millis(500), self.link.receiver.recv())
                .await??;
            match codec::decode(&frame).unwrap() {
                Reply::Calendar(_) | Reply::Directions(_) => {}
                reply => return Some(reply),
            }
        }
    }

    pub fn has_lost_its_link(&self) -> bool {
        self.link.sender.is_closed()
    }

    /// The withdrawal of an offer that was never made, which changes no result.
    pub fn sheet(&self, auction: u32, version: u64) -> Sheet {
        let program = &self.site.program;
        let input = program
            .form
            .inputs
            .iter()
            .position(|input| input.slots > 1)
            .unwrap() as u8;
        let header = Header {
            program: program.hash,
            epoch: 0,
            shard: program
                .first_sharding()
                .intake_shard(self.party)
                .in_window(Window::first(0)),
            party: self.party,
            salt: [0; 16],
            bids: vec![Bid {
                auction,
                input,
                slot: 0,
                version,
                withdrawn: true,
            }],
            clear: Bytes::new(),
            loads: Vec::new(),
            carried_rows: None,
            carried: None,
            series: None,
        };
        Sheet::sign(header, Bytes::new(), &self.genesis, &bidder_key(self.party))
    }

    /// As [`Self::sheet`], but with a value.
    fn bid(&self, auction: u32, version: u64) -> Sheet {
        let mut header = self.sheet(auction, version).header;
        let input = &self.site.program.form.inputs[usize::from(header.bids[0].input)];
        header.bids[0].withdrawn = false;
        header.clear = vec![0; input.plaintext_bytes].into();
        let sealed = vec![0; input.ciphertext_bytes].into();
        Sheet::sign(header, sealed, &self.genesis, &bidder_key(self.party))
    }

    pub async fn submit(&mut self, sheet: Sheet) -> Result<Basis, Refusal> {
        match self.ask(Request::Submit(vec![sheet])).await {
            Some(Reply::Receipt(receipt)) => Ok(receipt.promise.statement.basis),
            Some(Reply::Refused { reason, .. }) => Err(reason),
            _ => panic!("a sheet got no verdict"),
        }
    }
}

#[test]
fn a_request_of_a_later_release_is_called_unsupported_and_the_link_stays() {
    Trial {
        rounds: 1,
        ..Trial::default()
    }
    .run(20, async |site| {
        let mut caller = Caller::admitted(site).await.remove(0);
        caller.link.sender.send(codec::encode(&(1000u32, "more")));
        assert!(caller.reply().await == Some(Reply::Unsupported { request: 1000 }));
        let clock = caller.ask(Request::Clock { question: 7 }).await;
        assert!(matches!(clock, Some(Reply::Clock { question: 7, .. })));
    });
}

#[test]
fn a_stranger_learns_nothing() {
    Trial {
        rounds: 1,
        ..Trial::default()
    }
    .run(20, async |site| {
        site.at(0, -3000).await;
        let (mut stranger, greeting) = Caller::connect(site, 0, &bidder_key(CARRIER)).await;
        assert!(greeting == Reply::Unknown);
        assert!(stranger.ask(Request::PadKeys { epoch: 0 }).await.is_none());
    });
}

#[test]
fn each_bad_sheet_gets_its_reason_from_whichever_sibling_serves_it() {
    Trial {
        rounds: 1,
        workers: 2,
        shards: 2,
        ..Trial::default()
    }
    .run(21, async |site| {
        // Each of the two workers takes the sheets of one of these.
        let carriers = [77, 78].map(|number| Party { number, ..CARRIER });
        site.at(0, -3500).await;
        Caller::admit(site, &carriers, 3).await;
        for (auction, carrier) in (0..).zip(carriers) {
            let mut caller = Caller::of(site, 3, carrier).await;
            caller.send_copies_to([4, 5]).await;
            let mut forged = caller.sheet(auction, 9);
            forged.signature.0[0] ^= 1;
            assert_eq!(caller.submit(forged).await, Err(Refusal::BadSignature));
            let mut borrowed = caller.sheet(auction, 9);
            borrowed.header.party.number = 0;
            assert_eq!(caller.submit(borrowed).await, Err(Refusal::BadSignature));
            let unlisted = 1000 + auction;
            assert_eq!(
                caller.submit(caller.sheet(unlisted, 1)).await,
                Err(Refusal::UnknownAuction(unlisted))
            );
            for version in 1..=3 {
                assert!(caller.submit(caller.bid(auction, version)).await.is_ok());
            }
            assert_eq!(
                caller.submit(caller.bid(auction, 4)).await,
                Err(Refusal::OverSheetQuota(3))
            );
            // These are withdrawals, which have as many sheets again, and then spare ones.
            for version in 5..=8 {
                assert!(caller.submit(caller.sheet(auction, version)).await.is_ok());
            }
        }
    });
}

#[test]
fn a_sheet_gets_the_same_verdict_long_after_and_from_an_operator_that_never_saw_it() {
    Trial {
        rounds: 7,
        ..Trial::default()
    }
    .run(22, async |site| {
        let mut callers = Caller::admitted(site).await;
        let submit = async |caller: &mut Caller| caller.submit(caller.sheet(0, 1)).await;
        for verdict in futures::future::join_all(callers[..5].iter_mut().map(submit)).await {
            assert!(matches!(verdict, Ok(Basis::Book { .. })));
        }
        let caller = &mut callers[6];
        for (window, millis) in [(0, 5), (0, 2000), (6, 0)] {
            site.at(window, millis).await;
            assert_eq!(
                caller.submit(caller.sheet(0, 1)).await,
                Ok(Basis::AgreedSet)
            );
            assert_eq!(caller.submit(caller.sheet(0, 2)).await, Err(Refusal::Late));
        }
    });
}

#[test]
fn a_forger_is_slowed_to_a_trickle_and_nobody_else_is() {
    let findings = Trial {
        rounds: 1,
        ..Trial::default()
    }
    .run(23, async |site| {
        let mut callers = Caller::admitted(site).await;
        let flood = async |caller: &mut Caller| {
            let (mut forged, mut refusals) = (caller.sheet(0, 1), 0);
            forged.signature.0[0] ^= 1;
            let end = site.world.now() + Duration::from_secs(2);
            while site.world.now() < end {
                assert_eq!(
                    caller.submit(forged.clone()).await,
                    Err(Refusal::BadSignature)
                );
                refusals += 1;
            }
            assert!(refusals < 60, "{refusals} forgeries were checked");
        };
        futures::future::join_all(callers.iter_mut().map(flood)).await;
    });
    assert_eq!(findings.saved, 1.0);
}
