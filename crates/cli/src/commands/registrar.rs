use super::account::party_name;
use crate::{application, files, print_line, print_line_and_go_on, values::seconds};
use anyhow::{Context, Result, ensure};
use bulkhead_client::account::Registry;
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_protocol::{
    account::{APPLICATIONS_IN_A_BATCH, Declaration},
    registry::{AccountView, Lookup, RegistrarView},
};
use serde_json::{Value, json};
use std::{collections::BTreeSet, path::PathBuf, time::Duration};

/// Accept applications for accounts, as the registrar that the administrators have named
///
/// The folder comes from `bulkhead bidder HOME init`, which prints the key for `bulkhead admin registrar`. What is
/// printed is JSON, a line at a time.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The registrar's folder
    home: PathBuf,
    /// How long to wait for the operators at each step
    #[arg(long = "patience", global = true, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Print what the applications in these files say, and accept none
    Review {
        /// Text of any kind, such as mails or a form's CSV export, with any number of applications in it
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Accept all the applications in these files. If the command is cut short, run it again
    Accept {
        /// As for `review`
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Print how many more parties of each role may be admitted
    Budget,
    /// Print the profile of every party that has an account
    List,
}

struct Applicant {
    /// Its file and line.
    source: String,
    declaration: Declaration,
}

struct Registrar {
    host: Host,
    registry: Registry,
    deployment: String,
    timeout: Duration,
}

pub fn run(
    Arguments {
        home,
        timeout,
        action,
    }: Arguments,
) -> Result<()> {
    let config = crate::home::read(&home)?;
    let _lock = files::lock(&home)?;
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let host = runtime.host_without_disk();
    runtime.block_on(async {
        let registrar = Registrar {
            registry: Registry::connect(&host, &config.cluster, config.key)?,
            host,
            deployment: config.deployment,
            timeout,
        };
        match action {
            Action::Review { files } => {
                let (applicants, damaged) = read(&files)?;
                applicants
                    .iter()
                    .try_for_each(|it| print_line_and_go_on(it.describe()))?;
                ensure!(damaged == 0, "{damaged} of the applications cannot be read");
                Ok(())
            }
            Action::Accept { files } => registrar.accept(&files).await,
            Action::Budget => registrar.show_budget().await,
            Action::List => registrar.list().await,
        }
    })
}

/// Each application once, and how many are damaged. It prints a line for each of those.
fn read(files: &[PathBuf]) -> Result<(Vec<Applicant>, usize)> {
    let mut applicants = Vec::new();
    let mut seen = BTreeSet::new();
    let mut damaged = 0;
    for file in files {
        for (line, declaration) in application::read(file)? {
            let source = format!("{}, line {line}", file.display());
            let Some(declaration) = declaration else {
                damaged += 1;
                let status = "damaged: it is cut short or altered, so ask for it again";
                print_line_and_go_on(json!({"source": source, "status": status}))?;
                continue;
            };
            if seen.insert(declaration.digest()) {
                applicants.push(Applicant {
                    source,
                    declaration,
                });
            }
        }
    }
    Ok((applicants, damaged))
}

impl Applicant {
    fn describe(&self) -> Value {
        let Declaration {
            record,
            application,
            ..
        } = &self.declaration;
        let mut line = json!({
            "source": self.source,
            "deployment": application.as_ref().map(|it| &it.deployment),
            "roles": Vec::from_iter(record.keys.iter().map(|it| &it.role)),
            "new_account": record.revision == 0,
            "profile": record.profile,
        });
        if let Some(key) = application.as_ref().and_then(|it| it.adopts) {
            line["takes_over_key"] = hex::encode(key).into();
        }
        line
    }
}

impl Registrar {
    async fn patiently<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let outcome = self.host.timeout(self.timeout, work).await;
        outcome
            .with_context(|| format!("too few operators answered in {} s", self.timeout.as_secs()))
    }

    async fn view(&self) -> Result<RegistrarView> {
        let view = self
            .patiently(self.registry.registrar(&self.deployment))
            .await?;
        view.with_context(|| {
            format!(
                "the operators have not named this key the registrar of `{}`",
                self.deployment
            )
        })
    }

    async fn accept(&self, files: &[PathBuf]) -> Result<()> {
        let (applicants, mut failures) = read(files)?;
        let view = self.view().await?;
        // The ledger takes a batch whole or not at all. So one that is refused is halved, until the cause is alone.
        let mut batches = Vec::from_iter(applicants.chunks(APPLICATIONS_IN_A_BATCH).rev());
        while let Some(batch) = batches.pop() {
            let declarations = batch.iter().map(|it| it.declaration.clone()).collect();
            match (
                self.patiently(self.registry.accept(&view, declarations))
                    .await?,
                batch,
            ) {
                (Ok(accounts), _) => {
                    for (applicant, account) in batch.iter().zip(&accounts) {
                        self.report_accepted(applicant, account)?;
                    }
                }
                (Err(reason), [applicant]) => {
                    failures += 1;
                    let mut line = applicant.describe();
                    line["status"] = format!("refused: {reason}").into();
                    print_line_and_go_on(line)?;
                }
                (Err(_), _) => {
                    let (first, second) = batch.split_at(batch.len() / 2);
                    batches.extend([second, first]);
                }
            }
        }
        ensure!(
            failures == 0,
            "{failures} of the applications could not be accepted; all others were"
        );
        Ok(())
    }

    fn report_accepted(&self, applicant: &Applicant, account: &AccountView) -> Result<()> {
        let here = account
            .memberships
            .iter()
            .filter(|it| it.deployment == self.deployment);
        let mut line = applicant.describe();
        line["status"] = "accepted".into();
        line["parties"] = here.map(party_name).collect();
        print_line_and_go_on(line)
    }

    async fn show_budget(&self) -> Result<()> {
        let mandate = self.view().await?.mandate;
        let mut budget = mandate.iter().flat_map(|it| &it.budget);
        budget.try_for_each(|it| {
            print_line(json!({"role": it.name, "left": it.parties, "quota": it.quota}))
        })
    }

    async fn list(&self) -> Result<()> {
        let view = self.view().await?;
        let budget = view.mandate.map(|it| it.budget).unwrap_or_default();
        let mut stamp = 0;
        loop {
            let reading = self
                .registry
                .directory(view.deployment, Lookup::ChangedAfter(stamp));
            let page = self.patiently(reading).await?;
            for (party, profile) in page.profiles {
                let role = budget
                    .iter()
                    .find(|it| it.role == party.role)
                    .map(|it| &it.name);
                print_line(json!({"role": role, "number": party.number, "profile": profile}))?;
            }
            if !page.is_full {
                return Ok(());
            }
            stamp = page.stamp;
        }
    }
}
