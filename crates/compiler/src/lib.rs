//! From one labelled program to one program for each role.
//!
//! ```text
//! source -> core form -> labels -> mechanisms -> choreography -> validation -> role programs
//! ```
//!
//! Each step is a pure function, and none looks at how many bidders there are.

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

/// The same source and options always give the same program.
pub fn compile(source: &str, options: Options) -> Result<Compiled, Vec<Diagnostic>> {
    Ok(Split::of(source, options)?.project())
}

/// An accepted program, with all that the compiler found out about it.
#[derive(Debug)]
pub struct Split {
    options: Options,
    central: Program,
    labels: labels::Labels,
    fates: selection::Fates,
    choreography: Choreography,
}

impl Split {
    pub fn of(source: &str, options: Options) -> Result<Self, Vec<Diagnostic>> {
        let central = bulkhead_language::lower(source)?;
        let mut labels = labels::check(&central)?;
        let (choreography, fates) = selection::select(&central, &mut labels, options)?;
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

    pub fn choreography(&self) -> &Choreography {
        &self.choreography
    }

    pub fn project(&self) -> Compiled {
        projection::project(&self.choreography, self.options)
    }
}
