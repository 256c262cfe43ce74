//! Founds a successor to a cluster that has lost three or four disks.

pub mod disaster;
#[cfg(test)]
mod tests;

use bulkhead_migrate::nodes::{self as consent, Consent, data_folder, node_folders};
