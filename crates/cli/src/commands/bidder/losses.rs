//! Telling a party what a disaster has lost.

use super::Bidder;
use crate::print_line;
use anyhow::Result;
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

    /// The hash may be that of the present version, of one that is to begin, or of the offer.
    pub(super) async fn accept(&self, hash: &str) -> Result<()> {
        let calendar = self.patiently(self.client.calendar()).await?;
        let present = calendar.rules.index_of(calendar.open.round);
        let begun = calendar.rules.versions()[present..]
            .iter()
            .map(|it| it.program);
        let mut others = Vec::new();
        for digest in begun.chain(calendar.offer) {
            let client = self.patiently(self.client.under_program(digest)).await??;
            let program = client.program();
            if program.hash.to_string() == hash {
                return Ok(client.accept_rule().await?);
            }
            others.push(format!(
                "the hash of `{}` is {}",
                program.name, program.hash
            ));
        }
        anyhow::bail!("nothing was accepted: {}", others.join(", and "))
    }
}
