//! What a registrar should know of a company before it accepts or suspends it.

use super::{
    Applicant, Registrar,
    report::Report,
    suspensions::{name_of, party_named},
};
use anyhow::{Result, ensure};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    account::{CarrierNumber, Profile, TEXT_BYTES_MAX},
    registry::{AccountView, DIRECTORY_PAGE, Lookup, RegistrarView},
};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// What the operators have on some applicants.
pub(super) struct Background {
    view: RegistrarView,
    /// The reason of each suspension that is not lifted.
    suspended: BTreeMap<Party, String>,
    /// The parties whose carrier numbers have the digits of an applicant's.
    by_digits: BTreeMap<String, BTreeMap<Party, Profile>>,
}

fn digits_of(profile: &Profile) -> impl Iterator<Item = String> + use<> {
    let numbers = CarrierNumber::held_by(&profile.carrier_number);
    numbers.into_iter().map(|it| it.digits)
}

impl Background {
    fn describe(&self, party: Party, profile: Option<&Profile>) -> Value {
        json!({
            "party": name_of(&self.view, party),
            "company": profile.map(|it| &it.company),
            "carrier_number": profile.map(|it| &it.carrier_number),
            "suspended_for": self.suspended.get(&party),
        })
    }

    /// Adds its suspensions, and the other accounts that may be the same company's. `own` are its parties here.
    pub fn add_to(&self, line: &mut Value, applicant: &Applicant, own: &BTreeSet<Party>) {
        let suspension = |party: &Party| {
            let reason = self.suspended.get(party)?;
            Some(json!({"party": name_of(&self.view, *party), "reason": reason}))
        };
        let suspensions = Vec::from_iter(own.iter().filter_map(suspension));
        if !suspensions.is_empty() {
            line["suspended"] = suspensions.into();
        }
        let digits = digits_of(&applicant.declaration.record.profile);
        let alike = digits.filter_map(|it| self.by_digits.get(&it)).flatten();
        let others = BTreeMap::from_iter(alike.filter(|(party, _)| !own.contains(party)));
        if !others.is_empty() {
            let others = others.into_iter();
            line["same_digits"] = others
                .map(|(party, it)| self.describe(*party, Some(it)))
                .collect();
        }
    }
}

/// Adds the company and the number that the application would replace.
pub(super) fn add_former_profile(line: &mut Value, applicant: &Applicant, account: &AccountView) {
    let (old, new) = (&account.record, &applicant.declaration.record);
    if old.revision < new.revision && !old.profile.is_same_company(&new.profile) {
        let Profile {
            company,
            carrier_number,
            ..
        } = &old.profile;
        line["until_now"] = json!({"company": company, "carrier_number": carrier_number});
    }
}

impl Registrar {
    /// `None` if the operators do not take us for the registrar.
    pub(super) async fn background(&self, applicants: &[Applicant]) -> Option<Background> {
        let view = self.registry.registrar(&self.deployment).await?;
        let in_force = self.registry.suspensions(view.deployment).await?.in_force;
        let unlifted = in_force
            .into_iter()
            .filter(|(_, it)| it.until_round.is_none());
        let suspended = unlifted.map(|(party, it)| (party, it.reason)).collect();
        let profiles = applicants.iter().map(|it| &it.declaration.record.profile);
        let digits = Vec::from_iter(profiles.flat_map(digits_of));
        let mut by_digits = BTreeMap::<_, BTreeMap<_, _>>::new();
        for some in digits.chunks(DIRECTORY_PAGE) {
            let lookup = Lookup::CarrierNumbers(some.into());
            for (party, profile) in self
                .registry
                .directory(view.deployment, lookup)
                .await
                .profiles
            {
                for digits in digits_of(&profile) {
                    by_digits
                        .entry(digits)
                        .or_default()
                        .insert(party, profile.clone());
                }
            }
        }
        Some(Background {
            view,
            suspended,
            by_digits,
        })
    }

    /// Reports the parties that a party's name, the start of a company's, or a carrier number could mean.
    pub(super) async fn find(&self, text: &str, report: &mut impl Report) -> Result<()> {
        ensure!(
            (1..=TEXT_BYTES_MAX).contains(&text.len()),
            "give a party, the start of a company's name, or a carrier number"
        );
        let background = self.patiently(self.background(&[])).await?;
        let background = background.ok_or_else(|| self.not_named())?;
        let view = &background.view;
        let party = party_named(view, text);
        let lookup = party.map_or_else(
            || Lookup::Search(text.into()),
            |it| Lookup::Parties(vec![it]),
        );
        let page = self
            .patiently(self.registry.directory(view.deployment, lookup))
            .await?;
        if page.is_full {
            report.warn("there are more, so give more of the name".into());
        }
        if let Some(party) = party {
            // One that was admitted by a bare key has no profile.
            let profile = page.profiles.first().map(|(_, it)| it);
            return report.line(background.describe(party, profile));
        }
        let mut found = page.profiles.iter();
        found.try_for_each(|(party, it)| report.line(background.describe(*party, Some(it))))
    }
}
