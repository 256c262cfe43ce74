mod profile;

use crate::{device::Device, files, home, print_line, values::seconds};
use anyhow::{Context, Result, ensure};
use bulkhead_client::account::{
    AccountError, AccountKeys, Amendment, RecoveryCode, Registry, UNKNOWN_CODE, application,
};
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_protocol::{
    account::{AccountRecord, Declaration, Profile},
    genesis::Cluster,
    registry::{AccountView, Membership},
};
use profile::ProfileOptions;
use serde_json::json;
use std::{
    io::{self, BufRead, IsTerminal, Read},
    path::{Path, PathBuf},
    time::Duration,
};
use zeroize::Zeroizing;

const APPLICATION: &str = "application.txt";
const CODE_LINE_BYTES_MAX: u64 = 1 << 10;

/// Apply for an account, and look after its profile and devices
///
/// Each folder is one device. Any change takes the recovery code that `apply` printed, which is read from
/// standard input and never kept.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The bidder's folder
    home: PathBuf,
    /// The cluster's cluster.toml, for a new folder
    #[arg(long, global = true, value_name = "FILE", requires = "deployment")]
    cluster: Option<PathBuf>,
    /// The name under which the program is deployed, for a new folder or an application. A folder that has traded keeps its own
    #[arg(long, global = true, value_name = "NAME", requires = "cluster")]
    deployment: Option<String>,
    /// How long to wait for the operators
    #[arg(long = "patience", global = true, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Write HOME/application.txt for the registrar, and print a new account's recovery code
    ///
    /// In a folder that has an account, it applies for further roles, or for another company or carrier number.
    /// A party that came by --keep-party gets a further role only under its old number, so the
    /// registrar's --first-number must be as low.
    Apply {
        /// As the rule calls it, such as carrier. HOME acts in the first role, and HOME/ROLE in each other
        #[arg(long = "role", value_name = "ROLE", value_parser = role)]
        roles: Vec<String>,
        /// What to call this device
        #[arg(long, value_name = "NAME", default_value = "first")]
        device: String,
        /// Take over the party that is admitted with this folder's identity.key, which must be of the first role
        #[arg(long)]
        keep_party: bool,
        #[command(flatten)]
        profile: ProfileOptions,
    },
    /// Print the account's profile, devices and parties
    Show,
    /// Change the contact, phone or e-mail
    Edit(ProfileOptions),
    /// Make this new folder one more device of an account
    AddDevice {
        /// What to call it
        name: String,
    },
    /// Shut devices out, and replace the account's keys
    ///
    /// What is saved in the rounds that are open stands, until another device changes or withdraws it.
    /// This prints `from_round`, the first round in which the removed devices have had no part. If
    /// the operators ever lose a removal, each device that knew of it warns, and sends nothing
    /// until you repeat it.
    RemoveDevice {
        /// As `show` lists them
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Make this new folder an account's only device, and shut all others out
    Recover {
        /// What to call it
        name: String,
    },
    /// Print a new recovery code, and put it in the place of the present one
    ///
    /// All devices stay, so remove any that you do not know afterwards.
    ReplaceCode,
}

fn role(text: &str) -> Result<String> {
    let is_word = !text.is_empty() && text.chars().all(|it| it.is_alphanumeric() || it == '_');
    ensure!(is_word, "a role is one word, such as carrier");
    Ok(text.to_lowercase())
}

struct Owner {
    host: Host,
    home: PathBuf,
    cluster: Cluster,
    deployment: String,
    timeout: Duration,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let home = arguments.home;
    let (cluster, deployment) = match arguments.cluster.zip(arguments.deployment) {
        Some((file, deployment)) => {
            let cluster = files::read_toml(&file)?;
            configure_if_unused(&home, &cluster, &deployment)?;
            (cluster, deployment)
        }
        None => home::settings(&home).context("a new folder takes --cluster and --deployment")?,
    };
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let owner = Owner {
        host: runtime.host_without_disk(),
        home,
        cluster,
        deployment,
        timeout: arguments.timeout,
    };
    runtime.block_on(owner.act(arguments.action))
}

/// A folder that was moved would never fetch the results of what it has bid.
fn configure_if_unused(folder: &Path, cluster: &Cluster, deployment: &str) -> Result<()> {
    if !home::is_in_use(folder) {
        return home::configure(folder, cluster, deployment);
    }
    let (_, present) = home::settings(folder)?;
    if present != deployment {
        let shown = folder.display();
        eprintln!(
            "{shown} goes on trading in `{present}`. To trade in `{deployment}` too, use `add-device` in a new folder. \
             To move this one, use `bulkhead bidder {shown} init` once its last results are in."
        );
    }
    Ok(())
}

fn read_code() -> Result<RecoveryCode> {
    if io::stdin().is_terminal() {
        eprint!("Recovery code: ");
    }
    let mut line = Zeroizing::new(String::new());
    let mut input = io::stdin().lock().take(CODE_LINE_BYTES_MAX);
    input
        .read_line(&mut line)
        .context("cannot read the recovery code")?;
    Ok(line.parse()?)
}

/// A registrar admits only members of families, so this is the name that the rule has for the party.
pub fn party_name(membership: &Membership) -> String {
    format!("{}-{}", membership.role, membership.party.number)
}

impl Owner {
    async fn act(&self, action: Action) -> Result<()> {
        let view = match action {
            Action::Apply {
                roles,
                device,
                keep_party,
                profile,
            } => {
                if Device::is_in(&self.home) {
                    return self.apply_again(roles, profile).await;
                }
                return self.apply(roles, device, keep_party, profile);
            }
            Action::Show => self.refreshed().await?.1,
            Action::Edit(options) => {
                // The account may change while the owner looks for the code.
                let code = read_code()?;
                let (device, view) = self.refreshed().await?;
                let amendment = Amendment {
                    profile: Some(options.applied_to(view.record.profile.clone())?),
                    ..Amendment::default()
                };
                self.amend(device, &view.record, &code, amendment).await?
            }
            Action::RemoveDevice { names } => {
                let code = read_code()?;
                let (device, view) = self.refreshed().await?;
                let amendment = Amendment {
                    removed_devices: names,
                    ..Amendment::default()
                };
                self.amend(device, &view.record, &code, amendment).await?
            }
            Action::ReplaceCode => return self.replace_code().await,
            Action::AddDevice { name } => self.enrol(name, false).await?,
            Action::Recover { name } => self.enrol(name, true).await?,
        };
        let describe = |it: &Membership| json!({"deployment": it.deployment, "party": party_name(it), "from_round": it.first_round, "revoked": it.is_revoked});
        print_line(json!({
            "profile": view.record.profile,
            "devices": Vec::from_iter(view.record.devices.iter().map(|it| &it.name)),
            "parties": Vec::from_iter(view.memberships.iter().map(describe)),
            "removals_in_force": view.memberships.iter().all(|it| it.are_former_keys_sealed),
        }))
    }

    async fn patiently<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        self.host.timeout(self.timeout, work).await.with_context(|| {
            let seconds = self.timeout.as_secs();
            format!("too few operators answered in {seconds} s. A change may still be made, and `show` tells")
        })
    }

    async fn refreshed(&self) -> Result<(Device, AccountView)> {
        let mut device = Device::read(&self.home)?;
        let view = self
            .patiently(device.refresh(&self.host, &self.cluster))
            .await??;
        let view = view.context(
            "the operators do not know this device: the registrar has not accepted its application, or it has been \
             removed from the account, or a refounding has lost it. To correct an application, make it anew in another folder",
        )?;
        Ok((device, view))
    }

    fn apply(
        &self,
        roles: Vec<String>,
        name: String,
        keep_party: bool,
        options: ProfileOptions,
    ) -> Result<()> {
        ensure!(!roles.is_empty(), "give --role, as in --role carrier");
        let bare_key = home::bare_key(&self.home)?;
        ensure!(
            keep_party == bare_key.is_some(),
            "--keep-party is for a folder that has an identity.key, and such a folder needs it. For a new party, use a new folder"
        );
        let key = Device::key_in(&self.home)?;
        let content = Amendment {
            profile: Some(options.applied_to(Profile::default())?),
            new_roles: roles,
            new_device: Some((name, key.public().clone())),
            apply_to: Some(self.deployment.clone()),
            ..Amendment::default()
        };
        let code = RecoveryCode::generate(&mut rand::rng());
        let declaration = code.open_account(content, bare_key.as_ref(), &mut rand::rng())?;
        // No account may come to be whose code nobody has seen.
        print_line(&code).context("cannot print the recovery code, so no account was opened")?;
        eprintln!(
            "That is the account's recovery code. Keep it on paper, away from this machine: whoever has it owns the account, and nobody can give it to you again."
        );
        let device = Device {
            folder: self.home.clone(),
            key,
            record: declaration.record.clone(),
        };
        device.save()?;
        self.hand_over(&declaration)
    }

    async fn apply_again(&self, mut roles: Vec<String>, options: ProfileOptions) -> Result<()> {
        let code = read_code()?;
        let (device, view) = self.refreshed().await?;
        let old = &view.record;
        roles.retain(|role| old.keys.iter().all(|it| it.role != *role));
        let amendment = Amendment {
            profile: Some(options.applied_to(old.profile.clone())?),
            new_roles: roles.clone(),
            apply_to: Some(self.deployment.clone()),
            ..Amendment::default()
        };
        let declaration = code.amend(old, amendment, &mut rand::rng())?;
        device.make_folders_for(&declaration.record)?;
        for role in roles {
            home::configure_role(&self.home.join(role), &self.deployment)?;
        }
        self.hand_over(&declaration)
    }

    fn hand_over(&self, declaration: &Declaration) -> Result<()> {
        let file = self.home.join(APPLICATION);
        files::write_durably(&file, application::to_text(declaration))?;
        eprintln!(
            "Send {} to the exchange's registrar. It has no secret in it.",
            file.display()
        );
        Ok(())
    }

    async fn enrol(&self, name: String, removes_others: bool) -> Result<AccountView> {
        // A thief may have a copy of a folder that has served before, and would get the new keys too.
        ensure!(
            !Device::is_in(&self.home) && home::bare_key(&self.home)?.is_none(),
            "this folder has served a party already; use a new one"
        );
        let code = read_code()?;
        let registry = Registry::connect(&self.host, &self.cluster, code.key())?;
        let view = self
            .patiently(registry.account(code.key().public().to_bytes()))
            .await?;
        let view = view.context(UNKNOWN_CODE)?;
        let key = Device::key_in(&self.home)?;
        let amendment = Amendment::enrolling(&view.record, name, key.public(), removes_others);
        let device = Device {
            folder: self.home.clone(),
            key,
            record: view.record.clone(),
        };
        self.amend(device, &view.record, &code, amendment).await
    }

    async fn replace_code(&self) -> Result<()> {
        let code = read_code()?;
        let (mut device, view) = self.refreshed().await?;
        AccountKeys::open(&view.record, &code.key()).ok_or(AccountError::NotOurs)?;
        let new_code = RecoveryCode::generate(&mut rand::rng());
        // No code may come into force that nobody has seen.
        print_line(&new_code)
            .context("cannot print the new recovery code, so the old one stays")?;
        let amendment = Amendment {
            new_code: Some(new_code),
            ..Amendment::default()
        };
        let registry = Registry::connect(&self.host, &self.cluster, device.key.clone())?;
        let amending = self.patiently(registry.amend(&code, &view.record, amendment));
        let outcome = amending.await.and_then(|it| Ok(it?));
        let view = outcome.context("the new code may not be in force, so keep both")?;
        let names = Vec::from_iter(view.record.devices.iter().map(|it| &it.name));
        eprintln!(
            "That is now the account's recovery code. Keep it on paper, away from this machine. Remove any of these devices that you do not know: {names:?}"
        );
        device.keep(&view.record)
    }

    async fn amend(
        &self,
        mut device: Device,
        old: &AccountRecord,
        code: &RecoveryCode,
        amendment: Amendment,
    ) -> Result<AccountView> {
        let registry = Registry::connect(&self.host, &self.cluster, code.key())?;
        let view = self
            .patiently(registry.amend(code, old, amendment))
            .await??;
        // A device may remove itself.
        if AccountKeys::open(&view.record, &device.key).is_some() {
            device.keep(&view.record)?;
        }
        Ok(view)
    }
}
