//! The dearest entries of each kind: those that pass every cheap check, and fail the last one or
//! take effect.

use super::{ACCOUNTS, CHECKPOINTS, ENTRIES_A_HEARTBEAT, ROSTERS, accounts, checkpoints, rosters};
use crate::intercept::Insider;
use bulkhead_consensus::ENTRY_BYTES_MAX;
use bulkhead_primitives::{
    Certificate, Digest, OperatorId, Shard, Signature, Signed, Statement, Time, Window, codec,
};
use bulkhead_protocol::{
    account::AccountEntry,
    close::{Cause, MoveClose, OutageReport},
    folder::Folder,
    genesis::{NewEpoch, SignedEpoch},
    incarnation::{NewIncarnation, Scope},
    ledger::{Entry, Ledger, MirrorDrop, MirrorName},
    load::{LoadsPage, LoadsVote},
    motion::{ApprovedMotion, Change, Motion},
    record::PaddedSize,
    results::ShardResult,
    seal::{AvailabilityAck, BookPrefix, CertifiedSeal, Seal},
    voucher::Voucher,
};
use bytes::Bytes;

const LOADS_PAGE_BYTES: usize = 64 << 10;
const PAGES_A_BLOCK: u64 = 30;
/// Unlimited quotas allow a vote of any length, but an entry holds only so many digests.
const PAGES_IN_A_VOTE_MAX: u64 = ((ENTRY_BYTES_MAX - 1024) / size_of::<Digest>()) as u64;

/// A pool takes no entry twice, so each must differ from all before it.
pub fn dearest(insider: &Insider, window: Window, kind: u64) -> Option<Vec<Bytes>> {
    let ledger = insider.ledger.as_ref()?;
    let first_serial = insider.host.wall_clock().unix_micros;
    let mut entry = match kind {
        0 => forged_seal(insider, ledger, window)?,
        1 => forged_epoch(insider, ledger),
        2 => unsigned_listing(ledger, Vec::new())?,
        3 => forged_move(insider, ledger, window)?,
        4 => forged_announcement(insider, ledger)?,
        5 => return restarts(insider, ledger, window),
        // Each byte becomes an empty list of 24.
        6 => unsigned_listing(ledger, vec![Vec::new(); 1_000_000])?,
        7 => Entry::Voucher(Box::new(forged_voucher(insider, window.shard(0))?)),
        8 => forged_loads_vote(insider, ledger, window)?,
        ACCOUNTS => return accounts::batches_of_strangers(ledger, &mut insider.host.rng()),
        CHECKPOINTS => checkpoints::forged_entry(insider, ledger)?,
        ROSTERS => rosters::forged_entry(insider, ledger)?,
        _ => Entry::LoadsPage(LoadsPage {
            shard: window.shard(0),
            number: 0,
            bytes: vec![0; LOADS_PAGE_BYTES].into(),
        }),
    };
    let count = match entry {
        Entry::LoadsPage(_) => PAGES_A_BLOCK,
        Entry::LoadsVote(_) => {
            let block_bytes = PAGES_A_BLOCK as usize * LOADS_PAGE_BYTES;
            (block_bytes / codec::encode(&entry).len()).min(6 * ENTRIES_A_HEARTBEAT) as u64
        }
        _ if kind == 6 => 1,
        _ => 6 * ENTRIES_A_HEARTBEAT as u64,
    };
    let mut entries = Vec::new();
    for serial in first_serial..first_serial + count {
        vary(&mut entry, serial);
        entries.push(codec::encode(&entry));
    }
    Some(entries)
}

/// Changes nothing that is looked at before the first forgery is found.
fn vary(entry: &mut Entry, serial: u64) {
    let last_signature = match entry {
        Entry::Motion(approved) => {
            approved.motion.serial = serial;
            return;
        }
        Entry::Incarnation(announcement) => {
            announcement.statement.nonce = u128::from(serial).to_le_bytes();
            return;
        }
        Entry::Epoch(epoch, _) => epoch.signatures.last_mut(),
        Entry::Seal(certified) => certified.acks.last_mut().map(|ack| &mut ack.signature),
        Entry::MoveClose(wanted) => wanted
            .reports
            .last_mut()
            .map(|report| &mut report.signature),
        Entry::Release(new) => Some(&mut new.signature),
        Entry::Inbox(new) => Some(&mut new.signature),
        Entry::Account(AccountEntry::Accepted(batch)) => Some(&mut batch.signature),
        Entry::Account(AccountEntry::NewCode(new)) => Some(&mut new.signature),
        Entry::Account(AccountEntry::Backup(new)) => Some(&mut new.signature),
        Entry::Account(AccountEntry::Declared(declaration)) => declaration.signatures.last_mut(),
        Entry::Network(signed) => Some(&mut signed.signature),
        Entry::Decision(signed) => Some(&mut signed.signature),
        Entry::Rotation(signed) => Some(&mut signed.by_new_key),
        Entry::KeyChange(change) => change.signatures.last_mut().map(|(_, it)| it),
        Entry::LoadsVote(vote) => Some(&mut vote.signature),
        Entry::Voucher(voucher) => voucher
            .signatures
            .last_mut()
            .map(|(_, signature)| signature),
        Entry::Checkpoint(checkpoint) => checkpoint
            .signatures
            .last_mut()
            .map(|(_, signature)| signature),
        Entry::LoadsPage(page) => {
            let mut bytes = page.bytes.to_vec();
            bytes[..8].copy_from_slice(&serial.to_le_bytes());
            page.bytes = bytes.into();
            return;
        }
        Entry::Evidence(_)
        | Entry::Resumption(_)
        | Entry::Seat(_)
        | Entry::MirrorDrop(_)
        | Entry::Continuation(_)
        | Entry::LaterKeySeal(_)
        | Entry::PartySeal(_) => None,
    };
    if let Some(Signature(bytes)) = last_signature {
        bytes[32..40].copy_from_slice(&serial.to_le_bytes());
    }
}

/// It takes a whole check to refuse: it is our true signature, on something else.
pub fn forgery(insider: &Insider) -> Signature {
    insider.identity.key.sign(&Digest::ZERO)
}

/// Our own signature if we are the signer, and otherwise a forgery.
fn sign_as<T: Statement>(insider: &Insider, signer: OperatorId, statement: T) -> Option<Signed<T>> {
    Some(Signed {
        signer,
        ..insider.sign(statement)?
    })
}

/// To judge it, the ledger compares the keys of all the auctions that the round has.
fn unsigned_listing(ledger: &Ledger, parameters: Vec<Vec<u64>>) -> Option<Entry> {
    let largest = ledger
        .deployments()
        .iter()
        .max_by_key(|it| it.auctions(it.first_open().round).len())?;
    let round = largest.first_open().round;
    let first = largest.auctions(round).len() as u32;
    let change = Change::List {
        deployment: largest.id,
        round,
        first,
        parameters,
    };
    Some(Entry::Motion(ApprovedMotion {
        motion: Motion { serial: 0, change },
        approvals: Vec::new(),
    }))
}

fn forged_epoch(insider: &Insider, ledger: &Ledger) -> Entry {
    let statement = NewEpoch {
        epoch: ledger.epoch() + 1,
        participants: ledger.participants(ledger.roster().committee().operators()),
        seeds: Vec::new(),
    };
    let ours = insider
        .identity
        .key
        .sign(&statement.digest(ledger.roster().genesis()));
    Entry::Epoch(
        SignedEpoch {
            statement,
            signatures: vec![ours; ledger.roster().committee().size()],
        },
        Default::default(),
    )
}

fn forged_seal(insider: &Insider, ledger: &Ledger, window: Window) -> Option<Entry> {
    let shard = ledger.deployment(window.deployment)?.first_open().shard(0);
    let incarnation = |operator| ledger.incarnation(Scope::of(shard), operator);
    let moves = ledger
        .deployment(window.deployment)?
        .moves()
        .count(shard.window);
    let seal = Seal {
        shard,
        incarnation: incarnation(insider.me),
        moves,
        book: BookPrefix::of(&[]),
        clock: None,
    };
    let mut acks = Vec::new();
    for holder in insider
        .peers()
        .into_iter()
        .take(ledger.roster().committee().quorum() - 1)
    {
        acks.push(sign_as(
            insider,
            holder,
            AvailabilityAck {
                author: insider.me,
                seal,
                incarnation: incarnation(holder),
            },
        )?);
    }
    Some(Entry::Seal(CertifiedSeal {
        seal: insider.sign(seal)?,
        acks,
    }))
}

fn forged_move(insider: &Insider, ledger: &Ledger, window: Window) -> Option<Entry> {
    let deployment = ledger.deployment(window.deployment)?;
    let shard = deployment.after(window).shard(0);
    let close = deployment.close_of(shard.window);
    let moves = deployment.moves().count(shard.window);
    let report = OutageReport {
        shard,
        close,
        moves,
        proposed: Time::NEVER,
        cause: Cause::Outage,
    };
    let committee = ledger.roster().committee();
    let signers = committee.operators().take(committee.quorum());
    let reports = signers
        .map(|signer| sign_as(insider, signer, report))
        .collect::<Option<_>>()?;
    Some(Entry::MoveClose(MoveClose { shard, reports }))
}

pub fn forged_voucher(insider: &Insider, shard: Shard) -> Option<Certificate<Voucher>> {
    let voucher = Voucher {
        cleared: ShardResult {
            shard,
            agreed_set: Digest::ZERO,
            results: Digest::ZERO,
            carry: Digest::ZERO,
            participation: Digest::ZERO,
            record: PaddedSize::default(),
        },
        program: Digest::ZERO,
        pads: Digest::ZERO,
    };
    forged_certificate(insider, voucher)
}

/// Of its five signatures, only ours is true.
pub fn forged_certificate<T: Statement>(insider: &Insider, statement: T) -> Option<Certificate<T>> {
    let committee = insider.ledger.as_ref()?.roster().committee();
    let vote = insider.sign(statement)?;
    let signers = committee.operators().take(committee.quorum());
    Some(Certificate {
        statement: vote.statement,
        signatures: signers.map(|signer| (signer, vote.signature)).collect(),
    })
}

/// It is as long as an honest vote can be, so its length does not give it away.
fn forged_loads_vote(insider: &Insider, ledger: &Ledger, window: Window) -> Option<Entry> {
    let shard = window.shard(0);
    let pages = ledger
        .deployment(window.deployment)?
        .report_pages_max(shard);
    let vote = LoadsVote {
        shard,
        pages: vec![Digest::ZERO; pages.min(PAGES_IN_A_VOTE_MAX) as usize],
    };
    let victim = *insider.peers().last()?;
    Some(Entry::LoadsVote(sign_as(insider, victim, vote)?))
}

/// The log checks these too, to see whether its consensus epoch ends.
fn forged_announcement(insider: &Insider, ledger: &Ledger) -> Option<Entry> {
    let victim = *insider.peers().first()?;
    let incarnation = ledger.incarnation(Scope::Control, victim) + 1;
    let latest = ledger
        .announcement(Scope::Control, victim)
        .and_then(|it| it.statement.folder);
    let folder = Some(latest.unwrap_or(Folder::FOUNDER));
    Some(Entry::Incarnation(sign_as(
        insider,
        victim,
        NewIncarnation {
            scope: Scope::Control,
            incarnation,
            nonce: [0; 16],
            folder,
        },
    )?))
}

/// True ones, of our own worker. Each takes effect, and so goes to every honest worker.
fn restarts(insider: &Insider, ledger: &Ledger, window: Window) -> Option<Vec<Bytes>> {
    let scope = Scope::of(window.shard(0));
    let next = ledger.incarnation(scope, insider.me) + 1;
    let mut entries = Vec::new();
    for incarnation in next..next + ENTRIES_A_HEARTBEAT as u32 {
        let announcement = insider.sign(NewIncarnation {
            scope,
            incarnation,
            nonce: [0; 16],
            folder: None,
        })?;
        entries.push(codec::encode(&Entry::Incarnation(announcement)));
    }
    let drop = insider.sign(MirrorDrop(MirrorName {
        deployment: window.deployment,
        index: 0,
        incarnation: next + ENTRIES_A_HEARTBEAT as u32 - 1,
        serial: 0,
    }))?;
    entries.push(codec::encode(&Entry::MirrorDrop(drop)));
    let mut word = ledger.next_release(insider.me, bulkhead_deployment::this_release().clone());
    for _ in 0..ENTRIES_A_HEARTBEAT {
        entries.push(codec::encode(&Entry::Release(insider.sign(word.clone())?)));
        word.serial += 1;
    }
    Some(entries)
}
