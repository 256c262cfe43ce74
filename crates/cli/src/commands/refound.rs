mod disaster;
mod format_11;
mod format_12;

use crate::{files, home, node};
use anyhow::{Context, Result, ensure};
use bulkhead_host::{Runtime, Threads};
use bulkhead_migrate::{eleven, nodes::old_format, twelve};
use bulkhead_primitives::{Digest, OperatorId, SecretKey, codec};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs,
    path::{Path, PathBuf},
};

/// Go on after three or four lost disks, or convert an earlier release's data
///
/// The operators stop their nodes, and each runs `report`, `plan`, `sign` and `finish`. Between the steps
/// they give each other the files in the exchange folder. Those hold no seed and no readable bid. Any
/// step can be repeated. docs/runbook.md has the procedure.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    step: Step,
}

#[derive(Debug, clap::Subcommand)]
enum Step {
    /// Write this operator's report. In format 11 or 12 that changes no data folder
    Report {
        #[command(flatten)]
        place: Place,
        /// After lost disks: the id under which you give those disks up for good. Without this, the command
        /// only prints that id
        #[arg(long, value_name = "ID")]
        give_up: Option<String>,
    },
    /// Print what the reports keep and what is lost, and the plan's hash. It changes nothing
    Plan(Place),
    /// Sign a plan. From then on the old release does not start on this operator's folders
    Sign {
        #[command(flatten)]
        chosen: Chosen,
        /// The operator's root key, if it has one
        #[arg(long, value_name = "FILE")]
        root: Option<PathBuf>,
        /// Agree that this rule ends for good, if the plan says `STOPPED` of it
        #[arg(long, value_name = "RULE")]
        stop: Vec<String>,
    },
    /// Write this operator's new folders, once five operators have signed
    Finish(Chosen),
    /// Convert a bidder's or an agent's folder from format 11. One of format 12 needs no command
    Bidder {
        /// The bidder's folder
        folder: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
struct Place {
    /// The operator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The folder with the files that the operators give each other
    #[arg(long, value_name = "FOLDER", default_value = "refounding")]
    exchange: PathBuf,
}

#[derive(Debug, clap::Args)]
struct Chosen {
    /// The hash that `plan` has printed, on which the administrators have agreed
    hash: String,
    #[command(flatten)]
    place: Place,
}

/// One operator's steps. Each gives what is to be printed.
trait Procedure {
    fn report(&self, place: &Place, give_up: Option<&str>) -> Result<String>;
    fn plan(&self, place: &Place) -> Result<String>;
    fn sign(&self, chosen: &Chosen, root: Option<&SecretKey>, stop: &[String]) -> Result<String>;
    fn finish(&self, chosen: &Chosen) -> Result<String>;
}

pub fn run(Arguments { step }: Arguments) -> Result<()> {
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let outcome = match step {
        Step::Report { place, give_up } => {
            place.at_site(&runtime, |site| site.report(&place, give_up.as_deref()))
        }
        Step::Plan(place) => place.at_site(&runtime, |site| site.plan(&place)),
        Step::Sign { chosen, root, stop } => {
            let root = root.as_deref().map(files::read_key).transpose()?;
            chosen
                .place
                .at_site(&runtime, |site| site.sign(&chosen, root.as_ref(), &stop))
        }
        Step::Finish(chosen) => chosen.place.at_site(&runtime, |site| site.finish(&chosen)),
        Step::Bidder { folder } => convert_bidder(&runtime, &folder),
    };
    crate::print_line(outcome?)
}

fn warn_of_report(operator: OperatorId, error: anyhow::Error) {
    let operator = operator.0;
    eprintln!("warning: a report of operator {operator} is left out: {error}");
}

fn convert_bidder(runtime: &Runtime, folder: &Path) -> Result<String> {
    home::read_of_any_format(folder)?;
    let _lock = files::lock(folder)?;
    let shown = folder.display();
    if bulkhead_migrate::bidder::convert_folder(folder)? > 0 {
        return Ok(format!("{shown} is converted"));
    }
    Ok(match eleven::bidder::convert(runtime, folder)? {
        0 => format!("{shown} has nothing to convert"),
        _ => format!(
            "{shown} is converted, and keeps its old journals in {}",
            eleven::ORIGINALS
        ),
    })
}

impl Place {
    /// Holds the lock of every folder meanwhile, so no node runs.
    fn at_site(
        &self,
        runtime: &Runtime,
        step: impl FnOnce(&dyn Procedure) -> Result<String>,
    ) -> Result<String> {
        let (operator, key) = node::read_operator(&self.config)?;
        let mut locks = Vec::new();
        for process in operator.workers.iter().chain([&operator.control]) {
            let lock = files::lock(&process.folder);
            locks.push(lock.context(
                "this takes the folders of all the operator's nodes, which must be stopped. For a lost one, make an empty folder",
            )?);
        }
        let format = old_format(runtime, &operator);
        if format == Some(twelve::FORMAT) || format_12::is_under_way(self) {
            return step(&format_12::open(runtime, self, &operator, key)?);
        }
        // The rules in the exchange folder show what a repeated step is about, once the folders are converted.
        if format == Some(eleven::FORMAT) || self.files("rule").is_ok_and(|it| !it.is_empty()) {
            return step(&eleven::Site::open(runtime, &operator, key)?);
        }
        step(&disaster::Disaster::open(runtime, &operator, key)?)
    }

    fn write_own(
        &self,
        operator: OperatorId,
        ending: &str,
        contents: &impl Serialize,
    ) -> Result<String> {
        fs::create_dir_all(&self.exchange)
            .with_context(|| format!("cannot create {}", self.exchange.display()))?;
        let file = self.exchange.join(format!("{}.{ending}", operator.0));
        files::write_durably(&file, codec::encode(contents))?;
        Ok(format!(
            "wrote {}. Give it to every operator",
            file.display()
        ))
    }

    /// In order of name.
    fn files(&self, ending: &str) -> Result<Vec<PathBuf>> {
        let entries = fs::read_dir(&self.exchange)
            .with_context(|| format!("cannot list {}", self.exchange.display()))?;
        let mut paths: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
        paths.retain(|path| path.extension().is_some_and(|it| it == ending));
        paths.sort();
        Ok(paths)
    }

    /// A file that cannot be read is left out, or a cheater could stop everybody with one.
    fn read_all<T: DeserializeOwned>(&self, ending: &str) -> Result<Vec<T>> {
        let mut all = Vec::new();
        for path in self.files(ending)? {
            let read = || anyhow::Ok(codec::decode(&fs::read(&path)?)?);
            match read() {
                Ok(value) => all.push(value),
                Err(error) => eprintln!("warning: {} is left out: {error}", path.display()),
            }
        }
        Ok(all)
    }
}

impl Chosen {
    fn check(&self, plan: Digest) -> Result<()> {
        ensure!(
            plan.to_string() == self.hash,
            "the reports in {} make the plan {plan}, and not {}. All operators need the same reports, and the same release",
            self.place.exchange.display(),
            self.hash
        );
        Ok(())
    }
}
