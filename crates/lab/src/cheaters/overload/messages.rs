//! The dearest messages of each kind, for each link between operators. Each function gives one
//! volley.

use super::{
    Aim, STORED_VOUCHERS, VOUCHING,
    entries::{forged_voucher, forgery},
};
use crate::intercept::{Insider, Message};
use bulkhead_consensus::{Block, BlockRef, Final, LogMessage};
use bulkhead_control::message::{ControlMessage, Published};
use bulkhead_intake::{BookName, IntakeMessage};
use bulkhead_mpc_core::Holders;
use bulkhead_mpc_net::wire::{MpcMessage, Part, Want};
use bulkhead_primitives::{Certificate, Digest, Shard, Signed, Window, merkle};
use bulkhead_protocol::{
    incarnation::Scope,
    motion::Approval,
    results::{Head, ShardResult},
    seal::{AvailabilityAck, BookPrefix, Seal},
    sheet::Sheet,
    sighting::{CheckedSighting, SIGHTING_SHEETS_MAX, SightedSheet},
    snapshot::Summary,
    voucher::{PAGE_RECIPIENTS, VoucherPage},
};
use bulkhead_records::{BATCH_WINDOWS_MAX, RecordMessage, VouchingMessage};
use bulkhead_worker::wire::Note;
use bytes::Bytes;

const SHEETS_KEPT: usize = 1024;
/// As far as a list may run ahead of its sheets.
const PHANTOM_SHEETS: u32 = 65_536;
/// How many small notes a worker's rate limit lets through in one volley's time.
const NOTES_A_VOLLEY: usize = 300;
/// The same for bytes, on any link.
const BYTES_A_VOLLEY: usize = 600 << 10;

/// The latest true messages, for the kinds that are dearest when they are true.
#[derive(Default)]
pub struct Seen {
    sheets: Vec<Sheet>,
    engine_frame: Option<Message>,
    log_heartbeat: Option<Message>,
    standing: Option<Message>,
    published: Option<Published>,
    pub summary: Option<Summary>,
    sealed: Option<Message>,
    heartbeat: Option<Message>,
    products: Option<Message>,
    vector: Option<Message>,
}

impl Seen {
    pub fn keep_sheets(&mut self, sheets: &[Sheet]) {
        self.sheets.extend_from_slice(sheets);
        self.sheets
            .drain(..self.sheets.len().saturating_sub(SHEETS_KEPT));
    }

    pub fn keep(&mut self, message: &Message) {
        let latest = match message {
            Message::Log(LogMessage::Engine(..)) => &mut self.engine_frame,
            Message::Log(LogMessage::Heartbeat(_)) => &mut self.log_heartbeat,
            Message::Control(ControlMessage::Standing(..)) => &mut self.standing,
            Message::Control(ControlMessage::Published(windows)) => {
                self.published = windows.last().cloned();
                return;
            }
            Message::Control(ControlMessage::SnapshotVote(vote)) => {
                self.summary = Some(vote.statement);
                return;
            }
            Message::Note(Note::Intake(_, IntakeMessage::Sealed(_))) => &mut self.sealed,
            Message::Note(Note::Intake(_, IntakeMessage::Heartbeat(_))) => &mut self.heartbeat,
            Message::Mpc(
                _,
                MpcMessage::Block {
                    part: Part::Products { .. },
                    ..
                },
            ) => &mut self.products,
            Message::Mpc(_, MpcMessage::Vector { .. }) => &mut self.vector,
            _ => return,
        };
        *latest = Some(message.clone());
    }
}

/// So many copies, or as many as a volley has bytes for.
fn copies(message: &Message, count: usize) -> Vec<Bytes> {
    let frame = message.encode();
    let count = count.min(BYTES_A_VOLLEY / frame.len()).max(1);
    vec![frame; count]
}

pub fn for_log(insider: &Insider, seen: &Seen, aim: Aim) -> Option<Vec<Bytes>> {
    let parent = BlockRef {
        view: 0,
        digest: Digest::ZERO,
    };
    // Each of its bytes becomes an entry of 32, and the whole is hashed.
    let swelling = || Block {
        view: u64::from(insider.me.0),
        parent,
        entries: vec![Bytes::new(); 100_000],
    };
    let (message, count) = match aim.kind {
        0 => (seen.engine_frame.clone()?, 300),
        1 => (seen.log_heartbeat.clone()?, 40),
        2 => (Message::Log(LogMessage::Since(0)), 4),
        3 => (
            Message::Log(LogMessage::Want {
                block_ref: BlockRef { view: 1, ..parent },
                tip: 0,
            }),
            4,
        ),
        4 => (Message::Log(LogMessage::Block(swelling())), 6),
        5 => {
            let stale = Final {
                blocks: vec![swelling()],
                descendants: Vec::new(),
                certificate: Bytes::new(),
            };
            (Message::Log(LogMessage::Finals(vec![stale])), 6)
        }
        _ => (
            Message::Log(LogMessage::Entry {
                tip: 0,
                entry: vec![0; BYTES_A_VOLLEY].into(),
            }),
            1,
        ),
    };
    Some(copies(&message, count))
}

pub fn for_control(insider: &Insider, seen: &Seen, aim: Aim) -> Option<Vec<Bytes>> {
    let window = aim.shard.window;
    let (message, count) = match aim.kind {
        0 => (
            ControlMessage::WantPublished(Window::first(window.deployment)),
            2,
        ),
        1 => (
            ControlMessage::Published(vec![forged_publication(insider, seen, window)?; 16]),
            25,
        ),
        2 => {
            let certificate = forged_publication(insider, seen, window)?;
            let statement = certificate.shards.first()?.clone();
            (
                ControlMessage::Cleared(Certificate {
                    statement,
                    signatures: certificate.head.signatures,
                }),
                200,
            )
        }
        3 => {
            // A head is checked unless it is the one that we signed last.
            let mut frames = Vec::new();
            for auctions in 0..24 {
                let head = Head {
                    window,
                    previous: Digest::ZERO,
                    auctions,
                    shards: Digest::ZERO,
                    branch: None,
                    closed: None,
                };
                frames.push(Message::Control(ControlMessage::Head(insider.sign(head)?)).encode());
            }
            return Some(frames);
        }
        4 => {
            let statement = Approval {
                motion: Digest::ZERO,
                incarnation: 0,
                last_round: u64::MAX,
            };
            let forged = Signed {
                statement,
                signer: insider.me,
                signature: forgery(insider),
            };
            (ControlMessage::Approvals(vec![forged; 1024]), 50)
        }
        5 => (ControlMessage::WantSeeds(0), 6),
        _ => {
            let Some(Message::Control(ControlMessage::Standing(incarnation, mut standings))) =
                seen.standing.clone()
            else {
                return None;
            };
            standings.first_mut()?.routes = vec![String::new(); 300_000];
            (ControlMessage::Standing(incarnation, standings), 2)
        }
    };
    Some(copies(&Message::Control(message), count))
}

/// The last window that was published, passed off as this one.
fn forged_publication(insider: &Insider, seen: &Seen, window: Window) -> Option<Published> {
    let Published {
        mut head,
        mut shards,
    } = seen.published.clone()?;
    for cleared in &mut shards {
        cleared.shard.window = window;
    }
    head.statement.window = window;
    head.statement.shards =
        merkle::Tree::new(shards.iter().map(ShardResult::leaf).collect()).root();
    let ours = insider.sign(head.statement.clone())?.signature;
    for (_, signature) in &mut head.signatures {
        *signature = ours;
    }
    Some(Published { head, shards })
}

pub fn for_notes(insider: &Insider, seen: &Seen, aim: Aim) -> Option<Vec<Bytes>> {
    let Aim { shard, peer, kind } = aim;
    let ledger = insider.ledger.as_ref()?;
    let book_of = |author| BookName {
        author,
        incarnation: ledger.incarnation(Scope::of(shard), author),
    };
    let note = |message| Message::Note(Note::Intake(shard.window, message));
    let ours = book_of(insider.me);
    let message = match kind {
        STORED_VOUCHERS => return about_stored_vouchers(insider, shard),
        VOUCHING => return about_vouching(insider, aim),
        0 => {
            let moves = ledger
                .deployment(shard.window.deployment)?
                .moves()
                .count(shard.window);
            let seal = Seal {
                shard,
                incarnation: book_of(peer).incarnation,
                moves,
                book: BookPrefix::of(&[]),
                clock: None,
            };
            let mut ack = insider.sign(AvailabilityAck {
                author: peer,
                seal,
                incarnation: ours.incarnation,
            })?;
            ack.signature = forgery(insider);
            note(IntakeMessage::Ack(ack))
        }
        1 => note(IntakeMessage::WantPage {
            book: book_of(peer),
            start: 0,
        }),
        2 => {
            let ids = seen
                .sheets
                .iter()
                .map(|sheet| sheet.stamp_in(ledger.roster()));
            note(IntakeMessage::WantSheets(
                ids.rev().cycle().take(SHEETS_KEPT).collect(),
            ))
        }
        3 => note(IntakeMessage::Sheets(
            seen.sheets
                .iter()
                .rev()
                .cycle()
                .take(SHEETS_KEPT)
                .map(|sheet| SightedSheet {
                    sheet: sheet.clone(),
                    sightings: Vec::new(),
                })
                .collect(),
        )),
        4 => seen.sealed.iter().chain(&seen.heartbeat).next()?.clone(),
        5 => note(IntakeMessage::WantReport {
            incarnation: ours.incarnation,
            tick: 0,
        }),
        _ => Message::Note(Note::Records(RecordMessage::WantPiece(
            Window::first(shard.window.deployment),
            0,
        ))),
    };
    // Beside each kind goes a book of sheets that nobody will ever get, which the peer keeps
    // looking for.
    let page = insider.host.wall_clock().unix_micros / 200_000 % 2;
    let start = PHANTOM_SHEETS / 8 * page as u32;
    let ids = vec![Digest::ZERO; PHANTOM_SHEETS as usize / 8];
    let mut frames = vec![
        note(IntakeMessage::Page {
            book: ours,
            start,
            ids,
            sheets: PHANTOM_SHEETS,
        })
        .encode(),
    ];
    frames.extend(copies(&message, NOTES_A_VOLLEY / 2));
    // The two cheapest kinds share their windows with the sightings.
    if kind == 0 {
        // It is true, and of sheets that nobody has, so each copy is checked.
        let ids: Vec<_> = (0..SIGHTING_SHEETS_MAX)
            .map(|it| Digest([it as u8; 32]))
            .collect();
        let signer = (ledger.roster(), insider.me, &insider.identity.key);
        let group = CheckedSighting::sign(&ids, shard, signer).to_group();
        frames.extend(copies(
            &note(IntakeMessage::Sighting(group)),
            NOTES_A_VOLLEY / 2,
        ));
    }
    // In a simulated run of every kind, nothing of the second window's flood reached its peers. So
    // this goes in the last window too.
    if kind == 0 || kind == 5 {
        let sheets = seen.sheets.iter().rev().cycle().take(SHEETS_KEPT);
        let ids = sheets.map(|sheet| sheet.stamp_in(ledger.roster()));
        let request = note(IntakeMessage::WantSightings(ids.collect()));
        frames.extend(copies(&request, NOTES_A_VOLLEY / 2));
    }
    Some(frames)
}

/// Requests that make the peer read its disk, and a full page that it has not asked for.
fn about_stored_vouchers(insider: &Insider, shard: Shard) -> Option<Vec<Bytes>> {
    let request = Note::Records(RecordMessage::WantVoucherPage(
        Window::first(shard.window.deployment),
        0,
    ));
    let page = VoucherPage {
        certificate: forged_voucher(insider, shard)?,
        number: 0,
        leaves: vec![Digest::ZERO; PAGE_RECIPIENTS],
        path: merkle::Tree::new(vec![Digest::ZERO]).prove([0]),
    };
    let mut frames = copies(&Message::Note(request), NOTES_A_VOLLEY / 2);
    let batch = vec![Window::first(shard.window.deployment); BATCH_WINDOWS_MAX];
    frames.push(Message::Note(Note::Records(RecordMessage::WantBatch(batch))).encode());
    frames.push(
        Message::Note(Note::Records(RecordMessage::VoucherPage(
            shard.window,
            Some(page),
        )))
        .encode(),
    );
    Some(frames)
}

/// Questions that are answered with columns, forged votes, and a full column.
fn about_vouching(insider: &Insider, Aim { shard, peer, .. }: Aim) -> Option<Vec<Bytes>> {
    let note = |message| {
        Message::Note(Note::Records(RecordMessage::Vouching(
            shard.window,
            message,
        )))
    };
    let committee = insider.ledger.as_ref()?.roster().committee();
    let vote = Signed {
        statement: forged_voucher(insider, shard)?.statement,
        signer: insider.me,
        signature: forgery(insider),
    };
    let column = VouchingMessage::Column {
        holders: Holders::including(committee, insider.me).find(|it| !it.contains(peer))?,
        page: 0,
        column: vec![Digest::ZERO; PAGE_RECIPIENTS],
    };
    let question = note(VouchingMessage::Want { page: Some(0) }).encode();
    let vote = note(VouchingMessage::Vote(Box::new(vote))).encode();
    let mut frames = vec![note(column).encode()];
    for _ in 0..NOTES_A_VOLLEY / 4 {
        frames.extend([question.clone(), vote.clone()]);
    }
    Some(frames)
}

pub fn for_mpc(insider: &Insider, seen: &Seen, aim: Aim) -> Option<Vec<Bytes>> {
    let Some(Message::Mpc(mut address, MpcMessage::Block { series, index, .. })) = seen.products
    else {
        return None;
    };
    address.shard = aim.shard;
    let deployment = insider
        .ledger
        .as_ref()?
        .deployment(aim.shard.window.deployment)?;
    address.founder = deployment.stock_cursor(aim.shard, address.serial)?.founder;
    let want = |want| MpcMessage::Block {
        series,
        index,
        part: Part::Want(want),
    };
    let request = match aim.kind {
        0 => MpcMessage::Hello,
        1 => want(Want::Products),
        2 => want(Want::TripleProof),
        3 => want(Want::Answers { stuck: true }),
        4 => MpcMessage::WantVectors {
            stream: series.stream,
            first: 0,
            count: u8::MAX,
        },
        5 => return Some(copies(seen.products.as_ref()?, NOTES_A_VOLLEY)),
        _ => return Some(copies(seen.vector.as_ref()?, NOTES_A_VOLLEY)),
    };
    Some(copies(&Message::Mpc(address, request), NOTES_A_VOLLEY))
}
