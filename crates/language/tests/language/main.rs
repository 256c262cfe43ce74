//! The language, tested through its source text.

mod characters;
mod control;
mod errors;
mod examples;
mod expressions;
mod format;
mod hostile;
mod library;
mod lowering;
mod play;
mod viaduct;
mod warnings;
mod well_formed;
