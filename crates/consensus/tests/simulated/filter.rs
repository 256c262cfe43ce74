//! A network that loses or rewrites the very messages that a test picks.

use bulkhead_consensus::LogMessage;
use bulkhead_host::{Host, backend::Connection};
use bulkhead_primitives::codec;
use bulkhead_simulator::tap::{self, Dial, Tap};
use parking_lot::Mutex;
use std::{io, sync::Arc};

/// Says what travels in place of a message from one machine to another.
type Rewrite = Box<dyn FnMut(usize, usize, LogMessage) -> Vec<LogMessage> + Send>;
pub type Filter = Arc<Mutex<Option<Rewrite>>>;

/// A mesh sends only on the links that it dials, so those are the ones to filter.
pub fn apply(host: &Host, from: usize, filter: &Filter) -> Host {
    let filter = filter.clone();
    tap::install(host, Filtered { from, filter })
}

struct Filtered {
    from: usize,
    filter: Filter,
}

impl Tap for Filtered {
    async fn dial(&self, dial: Dial<'_>) -> io::Result<Connection> {
        let from = self.from;
        let to = dial.address[1..2].parse().unwrap();
        let filter = self.filter.clone();
        Ok(tap::rewrite_sent(dial.connect().await?, move |frame| {
            if let Some(rewrite) = &mut *filter.lock()
                && let Ok(sent) = codec::decode(&frame)
            {
                return rewrite(from, to, sent).iter().map(codec::encode).collect();
            }
            vec![frame]
        }))
    }
}
