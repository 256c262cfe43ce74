//! Mailboxes over the product's TLS links. Nothing is lost on loopback, so nothing is asked for again.

use bulkhead_host::{LinkKind, Event, Host, Limits, Mesh, Task};
use bulkhead_primitives::{OperatorId, Roster, SecretKey, codec};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::sync::Notify;

const LIMITS: Limits = Limits { kind: LinkKind::Joint, frame_bytes: 1 << 20, queue_bytes: 1 << 30 };

/// Names one exchange: the round, the stream, what kind it is, and which one.
pub type Topic = (u64, u8, u8, u32);
pub type Letters = Vec<(OperatorId, Bytes)>;

#[derive(Default)]
struct Mailbox {
    letters: Letters,
    wanted: usize,
    filled: Arc<Notify>,
    closed: bool,
}

#[derive(Default)]
struct Mailboxes(Mutex<HashMap<Topic, Mailbox>>);

impl Mailboxes {
    fn deliver(&self, from: OperatorId, frame: Bytes) {
        let length = 1 + usize::from(frame[0]);
        let mut boxes = self.0.lock();
        let mailbox = boxes.entry(codec::decode(&frame[1..length]).unwrap()).or_default();
        if !mailbox.closed {
            mailbox.letters.push((from, frame.slice(length..)));
            if mailbox.letters.len() >= mailbox.wanted {
                mailbox.filled.notify_one();
            }
        }
    }
}

pub struct Network {
    pub mesh: Mesh,
    pub address: String,
    boxes: Arc<Mailboxes>,
    _tasks: [Task; 2],
}

pub fn frame(topic: Topic, parts: &[&[u8]]) -> Bytes {
    let topic = codec::encode(&topic);
    [&[&[topic.len() as u8][..], &topic], parts].concat().concat().into()
}

impl Network {
    pub async fn start(host: &Host, key: &SecretKey, roster: Roster, delay: Duration) -> Self {
        let mut listener = host.listen("127.0.0.1:0", key).await.unwrap();
        let ((mesh, mut inbox), address) = (Mesh::new(host, key, LIMITS, None), listener.address());
        let (adopter, boxes) = (mesh.clone(), Arc::<Mailboxes>::default());
        let accept = host.spawn(async move {
            loop {
                let link = listener.accept().await.admit(LIMITS);
                adopter.adopt(roster.operator(&link.peer).unwrap(), link);
            }
        });
        let (clock, receiver) = (host.clone(), boxes.clone());
        let deliver = host.spawn(async move {
            loop {
                let (from, Event::Frame(frame)) = inbox.recv().await else { continue };
                if delay.is_zero() {
                    receiver.deliver(from, frame);
                } else {
                    let (arrival, receiver) = (clock.sleep(delay), receiver.clone());
                    clock
                        .spawn(futures::FutureExt::map(arrival, move |()| receiver.deliver(from, frame)))
                        .detach();
                }
            }
        });
        Self { mesh, address, boxes, _tasks: [accept, deliver] }
    }

    /// Waits for at least `count` letters that are `enough`, and ignores any later ones.
    pub async fn gather_until(
        &self,
        topic: Topic,
        count: usize,
        enough: impl Fn(&Letters) -> bool,
    ) -> Letters {
        loop {
            let filled = {
                let mut boxes = self.boxes.0.lock();
                let mailbox = boxes.entry(topic).or_default();
                if mailbox.letters.len() >= count && enough(&mailbox.letters) {
                    mailbox.closed = true;
                    return std::mem::take(&mut mailbox.letters);
                }
                mailbox.wanted = count;
                mailbox.filled.clone()
            };
            filled.notified().await;
        }
    }

    pub async fn gather(&self, topic: Topic, count: usize) -> Letters {
        self.gather_until(topic, count, |_| true).await
    }
}
