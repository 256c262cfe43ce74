//! One file for each subcommand. The documentation of its `Arguments` is its `--help`.
//! The public ones are those that `bulkhead-lab` offers too.

mod account;
mod admin;
mod agent;
mod audit;
mod bidder;
mod check;
mod compile;
mod completions;
mod configure;
pub mod control;
mod demo;
mod drain;
mod eval;
mod evidence;
mod explain;
mod fmt;
pub mod folder;
mod found;
mod generate;
pub mod keygen;
mod load;
mod lsp;
mod merge;
mod new;
pub mod player;
mod refound;
mod registrar;
mod renew;
mod roster;
pub mod run;
mod shipper;
mod status;
mod test;
mod up;
mod verify;
mod vouch;
pub mod worker;

macro_rules! subcommands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(Debug, clap::Subcommand)]
        pub enum Command {
            $($variant($module::Arguments),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                crate::core_files::forbid();
                match self {
                    $(Self::$variant(arguments) => $module::run(arguments),)*
                }
            }
        }
    };
}

subcommands! {
    // For the author of a rule.
    New => new,
    Check => check,
    Test => test,
    Explain => explain,
    Compile => compile,
    Fmt => fmt,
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
    Player => player,

    // For a bidder.
    Account => account,
    Agent => agent,
    Bidder => bidder,
    Shipper => shipper,
    Verify => verify,

    // For an operator.
    Admin => admin,
    Registrar => registrar,
    Configure => configure,
    Keygen => keygen,
    Folder => folder,
    Worker => worker,
    Control => control,
    Status => status,
    Vouch => vouch,
    Drain => drain,
    Renew => renew,
    Roster => roster,
    Evidence => evidence,
    Found => found,
    Refound => refound,

    // For the shell.
    Completions => completions,
}
