//! `registrar HOME page`: applications, the budget and suspensions.

use super::{Applicants, Registrar, report::Collected};
use crate::{
    application, files,
    staff_page::{self, Options, Request, Staff},
};
use anyhow::{Result, bail};
use axum::http::Method;
use bulkhead_client::account::application::to_text;
use bulkhead_protocol::suspension::Measure;
use serde::Deserialize;
use serde_json::{Value, json};
use std::path::Path;

#[derive(Deserialize)]
struct Decision {
    party: String,
    /// `None` lifts a suspension.
    reason: Option<String>,
}

impl Registrar {
    pub(super) async fn serve_page(&self, options: Options, home: &Path) -> Result<()> {
        let answer = async |request| self.answer(request, home).await;
        staff_page::serve(options, Staff::Registrar, answer).await
    }

    /// What the command would print. One that fails after some lines has both those and its error.
    async fn answer(&self, request: Request, home: &Path) -> Result<Value> {
        let mut report = Collected::default();
        let outcome = self.carry_out(request, home, &mut report).await;
        match outcome {
            Err(error) if report.lines.is_empty() => bail!(error),
            Err(error) => report.warnings.push(format!("{error:#}")),
            Ok(()) => {}
        }
        Ok(json!(report))
    }

    /// The folder is held only during a change, so that commands still work beside the page.
    async fn carry_out(&self, request: Request, home: &Path, report: &mut Collected) -> Result<()> {
        let Request { method, path, body } = request;
        let read = |report: &mut Collected| {
            Applicants::among([application::parse("the text", &body)], report)
        };
        match (method, &*path) {
            (Method::GET, "budget") => self.show_budget(report).await,
            (Method::GET, "suspensions") => self.show_suspensions(report).await,
            (Method::POST, "suspensions") => {
                let _lock = files::lock(home)?;
                let Decision { party, reason } = serde_json::from_slice(&body)?;
                let measure = reason.map_or(Measure::Lift, |reason| Measure::Suspend { reason });
                self.decide(&party, measure, report).await
            }
            (Method::POST, "search") => self.find(str::from_utf8(&body)?.trim(), report).await,
            (Method::POST, "review") => {
                let applicants = read(report)?;
                let damaged = report.lines.len();
                let outcome = self.review(&applicants, report).await;
                // The page sends back those that are ticked.
                for (line, applicant) in report.lines[damaged..].iter_mut().zip(&applicants.whole) {
                    line["text"] = to_text(&applicant.declaration).into();
                }
                outcome
            }
            (Method::POST, "accept") => {
                let _lock = files::lock(home)?;
                self.accept(&read(report)?, report).await
            }
            _ => bail!("there is no such request"),
        }
    }
}
