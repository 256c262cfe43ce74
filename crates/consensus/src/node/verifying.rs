//! Answering the engine's questions about blocks, and so deciding which blocks get our vote.

use super::LogNode;
use crate::{
    Block, BlockRef, LogMessage,
    allowance::{Bill, FREE_EMPTY_BLOCKS},
    chain::Ancestors,
    leader,
    pending_blocks::StoreRequest,
};
use bulkhead_protocol::ledger::Entry;
use tokio::sync::oneshot;

pub(super) enum Question {
    Verify {
        parent: BlockRef,
        answer: oneshot::Sender<bool>,
    },
    Certify {
        answer: oneshot::Sender<bool>,
    },
}

impl Question {
    pub fn is_open(&self) -> bool {
        let (Self::Verify { answer, .. } | Self::Certify { answer }) = self;
        !answer.is_closed()
    }
}

enum Verdict {
    Back(Bill),
    /// No honest operator will ever back it.
    Invalid(&'static str),
    /// Our own accounts do not allow it yet. Simplex takes a `false` for final, and gives up the
    /// view at once, so its question stays open until they do or the view is over.
    NotNow(&'static str),
    /// We cannot tell without this ancestor.
    Lacking(BlockRef),
}

impl LogNode {
    /// Answers the engine if we have the blocks that it takes, and otherwise sends for them.
    pub(super) fn ask(&mut self, block_ref: BlockRef, question: Question) {
        let Some(block) = self.chain.candidate(&block_ref).cloned() else {
            // About a view that is already decided, the engine will soon stop caring.
            if block_ref.view > self.chain.tip().view {
                self.questions.entry(block_ref).or_default().push(question);
                self.want(block_ref);
            }
            return;
        };
        let done = match question {
            // Answered once the block is synced, since our vote to finalize follows from it.
            Question::Certify { answer } => Some(answer),
            Question::Verify { parent, answer } => {
                match self.verdict(block_ref, &block, parent) {
                    Verdict::Back(bill) => {
                        let now = self.host.now();
                        self.allowances.back(block_ref, block.weight(), bill, now);
                        answer.send(true).ok();
                    }
                    Verdict::NotNow(reason) => {
                        tracing::info!(path = "block-refused", view = block.view, reason);
                        let question = Question::Verify { parent, answer };
                        return self.deferred.push((block_ref, question));
                    }
                    Verdict::Invalid(reason) => {
                        tracing::info!(path = "block-refused", view = block.view, reason);
                        answer.send(false).ok();
                        return;
                    }
                    Verdict::Lacking(ancestor) => {
                        let question = Question::Verify { parent, answer };
                        self.deferred.push((block_ref, question));
                        return self.want_ancestor(ancestor);
                    }
                }
                None
            }
        };
        self.chain.keep(&block_ref);
        let request = StoreRequest {
            block_ref,
            block,
            done,
        };
        self.disk.pending_blocks.send(request).ok();
    }

    /// A child of an epoch's last block is as good as any. That block may be notarized in a view
    /// that was given up, and can then become final only through a child.
    fn verdict(&self, block_ref: BlockRef, block: &Block, parent: BlockRef) -> Verdict {
        const UNPAID: Verdict = Verdict::NotNow("its leader has used up its allowance");
        if block.parent != parent {
            return Verdict::Invalid("it names another parent");
        }
        // The ledger takes a resumption from any final block, so only administrators may finalize one.
        if block.entries.iter().any(|it| Entry::is_resumption(it)) {
            return Verdict::Invalid("it has a resumption");
        }
        if self.allowances.has_backed(&block_ref) {
            return Verdict::Back(Bill::default());
        }
        let leader = leader(self.config.roster.committee(), block.view);
        let now = self.host.now();
        let affords = |bill: &Bill| self.allowances.affords(leader, bill, now);
        if block.entries.is_empty() {
            let bill = self.bill_for_empty_child(parent);
            return if affords(&bill) {
                Verdict::Back(bill)
            } else {
                UNPAID
            };
        }
        if !self.allowances.has_room(leader) {
            return Verdict::NotNow("too much waits to become final");
        }
        let mut trial = match self.chain.ancestors(parent) {
            Ancestors::Known(ancestors) => self.judge.try_after(&ancestors),
            Ancestors::Missing(ancestor) => return Verdict::Lacking(ancestor),
            Ancestors::PassedOver => return Verdict::Invalid("it leaves out a final block"),
        };
        let mut bill = Bill::default();
        for entry in &block.entries {
            bill = bill.with(entry, trial(entry));
            // What three honest voters let through stays on every disk for good.
            if !affords(&bill) {
                return UNPAID;
            }
        }
        Verdict::Back(bill)
    }

    pub(super) fn bill_for_empty_child(&self, parent: BlockRef) -> Bill {
        if self.chain.has_entries_within(parent, FREE_EMPTY_BLOCKS) {
            Bill::default()
        } else {
            Bill::of_empty_block()
        }
    }

    /// This block has come.
    pub(super) fn answer_questions_about(&mut self, block_ref: BlockRef) {
        for question in self.questions.remove(&block_ref).unwrap_or_default() {
            self.ask(block_ref, question);
        }
        if self.wanted_ancestors.remove(&block_ref) {
            self.try_again();
        }
    }

    /// Takes up whatever had to wait for an ancestor, for room or for an allowance.
    pub(super) fn try_again(&mut self) {
        if let Some(lead) = &mut self.lead {
            lead.tried.clear();
        }
        for (block_ref, question) in std::mem::take(&mut self.deferred) {
            if question.is_open() {
                self.ask(block_ref, question);
            }
        }
    }

    pub(super) fn want(&self, block_ref: BlockRef) {
        self.broadcast(&LogMessage::Want {
            block_ref,
            tip: self.chain.tip().view,
        });
    }

    /// Sends for a block that a certificate vouches for, and for those below it.
    pub(super) fn want_ancestor(&mut self, block_ref: BlockRef) {
        if self.wanted_ancestors.insert(block_ref) {
            self.broadcast(&LogMessage::WantAncestors {
                block_ref,
                tip: self.chain.tip().view,
            });
        }
    }
}
