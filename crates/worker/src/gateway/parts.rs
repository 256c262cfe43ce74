//! The gateway's parts together, as the tasks of its links reach them.

use super::{
    accounts::Accounts, delivery::Delivery, dozers::Dozers, log::LogQuestions,
    selections::Selector, siblings::Siblings,
};
use crate::worker::Worker;
use std::sync::Arc;

/// In how many bytes a caller must say what it comes for.
pub const GREETING_BYTES: usize = 1024;

pub struct Gateway {
    pub worker: Arc<Worker>,
    pub accounts: Arc<Accounts>,
    pub siblings: Arc<Siblings>,
    pub delivery: Arc<Delivery>,
    pub selector: Arc<Selector>,
    pub dozers: Arc<Dozers>,
    pub log_questions: Arc<LogQuestions>,
    pub roster_changed: tokio::sync::Notify,
    pub registry_turn: tokio::sync::Mutex<()>,
}

impl Gateway {
    pub fn new(worker: Arc<Worker>) -> Self {
        let process = &worker.process;
        let accounts = Arc::new(Accounts::new(process.clone()));
        let delivery = Delivery::new(worker.clone(), accounts.clone());
        let selector = Arc::new(Selector::new(process.clone()));
        Self {
            accounts,
            siblings: delivery.siblings.clone(),
            delivery,
            dozers: Arc::new(Dozers::new(process.clone(), selector.clone())),
            selector,
            log_questions: Arc::default(),
            roster_changed: Default::default(),
            registry_turn: Default::default(),
            worker,
        }
    }
}
