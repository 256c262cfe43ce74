//! Lies about what was posted, to the log and to the posters.
//!
//! It votes as soon as the window is agreed, which is before any honest operator can, and all such
//! cheaters tell the same lie: in even rounds that nothing was posted, and in odd ones that a party
//! posted an auction which it did not.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_primitives::{Party, Shard};
use bulkhead_protocol::{
    bidder::Reply,
    feed::Report,
    ledger::{Deployment, Entry},
    posting::{PostingFate, PostingsPage, PostingsVote, Resolution, Resolved},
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
            Message::Report(Report::Submit(Entry::PostingsVote(_) | Entry::PostingsPage(_))) => {
                return Vec::new();
            }
            Message::Reply(Reply::Postings {
                page: Some(page), ..
            }) => {
                page.listed = 0;
                for posted in &mut page.postings {
                    posted.fate = PostingFate::Listed(0);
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
            let Some(window) = deployment.window_to_list() else {
                continue;
            };
            for shard in deployment.sharding(window.round).shards_of(window) {
                lies.push((shard, false_pages(deployment, shard)));
            }
        }
        for (shard, pages) in lies {
            insider.confess("voted for false postings");
            if self.voted_on.insert(shard)
                && let Some(vote) = insider.sign(PostingsVote::on(shard, &pages))
            {
                insider.submit(Entry::PostingsVote(vote));
            }
            for page in pages {
                insider.submit(Entry::PostingsPage(page));
            }
        }
    }
}

fn false_pages(deployment: &Deployment, shard: Shard) -> Vec<PostingsPage> {
    if shard.window.round.is_multiple_of(2) {
        return Vec::new();
    }
    let forged = Resolved {
        party: Party::from_word(0),
        reference: shard.index.into(),
        version: 1,
        resolution: Resolution::Stands(vec![0; deployment.program.form.parameters]),
    };
    PostingsPage::all_of(shard, &[forged])
}
