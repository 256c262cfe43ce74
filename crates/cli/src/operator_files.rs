//! The folder that `bulkhead operator init` makes on an administrator's computer.
//!
//! ```text
//! admin.key               approves changes, and stays here
//! root.key                replaces the identity key, and is to be moved offline
//! a.example.card          the public keys and the addresses, for the other operators
//! cluster.toml            written by `join`
//! server/                 all that the operator's hosts need
//!     identity.key
//!     operator.toml
//!     cluster.toml
//!     first-start         lets `start` make the data folders, once
//! ```

use crate::files;
use anyhow::{Context, Result};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{genesis::Cluster, operator::Operator};
use std::path::Path;

pub const ROOT_KEY: &str = "root.key";
pub const CLUSTER: &str = "cluster.toml";
pub const SERVER: &str = "server";
pub const CONFIGURATION: &str = "operator.toml";
pub const FIRST_START: &str = "first-start";

/// The configuration in a server's folder, with its paths resolved.
pub fn read_configuration(server: &Path) -> Result<Operator> {
    let file = server.join(CONFIGURATION);
    Ok(files::read_toml::<Operator>(&file)?.read_from(&file))
}

/// Whose folder the cluster's file lies in. `None` if it is no single operator's, as in a trial.
pub fn owner(cluster_file: &Path, cluster: &Cluster) -> Result<Option<OperatorId>> {
    let server = cluster_file.with_file_name(SERVER);
    if !server.join(CONFIGURATION).exists() {
        return Ok(None);
    }
    let address = read_configuration(&server)?.control.address;
    let mut operators = (0..).map(OperatorId).zip(&cluster.operators);
    let (operator, _) = operators
        .find(|(_, contact)| contact.control == address)
        .with_context(|| {
            format!(
                "{} has no operator at your address, {address}. Run `bulkhead roster update`, \
                 or name your number with --admin-key NUMBER=FILE",
                cluster_file.display()
            )
        })?;
    Ok(Some(operator))
}
