//! Compiles one program with information-flow labels into a protocol among parties who do not
//! trust each other: a program for each sender, one for each recipient, and one that a committee
//! of operators runs, in secure multi-party computation (MPC) wherever a value is secret.
//!
//! ```
//! use bulkhead_compiler::{Mechanism, Options, compile};
//!
//! let source = "
//!     committee 7 tolerating 2;
//!     family Carrier;
//!
//!     program lowest() {
//!         input offers: [{price: u32}] from Carrier {read: sender, trust: sender};
//!         let offers = endorse offers to {trust: all};
//!         let best = offers.min_by(|offer| offer.price).map(|best| best.price);
//!         output price to all = declassify best to {read: all};
//!     }";
//! let compiled = compile(source, Options::default()).expect("the labels allow every flow");
//!
//! // There is a program for those who send `offers`, and the committee computes on secret shares.
//! assert_eq!(compiled.senders.len(), 1);
//! assert!(compiled.mechanisms.contains(&Mechanism::Shared));
//!
//! // Without the declassification, the output would break the confidentiality of the offers.
//! let leaky = source.replace("declassify best to {read: all}", "best");
//! let errors = compile(&leaky, Options::default()).unwrap_err();
//! assert!(errors.iter().any(|error| error.code == "leak"));
//! ```
//!
//! # The passes
//! 1. **Lowering.** [`bulkhead_language::lower()`] turns the source into the core form, which is the
//!    program as one trusted party would run it.
//! 2. **Information-flow checking.** A label has two halves: `read` states confidentiality (who
//!    may learn a value), and `trust` states integrity (who relies on it). The compiler infers a
//!    label for every variable, and refuses a flow, explicit or implicit, that the labels forbid.
//!    Only `declassify` weakens confidentiality, and only `endorse` raises integrity.
//! 3. **Protocol selection.** Every variable gets a [`Mechanism`] that has the authority that its
//!    label demands. Estimated cost decides among those that do.
//! 4. **Choreography.** The outcome is a [`Choreography`]: one global program that says who
//!    computes each value, and what passes between the parties.
//! 5. **Translation validation.** A separate pass checks the choreography against the labels and
//!    the core form, so that a bug in selection is reported as an error.
//! 6. **Endpoint projection.** Each role keeps its own steps of the choreography, in their order.
//!    These programs together are a [`Compiled`].
//!
//! Each pass is a pure function, and none looks at how many bidders there are.
//!
//! [`compile`] runs them all. [`Split`] stops before endpoint projection, for a caller that wants
//! the choreography or an [`Explanation`] of who learns what. [`Diagnostic::render_all`] prints
//! errors as the author of a program would see them.

pub mod choreography;
mod compiled;
pub mod explain;
#[cfg(test)]
mod golden;
mod labels;
mod mechanisms;
mod projection;
mod rewrite;
mod selection;
mod validator;

pub use choreography::Choreography;
pub use compiled::{Compiled, Network, Options};
pub use explain::Explanation;
pub use mechanisms::Mechanism;

use bulkhead_language::{Diagnostic, Span, ir::Program};
use selection::Edition;

/// Runs every pass. The same source and options always give the same program.
///
/// # Errors
/// Those of [`Split::of`].
pub fn compile(source: &str, options: Options) -> Result<Compiled, Vec<Diagnostic>> {
    Ok(Split::of(source, options)?.project())
}

/// An accepted program before endpoint projection, with its inferred labels and its choreography.
#[derive(Debug)]
pub struct Split {
    options: Options,
    source: String,
    central: Program,
    labels: labels::Labels,
    fates: selection::Fates,
    choreography: Choreography,
}

impl Split {
    /// Lowers `source`, checks its information flow, selects mechanisms and validates the outcome.
    ///
    /// # Errors
    /// Returns the diagnostics of the first pass that fails: the source is malformed, a flow breaks
    /// confidentiality or integrity, or no mechanism is strong enough for some value. The code
    /// `internal` means that the validator caught a bug in the compiler.
    pub fn of(source: &str, options: Options) -> Result<Self, Vec<Diagnostic>> {
        let central = bulkhead_language::lower(source)?;
        let labels = labels::check(&central)?;
        Self::select(source, options, central, labels)
    }

    /// The same for a rule that runs already, which is spared the refusals that its release lacked.
    ///
    /// # Errors
    /// As for [`Self::of`].
    pub fn of_deployed(source: &str, options: Options) -> Result<Self, Vec<Diagnostic>> {
        let central = bulkhead_language::lower(source)?;
        let labels = labels::check_deployed(&central)?;
        Self::select(source, options, central, labels)
    }

    fn select(
        source: &str,
        options: Options,
        central: Program,
        mut labels: labels::Labels,
    ) -> Result<Self, Vec<Diagnostic>> {
        let (choreography, fates) =
            selection::select(&central, &mut labels, options, Edition::Current)?;
        validator::validate(&choreography, &central, &mut labels).map_err(|flaw| {
            let error = Diagnostic::new(
                "internal",
                Span::default(),
                "the compiler's own split is not safe",
            );
            vec![
                error
                    .note(flaw.to_string())
                    .help("this is a bug in the compiler, not in the program"),
            ]
        })?;
        Ok(Self {
            options,
            source: source.into(),
            central,
            labels,
            fates,
            choreography,
        })
    }

    /// The program as one trusted party would run it.
    pub fn central(&self) -> &Program {
        &self.central
    }

    /// What the program may do, but probably does by mistake.
    pub fn warnings(&self) -> Vec<Diagnostic> {
        bulkhead_language::warnings(&self.source)
    }

    /// The global program, which has passed validation.
    pub fn choreography(&self) -> &Choreography {
        &self.choreography
    }

    /// Endpoint projection: derives each role's own program from the choreography.
    pub fn project(&self) -> Compiled {
        projection::project(&self.choreography, self.options)
    }
}

/// The programs that a release may have deployed for this source, for a caller that knows the hash of the
/// right one. That release has validated it.
pub fn reproduce(source: &str, options: Options) -> impl Iterator<Item = Compiled> {
    use bulkhead_language::{Sums, lower_with};
    [
        (Sums::Exact, Edition::Current),
        (Sums::Exact, Edition::UnpricedShares),
        (Sums::Wrapping, Edition::PlaintextOfAnyOperator),
    ]
    .into_iter()
    .filter_map(move |(sums, edition)| {
        let central = lower_with(source, sums).ok()?;
        let mut labels = labels::check_deployed(&central).ok()?;
        let (choreography, _) = selection::select(&central, &mut labels, options, edition).ok()?;
        Some(projection::project(&choreography, options))
    })
}
