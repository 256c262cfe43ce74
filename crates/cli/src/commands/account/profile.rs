//! A profile, from options or from a spreadsheet.

use crate::tables;
use anyhow::Result;
use bulkhead_protocol::account::Profile;
use std::path::PathBuf;

#[derive(Debug, clap::Args)]
#[command(
    next_help_heading = "The profile, of which all parties can read the company and the carrier number"
)]
pub struct ProfileOptions {
    /// The company's name
    #[arg(long, value_name = "NAME", allow_hyphen_values = true)]
    company: Option<String>,
    /// Such as a USDOT or MC number
    #[arg(long, value_name = "NUMBER")]
    carrier_number: Option<String>,
    /// Whom to ask for
    #[arg(long, value_name = "NAME")]
    contact: Option<String>,
    /// The contact's telephone
    #[arg(long, value_name = "NUMBER")]
    phone: Option<String>,
    /// The contact's e-mail
    #[arg(long, value_name = "ADDRESS")]
    email: Option<String>,
    /// A CSV file with one row, and the columns company, carrier_number, contact, phone and email. The other options
    /// override it
    #[arg(long, value_name = "FILE")]
    profile: Option<PathBuf>,
}

impl ProfileOptions {
    /// What is not given stays as it is.
    pub fn applied_to(self, mut profile: Profile) -> Result<Profile> {
        if let Some(file) = &self.profile {
            profile = tables::read_profile(file)?;
        }
        for (field, given) in [
            (&mut profile.company, self.company),
            (&mut profile.carrier_number, self.carrier_number),
            (&mut profile.contact, self.contact),
            (&mut profile.phone, self.phone),
            (&mut profile.email, self.email),
        ] {
            if let Some(text) = given {
                *field = text.trim().into();
            }
        }
        profile.check().map_err(anyhow::Error::msg)?;
        Ok(profile)
    }
}
