//! Lies about what was posted and how runs ended, to the log and to the posters.
//!
//! It votes as soon as the round is agreed, which is before any honest operator can, and all such
//! cheaters tell the same lie. In even rounds that is that nothing was posted and nothing awarded, so
//! that sold loads would run again. In odd ones a party has posted a load which it did not, and every
//! run was awarded.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_primitives::{Party, Shard};
use bulkhead_protocol::{
    bidder::Reply,
    feed::Report,
    ledger::{Deployment, Entry},
    load::{
        Ending, LoadsPage, LoadsVote, Offer, ReportedPost, ReportedRow, RoundReport, RunEnd, Span,
    },
};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct FalseListing {
    voted_on: BTreeSet<Shard>,
}

impl Meddler for FalseListing {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Feed(..) = message {
            self.lie_to_the_log(insider);
        }
        vec![message]
    }

    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, mut message: Message) -> Vec<Message> {
        match &mut message {
            Message::Report(Report::Submit(Entry::LoadsVote(_) | Entry::LoadsPage(_))) => {
                return Vec::new();
            }
            Message::Reply(Reply::Listed { auctions, .. }) => *auctions = Some(0),
            Message::Reply(Reply::Loads { part, .. }) => {
                part.began.clear();
                part.news_head.pop();
            }
            Message::Reply(Reply::News { part, .. }) => {
                for news in &mut part.news {
                    news.earlier.clear();
                    news.wins.clear();
                    for end in &mut news.ends {
                        end.ending = Ending::Cancelled;
                    }
                }
            }
            _ => {}
        }
        vec![message]
    }
}

impl FalseListing {
    fn lie_to_the_log(&mut self, insider: &mut Insider) {
        let mut lies = Vec::new();
        for deployment in insider.ledger.iter().flat_map(|it| it.deployments()) {
            let Some(window) = deployment.window_to_report() else {
                continue;
            };
            for shard in deployment.sharding(window.round).shards_of(window) {
                lies.push((shard, false_pages(deployment, shard)));
            }
        }
        for (shard, pages) in lies {
            insider.confess("voted for a false report");
            if self.voted_on.insert(shard)
                && let Some(vote) = insider.sign(LoadsVote::on(shard, &pages))
            {
                insider.submit(Entry::LoadsVote(vote));
            }
            for page in pages {
                insider.submit(Entry::LoadsPage(page));
            }
        }
    }
}

fn false_pages(deployment: &Deployment, shard: Shard) -> Vec<LoadsPage> {
    let round = shard.window.round;
    if round.is_multiple_of(2) {
        return Vec::new();
    }
    let form = &deployment.program.form;
    let party = Party::from_word(0);
    let offer = Offer {
        network: None,
        parameters: vec![0; form.parameters],
        span: Span::once(round + 1),
        seen: round,
        inputs: Vec::new(),
    };
    let forged = ReportedRow {
        party,
        reference: u64::from(shard.index).into(),
        post: Some(ReportedPost {
            stage: 0,
            version: 1,
            offer,
            is_equivocated: false,
            terms: None,
        }),
        cancels: false,
    };
    let auctions = 0..deployment.auctions(round).len() as u32;
    let report = RoundReport {
        run_ends: auctions
            .map(|it| (it, RunEnd::Awarded(Some(party))))
            .collect(),
        rows: vec![forged],
    };
    report.pages(shard, form)
}
