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
pub mod audit;
pub mod eval;
pub mod run;

// For a bidder.

// For an operator.
pub mod control;
pub mod keygen;
pub mod worker;

// For the shell.
pub mod completions;

subcommands! {
    // For the author of a rule.

    // For trying a rule on one machine.
    Eval => eval,
    Run => run,
    Audit => audit,

    // For a bidder.

    // For an operator.
    Keygen => keygen,
    Worker => worker,
    Control => control,

    // For the shell.
    Completions => completions,
}
