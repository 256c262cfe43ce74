//! From one labelled program to one program for each role.

mod compiled;
mod mechanisms;

pub use compiled::{Compiled, Network, Options};
pub use mechanisms::Mechanism;

use bulkhead_language::{Diagnostic, Span};

/// The same source and options always give the same program.
pub fn compile(_source: &str, _options: Options) -> Result<Compiled, Vec<Diagnostic>> {
    Err(vec![Diagnostic::new("unsupported", Span::default(), "this compiler cannot split programs yet")])
}
