//! What the nodes log: counted always, and printed on request.

use crate::executor::Executor;
use parking_lot::Mutex;
use std::{collections::BTreeMap, fmt, sync::Arc};
use tracing::{
    Event, Level, Subscriber,
    field::{Field, Visit},
    subscriber::DefaultGuard,
};
use tracing_subscriber::{
    Layer,
    filter::{Targets, filter_fn},
    fmt::{format::Writer, time::FormatTime},
    layer::{Context, SubscriberExt},
};

/// Takes over this thread's logging until the guard is dropped.
pub fn install(executor: &Arc<Executor>, paths: Paths) -> DefaultGuard {
    let counter = paths.with_filter(filter_fn(|site| {
        *site.level() <= Level::INFO && site.fields().field("path").is_some()
    }));
    // `BULKHEAD_LOG` shows what the simulated nodes log. It is off because a run logs a great deal;
    // the cost was not measured. Turn it on to read a failing seed (journal 71).
    let printer = std::env::var("BULKHEAD_LOG")
        .ok()
        .and_then(|targets| targets.parse::<Targets>().ok())
        .map(|targets| {
            let layer = tracing_subscriber::fmt::layer()
                .with_test_writer()
                .with_ansi(false);
            let wanted = move |site: &tracing::Metadata| {
                if site.is_span() {
                    site.target().starts_with(env!("CARGO_CRATE_NAME"))
                } else {
                    targets.would_enable(site.target(), site.level())
                }
            };
            layer
                .with_timer(VirtualTime(executor.clone()))
                .with_filter(filter_fn(wanted))
        });
    let counting = tracing_subscriber::registry().with(counter);
    match printer {
        Some(printer) => tracing::subscriber::set_default(counting.with(printer)),
        None => tracing::subscriber::set_default(counting),
    }
}

struct VirtualTime(Arc<Executor>);

impl FormatTime for VirtualTime {
    fn format_time(&self, line: &mut Writer) -> fmt::Result {
        write!(line, "{:11.6}", self.0.elapsed().as_secs_f64())
    }
}

#[derive(Clone, Default)]
pub struct Paths(Arc<Mutex<BTreeMap<String, u64>>>);

impl Paths {
    pub fn counts(&self) -> BTreeMap<String, u64> {
        self.0.lock().clone()
    }
}

impl<S: Subscriber> Layer<S> for Paths {
    fn on_event(&self, event: &Event, _: Context<S>) {
        event.record(&mut self.clone());
    }
}

impl Visit for Paths {
    fn record_str(&mut self, field: &Field, value: &str) {
        if field.name() == "path" {
            *self.0.lock().entry(value.into()).or_default() += 1;
        }
    }

    fn record_debug(&mut self, _: &Field, _: &dyn fmt::Debug) {}
}
