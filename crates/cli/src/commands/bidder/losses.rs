//! Telling a party what a disaster has lost.

use super::Bidder;
use crate::print_line;
use anyhow::{Result, ensure};
use bulkhead_client::Error;
use bulkhead_primitives::Window;
use bulkhead_protocol::results::Head;
use serde_json::json;
use std::io::Write;

/// On standard error, since standard output is for JSON.
fn warn(news: String) {
    writeln!(std::io::stderr(), "warning: {news}").ok();
}

impl Bidder {
    /// Gives the head by which the window is marked as read.
    pub(super) fn show_loss(&self, window: Window) -> Result<Head> {
        warn(Error::Lost(window).to_string());
        // A script would take silence to mean that nothing was awarded.
        let mut line = json!({"round": window.round, "auction": null, "outcome": "lost"});
        let stages = &self.interface().stages;
        if stages.len() > 1 {
            line["stage"] = stages[usize::from(window.stage)].as_str().into();
        }
        print_line(line)?;
        Ok(Head::superseded(window))
    }

    pub(super) async fn accept(&self, hash: &str) -> Result<()> {
        let program = self.client.program();
        ensure!(
            program.hash.to_string() == hash,
            "nothing was accepted: the hash of `{}` is {}",
            program.name,
            program.hash
        );
        Ok(self.client.accept_rule().await?)
    }
}
