//! Where a registrar's findings go: to the terminal, or to its page.

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;

pub trait Report {
    fn line(&mut self, line: Value) -> Result<()>;
    fn warn(&mut self, warning: String);
}

pub struct Printed;

impl Report for Printed {
    fn line(&mut self, line: Value) -> Result<()> {
        crate::print_line_and_go_on(line)
    }

    fn warn(&mut self, warning: String) {
        eprintln!("warning: {warning}");
    }
}

#[derive(Default, Serialize)]
pub struct Collected {
    pub lines: Vec<Value>,
    pub warnings: Vec<String>,
}

impl Report for Collected {
    fn line(&mut self, line: Value) -> Result<()> {
        self.lines.push(line);
        Ok(())
    }

    fn warn(&mut self, warning: String) {
        self.warnings.push(warning);
    }
}
