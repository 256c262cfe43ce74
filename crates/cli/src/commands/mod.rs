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
pub mod check;
pub mod compile;
pub mod explain;
pub mod lsp;

// For trying a rule on one machine.
pub mod audit;
pub mod demo;
pub mod eval;
pub mod generate;
pub mod load;
pub mod merge;
pub mod run;
pub mod up;

// For a bidder.
pub mod agent;
pub mod bidder;

// For an operator.
pub mod admin;
pub mod configure;
pub mod control;
pub mod drain;
pub mod evidence;
pub mod keygen;
pub mod renew;
pub mod status;
pub mod worker;

// For the shell.
pub mod completions;

subcommands! {
    // For the author of a rule.
    Check => check,
    Explain => explain,
    Compile => compile,
    Lsp => lsp,
    Generate => generate,
    Eval => eval,

    // For trying a rule on one machine.
    Demo => demo,
    Run => run,
    Audit => audit,
    Up => up,
    Load => load,
    Merge => merge,

    // For a bidder.
    Agent => agent,
    Bidder => bidder,

    // For an operator.
    Admin => admin,
    Configure => configure,
    Keygen => keygen,
    Worker => worker,
    Control => control,
    Status => status,
    Drain => drain,
    Renew => renew,
    Evidence => evidence,

    // For the shell.
    Completions => completions,
}
