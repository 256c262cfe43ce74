mod known;
mod page;
mod report;
mod suspensions;

use super::account::party_name;
use crate::{
    application::{self, Contents, Found},
    files, staff_page,
    values::seconds,
};
use anyhow::{Context, Result, anyhow, ensure};
use bulkhead_client::account::Registry;
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    account::{APPLICATIONS_IN_A_BATCH, Declaration, KeyBytes},
    ledger::Rejection,
    registry::{AccountView, Lookup, Membership, RegistrarView},
    suspension::Measure,
    timing,
};
use futures::{StreamExt, stream};
use report::{Printed, Report};
use serde_json::{Value, json};
use std::{collections::BTreeSet, path::PathBuf, time::Duration};

const QUESTIONS_AT_ONCE: usize = 16;

/// Accept applications for accounts, and suspend carriers
///
/// This is for the registrar that the administrators have named.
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
        /// Text of up to 256 MiB, such as mails or a form's CSV export, with any number of applications in it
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
    /// Have a party's bids count for nothing, from the open round on. The rule must say `barred by registrar`
    Suspend {
        /// As in carrier-100003
        party: String,
        /// The party is shown this
        #[arg(long, value_name = "TEXT")]
        reason: String,
    },
    /// End a suspension. The party's bids count again from the first round that has no auctions yet
    Lift {
        /// As in carrier-100003
        party: String,
    },
    /// Print the suspensions that are in force
    Suspensions,
    /// Review and accept applications, and suspend parties, in a browser
    Page(staff_page::Options),
}

struct Applicant {
    /// As in [`Found`].
    source: String,
    declaration: Declaration,
}

struct Applicants {
    /// Each once.
    whole: Vec<Applicant>,
    damaged: usize,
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
    let is_page = matches!(action, Action::Page(_));
    let _lock = (!is_page).then(|| files::lock(&home)).transpose()?;
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let host = runtime.host_without_disk();
    runtime.block_on(async {
        let registrar = Registrar {
            registry: Registry::connect(&host, &config.cluster, config.key)?,
            host,
            deployment: config.deployment,
            timeout,
        };
        let report = &mut Printed;
        let read = |files: Vec<PathBuf>| {
            Applicants::among(files.iter().map(|it| application::read(it)), &mut Printed)
        };
        match action {
            Action::Review { files } => registrar.review(&read(files)?, report).await,
            Action::Accept { files } => registrar.accept(&read(files)?, report).await,
            Action::Budget => registrar.show_budget(report).await,
            Action::List => registrar.list().await,
            Action::Suspend { party, reason } => {
                registrar
                    .decide(&party, Measure::Suspend { reason }, report)
                    .await
            }
            Action::Lift { party } => registrar.decide(&party, Measure::Lift, report).await,
            Action::Suspensions => registrar.show_suspensions(report).await,
            Action::Page(options) => registrar.serve_page(options, &home).await,
        }
    })
}

impl Applicants {
    /// It reports a line for each that is damaged.
    fn among(
        files: impl IntoIterator<Item = Result<Contents>>,
        report: &mut impl Report,
    ) -> Result<Self> {
        let mut whole = Vec::new();
        let mut seen = BTreeSet::new();
        let mut damaged = 0;
        for contents in files {
            let contents = contents?;
            for source in contents.passed_over {
                report.warn(format!("{source} has no application"));
            }
            for Found {
                source,
                declaration,
            } in contents.found
            {
                let declaration = match declaration {
                    Ok(declaration) => declaration,
                    Err(status) => {
                        damaged += 1;
                        report.line(json!({"source": source, "status": status}))?;
                        continue;
                    }
                };
                if seen.insert(declaration.digest()) {
                    whole.push(Applicant {
                        source,
                        declaration,
                    });
                }
            }
        }
        Ok(Self { whole, damaged })
    }
}

impl Applicant {
    fn adopted_key(&self) -> Option<KeyBytes> {
        self.declaration.application.as_ref()?.adopts
    }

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
        if let Some(key) = self.adopted_key() {
            line["takes_over_key"] = hex::encode(key).into();
        }
        line
    }
}

fn revocations(account: &AccountView) -> Vec<Value> {
    let revoked = account.memberships.iter().filter(|it| it.is_revoked);
    revoked
        .map(|it| revocation(&it.deployment, &party_name(it)))
        .collect()
}

fn revocation(deployment: &str, party: &str) -> Value {
    json!({"deployment": deployment, "party": party})
}

/// The ledger keeps a revoked key out of its own rule. Another role or rule is the registrar's to judge.
fn note_revocations(line: &mut Value, named: Vec<Value>) {
    if !named.is_empty() {
        line["revoked"] = named.into();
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
        view.ok_or_else(|| self.not_named())
    }

    fn not_named(&self) -> anyhow::Error {
        anyhow!(
            "the operators have not named this key the registrar of `{}`",
            self.deployment
        )
    }

    async fn review(&self, applicants: &Applicants, report: &mut impl Report) -> Result<()> {
        let damaged = applicants.damaged;
        let applicants = &applicants.whole;
        let mut lines = Vec::from_iter(applicants.iter().map(Applicant::describe));
        let patience = self.timeout.min(timing::STEP_TIMEOUT);
        let background = self
            .host
            .timeout(patience, self.background(applicants))
            .await;
        let known = background.as_ref().and_then(Option::as_ref);
        let questions = applicants
            .iter()
            .zip(&mut lines)
            .map(async |(applicant, line)| {
                let asking = self.add_what_is_known(applicant, line);
                let own = self.host.timeout(patience, asking).await?;
                if let Some(known) = known {
                    known.add_to(line, applicant, &own);
                }
                Some(())
            });
        let answers = stream::iter(questions).buffer_unordered(QUESTIONS_AT_ONCE);
        if answers.any(async |answer| answer.is_none()).await || background.is_none() {
            report.warn(
                "too few operators answered, so not all revocations and accounts are shown".into(),
            );
        }
        lines.into_iter().try_for_each(|line| report.line(line))?;
        ensure!(damaged == 0, "{damaged} of the applications cannot be read");
        Ok(())
    }

    /// Adds its revocations, and the parties that it has if there is nothing left to accept.
    /// Gives the parties that it has here.
    async fn add_what_is_known(&self, applicant: &Applicant, line: &mut Value) -> BTreeSet<Party> {
        let record = &applicant.declaration.record;
        let Some(account) = self.registry.account(record.recovery_key).await else {
            let named = self.revocations_of_adopted_key(applicant).await;
            note_revocations(line, named.unwrap_or_default());
            return BTreeSet::new();
        };
        known::add_former_profile(line, applicant, &account);
        note_revocations(line, revocations(&account));
        if account.record.revision >= record.revision
            && let Ok(parties) = self.parties_of(applicant, &account)
        {
            line["parties"] = parties.into();
        }
        self.memberships(&account).map(|it| it.party).collect()
    }

    /// `None` if it would take over no bare key.
    async fn revocations_of_adopted_key(&self, applicant: &Applicant) -> Option<Vec<Value>> {
        let record = &applicant.declaration.record;
        let role = &record.keys.first()?.role;
        let parties = self.registry.revocations(applicant.adopted_key()?).await?;
        let named = parties
            .iter()
            .map(|(deployment, party)| revocation(deployment, &format!("{role}-{}", party.number)));
        Some(named.collect())
    }

    async fn accept(&self, applicants: &Applicants, report: &mut impl Report) -> Result<()> {
        let mut failures = applicants.damaged;
        let view = self.view().await?;
        // The ledger takes a batch whole or not at all. So one that is refused is halved, until the cause is alone.
        let mut batches = Vec::from_iter(applicants.whole.chunks(APPLICATIONS_IN_A_BATCH).rev());
        while let Some(batch) = batches.pop() {
            let declarations = batch.iter().map(|it| it.declaration.clone()).collect();
            let outcome = self
                .patiently(self.registry.accept(&view, declarations))
                .await?;
            let outcomes = match (outcome, batch) {
                (Ok(accounts), _) => accounts.into_iter().map(Ok).collect(),
                (Err(reason), [applicant]) => vec![
                    self.after_refusal(&view, applicant, reason.to_string())
                        .await?,
                ],
                (Err(_), _) => {
                    let (first, second) = batch.split_at(batch.len() / 2);
                    batches.extend([second, first]);
                    continue;
                }
            };
            for (applicant, outcome) in batch.iter().zip(outcomes) {
                let mut line = applicant.describe();
                if let Ok(account) = &outcome {
                    note_revocations(&mut line, revocations(account));
                }
                match outcome.and_then(|account| self.parties_of(applicant, &account)) {
                    Ok(parties) => {
                        line["status"] = "accepted".into();
                        line["parties"] = parties.into();
                    }
                    Err(reason) => {
                        failures += 1;
                        line["status"] = format!("refused: {reason}").into();
                    }
                }
                report.line(line)?;
            }
        }
        ensure!(
            failures == 0,
            "{failures} of the applications could not be accepted; all others were"
        );
        Ok(())
    }

    /// The ledger takes no application from before its account's last change. That is no failure if
    /// the account has all that it asks for.
    async fn after_refusal(
        &self,
        view: &RegistrarView,
        applicant: &Applicant,
        reason: String,
    ) -> Result<Result<AccountView, String>> {
        if reason != Rejection::Repeated.to_string() {
            return Ok(Err(reason));
        }
        let asked = &applicant.declaration.record;
        let mut budget = view.mandate.iter().flat_map(|it| &it.budget);
        let has_it_all = |account: &AccountView| {
            let lacks = |role: &String| {
                asked.keys.iter().any(|it| it.role == *role)
                    && self.memberships(account).all(|it| it.role != *role)
            };
            // No account has come to be without its first record.
            let has_profile =
                asked.revision == 0 || asked.profile.is_same_company(&account.record.profile);
            has_profile && !budget.any(|it| lacks(&it.name))
        };
        let account = self
            .patiently(self.registry.account(asked.recovery_key))
            .await?;
        let outdated = "the account has changed since it was made, so ask for a new application";
        Ok(account.filter(has_it_all).ok_or(outdated.into()))
    }

    fn memberships<'a>(&self, account: &'a AccountView) -> impl Iterator<Item = &'a Membership> {
        let all = account.memberships.iter();
        all.filter(|it| it.is_in(&self.deployment))
    }

    /// The account may have the application's record although that has not let it in here.
    fn parties_of(
        &self,
        applicant: &Applicant,
        account: &AccountView,
    ) -> Result<Vec<String>, String> {
        let application = applicant.declaration.application.as_ref();
        if application.is_none_or(|it| it.deployment != self.deployment) {
            return Err("the application is not for this deployment".into());
        }
        if self.memberships(account).next().is_none() {
            return Err("the account has got no party in this deployment".into());
        }
        let in_force = self.memberships(account).filter(|it| !it.is_revoked);
        let parties = Vec::from_iter(in_force.map(party_name));
        if parties.is_empty() {
            return Err("the account is revoked".into());
        }
        Ok(parties)
    }

    async fn show_budget(&self, report: &mut impl Report) -> Result<()> {
        let mandate = self.view().await?.mandate;
        let mut budget = mandate.iter().flat_map(|it| &it.budget);
        budget.try_for_each(|it| {
            report.line(json!({"role": it.name, "left": it.parties, "quota": it.quota}))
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
                crate::print_line(
                    json!({"role": role, "number": party.number, "profile": profile}),
                )?;
            }
            if !page.is_full {
                return Ok(());
            }
            stamp = page.stamp;
        }
    }
}
