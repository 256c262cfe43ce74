//! Consensus epochs, with several live processes for one operator: can two honest logs differ?
//!
//! Operator 0 cheats, and signs everything. Operators 1, 2 and 3 each have a founder, and some have
//! successors on empty disks, which know of no earlier vote. No process ever stops, and the network
//! does as it likes.
//!
//! **Real code** decides where an epoch ends (`Final::cut`, `EpochBoundary`), which announcements
//! count, and whom the ledger names (`Ledger`). It runs on real signed entries, once for each log,
//! before the search.
//!
//! **Simplex is not modelled step by step.** All that we ask of it is what makes it safe: one
//! engine's votes to finalize lie on one chain, above the block that it started from. Here an
//! engine votes for any such chain, whether or not it has seen the blocks, and a block's view is
//! its height.
//!
//! Three things keep the search small, and none of them loses a run:
//!
//! - A process may go on voting in any epoch that it was ever let into. So a vote can be put off
//!   until the one that completes its certificate, and a certificate is made in one step, by the
//!   cheater and two others.
//! - Any process may be shown any log that follows from the certificates, so the state simply has
//!   them all.
//! - The cheater may propose any announcement at any time, even before its process would have made
//!   it.

use bulkhead_consensus::{Block, BlockRef, Final};
use bulkhead_primitives::{Digest, OperatorId, Signed, codec};
use bulkhead_protocol::{
    fixtures::operator_key,
    folder::Folder,
    genesis::{FORMAT, Genesis},
    incarnation::{Incarnation, NewIncarnation, Scope},
    ledger::{Entry, EpochBoundary, Ledger, Process},
};
use bytes::Bytes;
use stateright::{Checker, HasDiscoveries, Model, Property};
use std::collections::{BTreeMap, BTreeSet};

const NO_FORK: &str = "no two honest logs differ";
const SUCCESSOR_VOTES: &str = "the last successor helps to make a block final";
const CUT_SHORT: &str = "an epoch's last block becomes final through a child";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Design {
    /// What Bulkhead does.
    Epochs,
    /// What it did: there is one epoch, and a successor votes above the block that announces it.
    Fence,
    /// An epoch ends at the block that has the certificate, if that or one before it holds an
    /// announcement.
    EndAtCertificate,
    /// The log starts the next epoch's engine by itself, before the ledger has said who may vote.
    LogRunsAhead,
    /// Successors vote without being named. This is what the grace period risks, if a lost disk
    /// passes for current.
    GraceOnLostDisks,
}

/// Indices into the model's `chains` and `voters`.
type ChainId = u16;
type VoterId = u8;
/// The height of the block that an epoch follows. Votes sign this number, and not that block.
type Epoch = u8;

/// Blocks from genesis on.
struct Chain {
    /// The one entry of each block, as an index into the model's entries.
    blocks: Vec<usize>,
    /// This chain cut to each length, from the empty one to itself.
    prefixes: Vec<ChainId>,
    /// With these blocks as the log: the processes that the ledger names.
    named: Vec<VoterId>,
    /// For a log of each shorter length: where its epoch ends within this chain, if it does.
    epoch_ends: Vec<Option<usize>>,
}

struct Voter {
    operator: OperatorId,
    process: Process,
}

struct Consensus {
    design: Design,
    voters: Vec<Voter>,
    /// Every chain up to the greatest length. The first is empty.
    chains: Vec<Chain>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    chain: ChainId,
    epoch: Epoch,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    /// Those that an honest process may have delivered.
    logs: BTreeSet<Log>,
    certificates: BTreeSet<(Epoch, ChainId)>,
    /// The longest chain that each engine has voted for.
    votes: BTreeMap<(VoterId, Epoch), ChainId>,
}

/// The only step: these two and the cheater vote to finalize a chain.
#[derive(Debug, Clone, PartialEq)]
struct Certify {
    epoch: Epoch,
    chain: ChainId,
    voters: [VoterId; 2],
}

fn genesis() -> Ledger {
    let keys = (0..4)
        .map(|operator| operator_key(OperatorId(operator)).public().clone())
        .collect();
    Ledger::new(Genesis {
        format: FORMAT,
        roots: Vec::new(),
        predecessor: None,
        migration: None,
        keys,
        nonces: Vec::new(),
        seeds: Vec::new(),
    })
    .unwrap()
}

/// Runs the real ledger and the real rule for epochs over one chain.
fn study(blocks: &[Block], voters: &[Voter]) -> (Vec<VoterId>, Vec<Option<usize>>) {
    let mut ledger = genesis();
    let mut succession = EpochBoundary::new(ledger.roster());
    let mut epoch_ends = Vec::new();
    for (height, block) in blocks.iter().enumerate() {
        let lot = Final::cut(blocks[height..].to_vec(), Bytes::new(), &succession);
        let ends_epoch = succession.ends_epoch(&lot.blocks.last().unwrap().entries);
        epoch_ends.push(if ends_epoch {
            Some(height + lot.blocks.len())
        } else {
            None
        });

        succession.apply(&block.entries);
        if let Ok(entry) = codec::decode(&block.entries[0]) {
            ledger.apply(&entry).ok();
        }
    }
    let named = (0..)
        .zip(voters)
        .filter(|(_, voter)| ledger.names(voter.operator, voter.process));
    (named.map(|(id, _)| id).collect(), epoch_ends)
}

impl Consensus {
    /// Each successor is of an operator, and may announce any of some incarnations.
    fn new(design: Design, successors: &[(u8, &[Incarnation])], height_max: usize) -> Self {
        let founder = |operator| Voter {
            operator: OperatorId(operator),
            process: Process::Founder,
        };
        let mut voters: Vec<_> = (1..4).map(founder).collect();
        let mut entries = vec![Bytes::from("one seal"), Bytes::from("another seal")];
        for (number, &(operator, incarnations)) in (0..).zip(successors) {
            let operator = OperatorId(operator);
            let nonce = [number; 16];
            voters.push(Voter {
                operator,
                process: Process::Successor(nonce),
            });
            for &incarnation in incarnations {
                let statement = NewIncarnation {
                    scope: Scope::Control,
                    incarnation,
                    nonce,
                    folder: Some(Folder::FOUNDER),
                };
                let signed = Signed::new(
                    statement,
                    genesis().roster(),
                    operator,
                    &operator_key(operator),
                );
                entries.push(codec::encode(&Entry::Incarnation(signed)));
            }
        }
        let mut model = Self {
            design,
            voters,
            chains: Vec::new(),
        };
        model.add_chains(Vec::new(), Vec::new(), &entries, height_max);
        model
    }

    /// Adds a chain, and all that extend it.
    fn add_chains(
        &mut self,
        blocks: Vec<usize>,
        mut prefixes: Vec<ChainId>,
        entries: &[Bytes],
        height_max: usize,
    ) {
        prefixes.push(self.chains.len() as ChainId);
        let parent = BlockRef {
            view: 0,
            digest: Digest::ZERO,
        };
        let real_block = |(view, &entry): (_, &usize)| Block {
            view,
            parent,
            entries: vec![entries[entry].clone()],
        };
        let real_blocks: Vec<_> = (1..).zip(&blocks).map(real_block).collect();
        let (named, epoch_ends) = study(&real_blocks, &self.voters);
        self.chains.push(Chain {
            blocks: blocks.clone(),
            prefixes: prefixes.clone(),
            named,
            epoch_ends,
        });
        if blocks.len() < height_max {
            for entry in 0..entries.len() {
                self.add_chains(
                    [&blocks[..], &[entry]].concat(),
                    prefixes.clone(),
                    entries,
                    height_max,
                );
            }
        }
    }

    fn chain(&self, id: ChainId) -> &Chain {
        &self.chains[usize::from(id)]
    }

    fn height(&self, id: ChainId) -> usize {
        self.chain(id).blocks.len()
    }

    fn is_above(&self, chain: ChainId, base: ChainId) -> bool {
        chain != base && self.chain(chain).prefixes.get(self.height(base)) == Some(&base)
    }

    fn agree(&self, one: ChainId, other: ChainId) -> bool {
        one == other || self.is_above(one, other) || self.is_above(other, one)
    }

    /// Whether a process that has delivered this log starts an engine above it.
    fn starts_engine(&self, voter: VoterId, log: Log) -> bool {
        let chain = self.chain(log.chain);
        match self.design {
            Design::Epochs | Design::Fence | Design::EndAtCertificate => {
                chain.named.contains(&voter)
            }
            Design::LogRunsAhead => chain
                .prefixes
                .iter()
                .any(|&past| self.chain(past).named.contains(&voter)),
            Design::GraceOnLostDisks => {
                chain.named.contains(&voter)
                    || self.voters[usize::from(voter)].process != Process::Founder
            }
        }
    }

    /// What a log becomes when it is shown a certificate of its epoch for a chain above it.
    fn deliver(&self, log: Log, certified: ChainId) -> Log {
        let chain = self.chain(certified);
        let end = match (self.design, chain.epoch_ends[self.height(log.chain)]) {
            (Design::Fence, _) | (_, None) => {
                return Log {
                    chain: certified,
                    epoch: log.epoch,
                };
            }
            (Design::EndAtCertificate, Some(_)) => chain.blocks.len(),
            (_, Some(end)) => end,
        };
        Log {
            chain: chain.prefixes[end],
            epoch: end as Epoch,
        }
    }

    fn deliver_everything(&self, state: &mut State) {
        let mut unexplored: Vec<_> = state.logs.iter().copied().collect();
        while let Some(log) = unexplored.pop() {
            for &(epoch, chain) in &state.certificates {
                if epoch != log.epoch || !self.is_above(chain, log.chain) {
                    continue;
                }
                let longer = self.deliver(log, chain);
                if state.logs.insert(longer) {
                    unexplored.push(longer);
                }
            }
        }
    }

    fn add_certifications(&self, state: &State, epoch: Epoch, actions: &mut Vec<Certify>) {
        let mut engines = Vec::new();
        for log in state.logs.iter().filter(|log| log.epoch == epoch) {
            for voter in 0..self.voters.len() as VoterId {
                if self.starts_engine(voter, *log) {
                    engines.push((
                        voter,
                        log.chain,
                        state.votes.get(&(voter, epoch)).copied().unwrap_or(0),
                    ));
                }
            }
        }
        let mut willing = Vec::new();
        for chain in 0..self.chains.len() as ChainId {
            willing.clear();
            for &(voter, floor, voted) in &engines {
                if self.is_above(chain, floor)
                    && self.agree(chain, voted)
                    && !willing.contains(&voter)
                {
                    willing.push(voter);
                }
            }
            // A second certificate for one chain would only bind more voters.
            if willing.len() < 2 || state.certificates.contains(&(epoch, chain)) {
                continue;
            }
            for (index, &one) in willing.iter().enumerate() {
                for &other in &willing[..index] {
                    if self.voters[usize::from(one)].operator
                        != self.voters[usize::from(other)].operator
                    {
                        actions.push(Certify {
                            epoch,
                            chain,
                            voters: [one, other],
                        });
                    }
                }
            }
        }
    }
}

impl Model for Consensus {
    type State = State;
    type Action = Certify;

    fn init_states(&self) -> Vec<State> {
        let logs = [Log { chain: 0, epoch: 0 }].into();
        vec![State {
            logs,
            certificates: BTreeSet::new(),
            votes: BTreeMap::new(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Certify>) {
        let epochs: BTreeSet<_> = state.logs.iter().map(|log| log.epoch).collect();
        for epoch in epochs {
            self.add_certifications(state, epoch, actions);
        }
    }

    fn next_state(
        &self,
        state: &State,
        Certify {
            epoch,
            chain,
            voters,
        }: Certify,
    ) -> Option<State> {
        let mut next = state.clone();
        next.certificates.insert((epoch, chain));
        for voter in voters {
            let voted = next.votes.entry((voter, epoch)).or_default();
            if self.is_above(chain, *voted) {
                *voted = chain;
            }
        }
        self.deliver_everything(&mut next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let no_fork = |model: &Self, state: &State| {
            state.logs.iter().all(|one| {
                state
                    .logs
                    .iter()
                    .all(|other| model.agree(one.chain, other.chain))
            })
        };
        let successor_votes = |model: &Self, state: &State| {
            state
                .votes
                .keys()
                .any(|&(voter, _)| usize::from(voter) == model.voters.len() - 1)
        };
        let cut_short = |model: &Self, state: &State| {
            let is_certified = |log: &Log| {
                state
                    .certificates
                    .iter()
                    .any(|&(_, chain)| chain == log.chain)
            };
            state
                .logs
                .iter()
                .any(|log| model.height(log.chain) > 0 && !is_certified(log))
        };
        vec![
            Property::always(NO_FORK, no_fork),
            Property::sometimes(SUCCESSOR_VOTES, successor_votes),
            Property::sometimes(CUT_SHORT, cut_short),
        ]
    }
}

/// Searches every state, and requires that the runs which matter were among them.
fn assert_no_fork(successors: &[(u8, &[Incarnation])], height_max: usize) {
    let checker = Consensus::new(Design::Epochs, successors, height_max)
        .checker()
        .threads(2)
        .spawn_dfs()
        .join();
    println!(
        "{successors:?} up to height {height_max}: {} states",
        checker.unique_state_count()
    );
    checker.assert_properties();
}

/// The number of steps in the shortest fork, with one successor.
fn steps_to_fork(design: Design) -> Option<usize> {
    let model = Consensus::new(design, &[(1, &[1])], 3);
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    let actions = checker.discovery(NO_FORK)?.into_actions();
    println!("{design:?} forks by {actions:?}");
    Some(actions.len())
}

#[test]
fn an_operator_with_two_live_processes_forks_nothing() {
    assert_no_fork(&[(1, &[1])], 4);
}

#[test]
fn nor_does_one_with_three_whose_successors_race() {
    assert_no_fork(&[(1, &[1]), (1, &[1, 2])], 3);
}

#[test]
fn nor_do_two_operators_with_two_each() {
    assert_no_fork(&[(1, &[1]), (2, &[1])], 3);
}

#[test]
fn with_a_fence_in_place_of_epochs_the_old_fork_is_found() {
    assert!(steps_to_fork(Design::Fence).is_some());
}

#[test]
fn so_is_a_fork_if_an_epoch_ends_at_the_block_with_the_certificate() {
    assert!(steps_to_fork(Design::EndAtCertificate).is_some());
}

#[test]
fn and_if_the_log_starts_an_epoch_by_itself() {
    assert!(steps_to_fork(Design::LogRunsAhead).is_some());
}

#[test]
fn and_if_a_lost_disk_is_given_grace() {
    assert!(steps_to_fork(Design::GraceOnLostDisks).is_some());
}
