use crate::{files, home, node};
use anyhow::{Context, Result, ensure};
use bulkhead_host::{Runtime, Threads};
use bulkhead_primitives::{Digest, codec};
use bulkhead_refound::{ORIGINALS, Plan, Site};
use serde::de::DeserializeOwned;
use std::{
    fs,
    path::{Path, PathBuf},
};

/// Carry a cluster of format 11, or a bidder's folder, over to this release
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
    /// Write this operator's report, and the rules that must be compiled. It changes no data folder
    Report(Place),
    /// Print what five or more reports carry over, and the plan's hash. It changes nothing
    Plan(Place),
    /// Sign a plan. From then on the old release does not start on this operator's folders
    Sign(Chosen),
    /// Write this operator's new folders, once five operators have signed
    Finish(Chosen),
    /// Convert a bidder's or an agent's folder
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

pub fn run(Arguments { step }: Arguments) -> Result<()> {
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let outcome = match step {
        Step::Report(place) => place.at_site(&runtime, |site| place.report(site)),
        Step::Plan(place) => place.at_site(&runtime, |site| {
            let plan = place.plan(site)?;
            site.check_nothing_is_closing(&plan)?;
            site.check(&plan)?;
            Ok(plan.to_string())
        }),
        Step::Sign(chosen) => chosen.place.at_site(&runtime, |site| {
            let consent = site.sign(&chosen.plan(site)?)?;
            let file = chosen.place.own_file(site, "signature");
            files::write_durably(&file, codec::encode(&consent))?;
            Ok(format!(
                "wrote {}. Give it to every operator",
                file.display()
            ))
        }),
        Step::Finish(chosen) => chosen.place.at_site(&runtime, |site| {
            site.finish(&chosen.plan(site)?, &chosen.place.read_all("signature")?)?;
            Ok(format!(
                "operator {}'s nodes can start. Each folder keeps its old journals in {ORIGINALS}",
                site.operator().0
            ))
        }),
        Step::Bidder { folder } => convert_bidder(&runtime, &folder),
    };
    crate::print_line(outcome?)
}

fn convert_bidder(runtime: &Runtime, folder: &Path) -> Result<String> {
    home::read_of_any_format(folder)?;
    let _lock = files::lock(folder)?;
    let shown = folder.display();
    Ok(match bulkhead_refound::bidder::convert(runtime, folder)? {
        0 => format!("{shown} has nothing to convert"),
        _ => format!("{shown} is converted, and keeps its old journals in {ORIGINALS}"),
    })
}

impl Place {
    /// Holds the lock of every folder meanwhile, so no node runs.
    fn at_site(
        &self,
        runtime: &Runtime,
        step: impl FnOnce(&Site) -> Result<String>,
    ) -> Result<String> {
        let (operator, key) = node::read_operator(&self.config)?;
        let mut locks = Vec::new();
        for process in operator.workers.iter().chain([&operator.control]) {
            let lock = files::lock(&process.folder);
            locks.push(lock.context(
                "this takes the folders of all the operator's nodes, which must be stopped",
            )?);
        }
        step(&Site::open(runtime, &operator, key)?)
    }

    fn own_file(&self, site: &Site, ending: &str) -> PathBuf {
        self.exchange
            .join(format!("{}.{ending}", site.operator().0))
    }

    fn report(&self, site: &Site) -> Result<String> {
        let (report, rules) = site.report()?;
        fs::create_dir_all(&self.exchange)
            .with_context(|| format!("cannot create {}", self.exchange.display()))?;
        for rule in rules {
            files::write(
                &self.exchange.join(format!("{}.rule", rule.hash)),
                rule.input,
            )?;
        }
        let file = self.own_file(site, "report");
        files::write_durably(&file, codec::encode(&report))?;
        Ok(format!(
            "wrote {}. Give it to every operator",
            file.display()
        ))
    }

    /// A file that cannot be read is left out, or a cheater could stop everybody with one.
    fn read_all<T: DeserializeOwned>(&self, ending: &str) -> Result<Vec<T>> {
        let entries = fs::read_dir(&self.exchange)
            .with_context(|| format!("cannot list {}", self.exchange.display()))?;
        let mut paths: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
        paths.retain(|path| path.extension().is_some_and(|it| it == ending));
        paths.sort();
        let mut all = Vec::new();
        for path in paths {
            let read = || anyhow::Ok(codec::decode(&fs::read(&path)?)?);
            match read() {
                Ok(value) => all.push(value),
                Err(error) => eprintln!("warning: {} is left out: {error}", path.display()),
            }
        }
        Ok(all)
    }

    fn plan(&self, site: &Site) -> Result<Plan> {
        let compiled = |hash: Digest| {
            let file = self.exchange.join(format!("{hash}.compiled"));
            fs::read(&file).with_context(|| {
                format!(
                    "run `verify/formats/11/compile-rules.sh OLD_CHECKOUT {}`, which makes {}",
                    self.exchange.display(),
                    file.display()
                )
            })
        };
        Plan::of(
            site,
            self.read_all("report")?,
            compiled,
            |operator, error| {
                eprintln!(
                    "warning: a report of operator {} is left out: {error}",
                    operator.0
                );
            },
        )
    }
}

impl Chosen {
    fn plan(&self, site: &Site) -> Result<Plan> {
        let plan = self.place.plan(site)?;
        ensure!(
            plan.id().to_string() == self.hash,
            "the reports in {} make the plan {}, and not {}. All operators need the same reports, and the same release",
            self.place.exchange.display(),
            plan.id(),
            self.hash
        );
        Ok(plan)
    }
}
