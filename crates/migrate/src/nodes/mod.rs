//! What the migrations of nodes' folders have in common.

mod consent;
pub(crate) mod data_folder;
pub(crate) mod node_folders;
mod old_log;

pub use consent::Consent;
pub(crate) use consent::quorum_of;
pub use data_folder::check_is_not_halfway;
pub use node_folders::old_format;
