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
mod lsp;
mod new;
mod operator;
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

/// The subcommands that one kind of user needs, under a heading of `bulkhead --help`.
pub(crate) struct Group {
    pub heading: &'static str,
    /// The page of the manual that explains them.
    pub page: &'static str,
    pub names: &'static [&'static str],
}

macro_rules! subcommands {
    ($($heading:literal, $page:literal { $($variant:ident => $module:ident,)* })*) => {
        #[derive(Debug, clap::Subcommand)]
        pub enum Command {
            $($($variant($module::Arguments),)*)*
        }

        pub(crate) const GROUPS: &[Group] = &[$(Group {
            heading: $heading,
            page: $page,
            names: &[$(stringify!($module)),*],
        }),*];

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                crate::core_files::forbid();
                match self {
                    $($(Self::$variant(arguments) => $module::run(arguments),)*)*
                }
            }
        }
    };
}

subcommands! {
    "Trying it", "docs/install.md" {
        Demo => demo,
        Up => up,
        Run => run,
        Configure => configure,
        Player => player,
        Completions => completions,
    }
    "Writing rules", "docs/tutorial.md" {
        New => new,
        Check => check,
        Test => test,
        Explain => explain,
        Fmt => fmt,
        Generate => generate,
        Eval => eval,
        Compile => compile,
        Lsp => lsp,
    }
    "Trading", "docs/bidding.md" {
        Account => account,
        Agent => agent,
        Bidder => bidder,
        Shipper => shipper,
    }
    "Operating your own machines", "docs/runbook.md" {
        Operator => operator,
        Status => status,
        Drain => drain,
        Vouch => vouch,
        Roster => roster,
        Keygen => keygen,
        Control => control,
        Worker => worker,
        Folder => folder,
    }
    "Administering the market, with the other operators", "docs/runbook.md" {
        Admin => admin,
        Registrar => registrar,
        Renew => renew,
        Found => found,
        Refound => refound,
    }
    "Auditing", "docs/runbook.md#auditing" {
        Verify => verify,
        Audit => audit,
        Evidence => evidence,
    }
}
