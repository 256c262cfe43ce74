//! Passing the log on to whoever audits.
//!
//! Only control nodes keep the log, and parties cannot reach them. So the gateway asks its own on a
//! link apart from the feed, which must never wait behind a megabyte of old blocks.

use super::{Account, Gateway};
use bulkhead_host::{Limits, LinkKind, Sender};
use bulkhead_primitives::codec;
use bulkhead_protocol::{admin, bidder::Reply, timing};
use std::sync::Arc;

const LIMITS: Limits = Limits {
    kind: LinkKind::Admin,
    frame_bytes: admin::FRAME_BYTES_MAX,
    queue_bytes: 1 << 10,
};
/// What a question costs its party beyond the answer's bytes, since it takes a new link.
const QUESTION_BYTES: usize = 1 << 20;

/// If the control node does not answer, neither do we, and the party asks again.
pub async fn pass_on(
    gateway: Arc<Gateway>,
    account: Arc<Account>,
    link: Sender,
    request: admin::Request,
) {
    let worker = &gateway.worker;
    account.charge(QUESTION_BYTES);
    let _turn = gateway.log_reader.lock().await;
    let ask = async {
        let key = &worker.key;
        let connecting = worker
            .host
            .connect(&worker.config.control, key, key.public(), LIMITS);
        let mut control = connecting.await.ok()?;
        control.sender.send(codec::encode(&request));
        LIMITS.decode(&control.receiver.recv().await?).ok()
    };
    let answer = worker.host.timeout(timing::GIVE_UP_AFTER, ask).await;
    let reply = match answer.flatten() {
        Some(admin::Reply::Genesis(genesis)) => Reply::Genesis(Box::new(genesis)),
        Some(admin::Reply::Log { after, finals }) => Reply::Log { after, finals },
        _ => return,
    };
    let frame = codec::encode(&reply);
    account.charge(frame.len());
    link.send(frame);
}
