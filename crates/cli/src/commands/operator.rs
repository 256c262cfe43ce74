pub(super) mod card;
mod init;
mod join;
mod start;

/// Become an operator: make your keys, join the others, and start your nodes
///
/// On your administrator's computer, run `init`, swap cards with the other operators, and run `join`.
/// Then copy the folder `server` to each of your hosts, and run `start` there.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    step: Step,
}

#[derive(Debug, clap::Subcommand)]
enum Step {
    Init(Box<init::Arguments>),
    Join(join::Arguments),
    Start(start::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.step {
        Step::Init(arguments) => init::run(*arguments),
        Step::Join(arguments) => join::run(arguments),
        Step::Start(arguments) => start::run(arguments),
    }
}
