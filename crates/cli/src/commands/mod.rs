//! One file for each subcommand. The documentation of its `Arguments` is its `--help`.

macro_rules! subcommands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(Debug, clap::Subcommand)]
        pub enum Command {
            $($variant($module::Arguments),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(arguments) => $module::run(arguments),)*
                }
            }
        }
    };
}

// For the author of a rule.

// For trying a rule on one machine.
pub mod up;
pub mod merge;
pub mod audit;
pub mod eval;
pub mod run;

// For a bidder.
pub mod bidder;

// For an operator.
pub mod admin;
pub mod configure;
pub mod control;
pub mod keygen;
pub mod worker;

// For the shell.
pub mod completions;

subcommands! {
    // For the author of a rule.

    // For trying a rule on one machine.
    Eval => eval,
    Up => up,
    Merge => merge,
    Run => run,
    Audit => audit,

    // For a bidder.
    Bidder => bidder,

    // For an operator.
    Admin => admin,
    Configure => configure,
    Keygen => keygen,
    Worker => worker,
    Control => control,

    // For the shell.
    Completions => completions,
}
