//! Hearing from the counterparts, any two of whom may be flooding us.
//!
//! Their notes share the desk with the bidders' sheets. So each has an allowance, and only so much room in the
//! desks' mail. A note beyond either is dropped: an honest peer stays far below them, and sends again anyway.
//! Nothing here waits for a desk, and both the inbox and the desks share their time evenly among the senders.

use super::{Post, desk::Mail, librarian::Query};
use crate::{
    gateway::Allowance,
    wire::{COUNTERPART_LIMITS, JointHeader, Note},
};
use bulkhead_host::{Event, Inbox};
use bulkhead_primitives::codec;
use bulkhead_protocol::incarnation::Scope;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::Semaphore;

/// What a note costs beyond its bytes: about the check of one signature.
const NOTE_BYTES: usize = 2 << 10;
const ROOM_BYTES: usize = 2 * COUNTERPART_LIMITS.frame_bytes;

pub async fn follow_routes(post: Arc<Post>) {
    let (worker, mut view) = (&post.worker, post.worker.view());
    let (scope, mut lives) =
        (Scope::Shard { deployment: post.deployment, index: post.index }, BTreeMap::new());
    loop {
        for peer in worker.roster.committee().peers(worker.me) {
            // A link to a machine that has lost power looks alive for a long time.
            let life = view.ledger.life(scope, peer);
            if lives.insert(peer, life).is_some_and(|before| before != life) {
                post.counterparts.forget(peer);
                post.joint.forget(peer);
            }
            if let Some((address, key)) =
                view.route(peer, post.deployment, post.index).zip(worker.roster.key(peer))
            {
                post.counterparts.route(peer, address, key);
                post.joint.route(peer, address, key);
            }
        }
        view = worker.view_after(&view).await;
    }
}

pub async fn sort_notes(post: Arc<Post>, mut inbox: Inbox) {
    let (host, committee) = (&post.worker.host, post.worker.roster.committee());
    let limits = |_| (Allowance::default(), Arc::new(Semaphore::new(ROOM_BYTES)));
    let limits: Vec<_> = committee.operators().map(limits).collect();
    loop {
        let (from, Event::Frame(frame)) = inbox.recv().await else { continue };
        let ((allowance, room), now) = (&limits[from.index()], host.now());
        if !allowance.debt(now).is_zero() {
            continue;
        }
        let note = COUNTERPART_LIMITS.decode(&frame);
        let is_wanted = matches!(&note, Ok(Note::Piece(piece)) if post.downloads.wants(piece));
        let cost_bytes = NOTE_BYTES + if is_wanted { 0 } else { frame.len() };
        allowance.charge(cost_bytes, now);
        match note {
            Ok(Note::Intake(window, message)) => {
                if let Some(mailbox) = post.mailbox(window)
                    && let Ok(room) = room.clone().try_acquire_many_owned(cost_bytes as u32)
                {
                    mailbox.desk.send(Mail::Peer(from, message, room.into())).ok();
                }
            }
            Ok(Note::Vote(vote)) => {
                if let Some(mailbox) =
                    post.mailbox(vote.statement.shard.window).filter(|_| vote.signer == from)
                {
                    mailbox.votes.update(|votes| votes.push_from(vote));
                }
            }
            Ok(Note::WantPiece(window, number)) => post.archive.ask(window, Query::PeerPiece(from, number)),
            Ok(Note::Piece(piece)) => post.downloads.deliver(from, piece),
            Err(codec::Malformed) => {}
        }
    }
}

/// The computation has limits of its own.
pub async fn sort_frames(post: Arc<Post>, mut inbox: Inbox) {
    loop {
        match inbox.recv().await {
            (from, Event::Frame(frame)) => {
                // A frame of other circuits, or of another stock, would take the place of the one that its sender
                // will send under ours.
                if let Some((header, frame)) = JointHeader::split(&frame)
                    && let Some(mailbox) = post.mailbox(header.window)
                    && let Some(computation) = mailbox.computation()
                    && computation.serial() == header.serial
                    && computation.founder() == header.founder
                {
                    computation.deliver(from, frame);
                }
            }
            (to, Event::Connected) => {
                for computation in post.mailboxes().iter().filter_map(|mailbox| mailbox.computation()) {
                    computation.reconnected(to);
                }
            }
            (_, Event::Disconnected) => {}
        }
    }
}
