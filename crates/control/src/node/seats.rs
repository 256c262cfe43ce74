//! Which of the processes that call from a worker's address is fed: the one whose folder the ledger
//! names.
//!
//! Any other is told who holds the seat, and either claims it or stops for good. We never claim a
//! seat on a worker's behalf. Its call may be the late word of a process that is dead, which would
//! then retire its own successor.

use super::ControlNode;
use crate::{Error, endpoint::WorkerLink};
use bulkhead_host::Sender;
use bulkhead_primitives::{Digest, codec};
use bulkhead_protocol::{
    feed::{Feed, Homes, Report},
    folder::{Folder, FolderId, NewGeneration, worker_seat},
    ledger::Entry,
};
use bytes::Bytes;

/// One link from a worker.
pub(super) struct Caller {
    /// Later links have higher numbers.
    pub number: u64,
    pub address: String,
    pub process: Digest,
    /// Whether it has said on this link which shards it holds.
    pub has_reported: bool,
    /// Where its folder says that the shards are, until we have taken that in.
    homes: Homes,
    folder: FolderId,
    sender: Sender,
    sequence: u64,
}

/// A feed that is encoded once, however many workers get it. A ledger or a motion can take
/// megabytes, and an operator may have a hundred workers.
#[derive(Clone)]
pub(super) struct EncodedFeed(Bytes);

impl EncodedFeed {
    pub fn of(feed: &Feed) -> Self {
        Self(codec::encode(feed))
    }
}

impl Caller {
    pub fn send(&mut self, feed: &Feed) {
        self.send_encoded(&EncodedFeed::of(feed));
    }

    pub fn send_encoded(&mut self, feed: &EncodedFeed) {
        // A pair is encoded as one value after the other.
        let frame = [&codec::encode(&self.sequence)[..], &feed.0[..]].concat();
        self.sender.send(frame.into());
        self.sequence += 1;
    }

    fn is_on(&self, folder: Option<Folder>) -> bool {
        folder.is_some_and(|folder| folder.id == self.folder)
    }
}

impl ControlNode {
    pub(super) fn welcome(
        &mut self,
        WorkerLink {
            number,
            address,
            folder,
            process,
            homes,
            sender,
        }: WorkerLink,
    ) {
        self.workers.expect(&address, self.context.host.now());
        self.workers.waiting.push(Caller {
            number,
            address,
            process,
            has_reported: false,
            homes,
            folder,
            sender,
            sequence: 0,
        });
        self.seat_workers();
    }

    pub(super) fn worker_folder(&self, address: &str) -> Option<Folder> {
        self.ledger
            .worker_folder(self.context.me, worker_seat(address))
    }

    /// Feeds the links that hold their seats and no others, and tells each that was not fed before
    /// who holds its seat.
    pub(super) fn seat_workers(&mut self) {
        // A ledger that is behind may still name a folder that has been replaced.
        if !self.rejoin.is_caught_up() {
            for link in &mut self.workers.waiting {
                link.send(&Feed::Tick);
            }
            return;
        }
        self.workers.unseat(|link| {
            let seat = worker_seat(&link.address);
            link.is_on(self.ledger.worker_folder(self.context.me, seat))
        });
        // All are heard before any is given a shard. A folder without a seat may be another
        // cluster's.
        let mut waiting = std::mem::take(&mut self.workers.waiting);
        for link in &mut waiting {
            if link.is_on(self.worker_folder(&link.address)) {
                self.learn_homes(std::mem::take(&mut link.homes));
            }
        }
        for mut link in waiting {
            let holder = self.worker_folder(&link.address);
            let genesis = *self.ledger.roster().genesis();
            link.send(&Feed::Seat {
                genesis,
                holder,
                protocol: self.ledger.protocol(),
            });
            if link.is_on(holder) {
                self.start_feed(link);
            } else {
                self.workers.waiting.push(link);
            }
        }
    }

    /// Takes a report from a link that is not fed. `None` says that it has closed.
    pub(super) async fn hear_waiting(
        &mut self,
        number: u64,
        report: Option<Report>,
    ) -> Result<(), Error> {
        let Some(index) = self
            .workers
            .waiting
            .iter()
            .position(|link| link.number == number)
        else {
            return Ok(());
        };
        match report {
            None => drop(self.workers.waiting.remove(index)),
            Some(Report::Claim(folder)) => {
                let address = self.workers.waiting[index].address.clone();
                let seat = worker_seat(&address);
                let entry = Entry::Seat(self.sign(NewGeneration { seat, folder }));
                if self.ledger.allows(&entry).is_ok() {
                    if self.worker_folder(&address).is_some() {
                        self.suppose_served(&address).await?;
                    }
                    self.submit(&entry);
                }
            }
            Some(_) => {}
        }
        Ok(())
    }
}
