//! Names for the checks by which selection keeps a program safe.
//!
//! The validator must refuse whatever selection makes when one of them is broken, and this crate's
//! unit tests break each in turn (`validator::broken_selection`). In any other build a check is
//! just its condition.

use crate::Mechanism;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Check {
    /// Both of the next two, for every mechanism.
    Authority,
    /// Whoever can read what this mechanism holds may read the value.
    Secrecy(Mechanism),
    /// Whoever can alter what this mechanism holds may alter the value.
    Trust(Mechanism),
    /// What is computed from an input with `despite` is held to that clause too.
    InheritedDespite,

    /// Only what the program releases travels as a commitment, which is always opened.
    Released,
    ReleasedForEveryBid,
    ReleasedInItsStage,
    ReleasedUnconditionally,
    ReleasedToEveryone,

    /// A sender draws no random value and releases nothing.
    SenderIsPure,
    /// A sender computes from one bid only.
    SenderHasOneBid,
    /// A sender does not say whether it gave.
    SenderCannotBeAbsent,
    /// A sender sends only what an honest bid could give, or what the author takes at its word.
    SentIsFree,
    /// An operand that makes a result free serves nothing else.
    HandleIsReadOnce,

    /// Only a single recipient finishes an output. It may read all that it is sent, and none of that
    /// is absent or says more than the output.
    RecipientMayRead,
    /// Nobody finishes for itself an output that others must be able to trust.
    RecipientAloneTrusts,

    /// Persistent state is shared unless it is public.
    SecretState,
    /// What decides a length, a recipient or an abort is in plaintext.
    ClearControl,
    /// What is computed from shares is shared.
    SharesStayShares,
    /// A body's parameter is held as the value that it stands for is.
    BodyParameters,
}

impl Check {
    /// For a check that is a condition.
    pub fn passes(self, condition: bool) -> bool {
        condition || !self.is_made()
    }

    /// For a check that is a step.
    #[cfg(not(test))]
    pub const fn is_made(self) -> bool {
        true
    }
}

#[cfg(test)]
thread_local! {
    static BROKEN: std::cell::Cell<Option<Check>> = const { std::cell::Cell::new(None) };
}

#[cfg(test)]
impl Check {
    pub fn is_made(self) -> bool {
        BROKEN.get() != Some(self)
    }

    pub fn broken_during<T>(self, work: impl FnOnce() -> T) -> T {
        BROKEN.set(Some(self));
        let outcome = work();
        BROKEN.set(None);
        outcome
    }
}
