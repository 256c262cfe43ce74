//! Reading the log, which an administrator gets from the control nodes and a party from the
//! gateways.

use crate::{Client, quorum_rpc::Inquiry};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    genesis::{Genesis, Unanimous},
};
use bytes::Bytes;

/// Reads on from the view `tip`, until so many operators have nothing more that `take` accepts.
/// `ask` asks for what follows a view, and `finals` finds that in an answer.
pub(crate) async fn read_to_end<R: Send + Sync + 'static>(
    mut tip: u64,
    operators: usize,
    ask: impl Fn(u64) -> Inquiry<R>,
    finals: fn(&R) -> &[Bytes],
    mut take: impl FnMut(&[u8]) -> Option<u64>,
) {
    'pages: loop {
        let mut inquiry = ask(tip);
        for _ in 0..operators {
            let (operator, reply) = inquiry.next().await;
            inquiry.excuse(operator);
            let mut reached = None;
            for lot in finals(&reply) {
                let Some(view) = take(lot) else {
                    break;
                };
                reached = Some(view);
            }
            if let Some(reached) = reached {
                tip = reached;
                continue 'pages;
            }
        }
        return;
    }
}

impl Client {
    /// The genesis under every operator's signature.
    pub async fn genesis(&self) -> Unanimous<Genesis> {
        let is_answer = |reply: &Reply| matches!(reply, Reply::Genesis(_));
        let mut inquiry = self.0.rpc.ask_all(&Request::Genesis, is_answer);
        loop {
            let (_, reply) = inquiry.next().await;
            if let Reply::Genesis(genesis) = &*reply
                && genesis.statement == self.welcome().genesis
                && genesis.verify(self.roster())
            {
                return Unanimous::clone(genesis);
            }
        }
    }

    /// As [`Admin::read_log`](crate::Admin::read_log), from the view after `tip` on.
    pub async fn read_log(&self, tip: u64, take: impl FnMut(&[u8]) -> Option<u64>) {
        let ask = |tip| {
            let is_answer =
                move |reply: &Reply| matches!(reply, Reply::Log { after, .. } if *after == tip);
            self.0.rpc.ask_all(&Request::Log { after: tip }, is_answer)
        };
        let finals: fn(&Reply) -> &[Bytes] = |reply| match reply {
            Reply::Log { finals, .. } => finals,
            _ => &[],
        };
        read_to_end(tip, self.committee().quorum(), ask, finals, take).await;
    }
}
