//! Reserving the versions that this process may choose. [`bulkhead_protocol::versions`] says why
//! they are above those of every earlier process.

use crate::Client;
use bulkhead_protocol::{
    bidder::{Reply, Request},
    incarnation::Scope,
    versions::Reserving,
};
use rand::RngExt;

impl Client {
    /// The version after which this process's range begins, in the shards with this index. Only
    /// the first call for an index asks the operators.
    pub(crate) async fn version_floor(&self, index: u16) -> u64 {
        let floor = &self.0.version_floors[usize::from(index)];
        *floor.get_or_init(|| self.reserve(index)).await
    }

    async fn reserve(&self, index: u16) -> u64 {
        let scope = Scope::Shard {
            deployment: self.0.welcome.deployment,
            index,
        };
        let nonce = self.0.host.rng().random();
        let mut reserving = Reserving::new(self.roster(), &self.0.key, scope, nonce);
        let request = |wanted| Request::Reserve { scope, wanted };
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::Reserved(answer) if answer.scope == scope);
        let mut inquiry = self.0.rpc.ask_all(&request(None), is_answer);
        loop {
            let (operator, reply) = inquiry.next().await;
            if let Reply::Reserved(answer) = &*reply {
                reserving.hear(operator, answer);
            }
            if let Some(floor) = reserving.floor() {
                return floor;
            }
            if let Some(wanted) = reserving.ask_anew() {
                inquiry.ask_instead(&request(Some(wanted)));
            }
        }
    }
}
