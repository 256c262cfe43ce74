//! A machine: a clock, a disk, and at most one running process.

use crate::{
    LinkConditions,
    disk::{DiskImage, Drive, Mounted},
    executor::{Executor, Process},
    network::{Port, Wires},
};
use bulkhead_host::{
    Host,
    backend::{Backends, Pool, Scheduler, Sleep, Standstills},
};
use bulkhead_primitives::{Instant, Time};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

/// When every simulation starts: early in 2027.
const START: Time = Time {
    unix_micros: 1_800_000_000_000_000,
};
/// What the monotonic clocks show at the start.
const UPTIME: Duration = Duration::from_secs(1 << 30);
/// A heavy task may have to wait for a thread.
const HEAVY_WAIT_MAX: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub struct Machine(Arc<Parts>);

struct Parts {
    name: Arc<str>,
    executor: Arc<Executor>,
    wires: Arc<Wires>,
    drive: Arc<Drive>,
    skew_micros: Arc<AtomicI64>,
    /// How many times its price the machine pays for work. Zero if computing takes no time.
    work_factor: Arc<AtomicU32>,
    process: Mutex<Option<Arc<Process>>>,
}

impl Machine {
    pub(crate) fn new(name: &str, executor: &Arc<Executor>, wires: &Arc<Wires>) -> Self {
        Self(Arc::new(Parts {
            name: name.into(),
            executor: executor.clone(),
            wires: wires.clone(),
            drive: Arc::new(Drive::new(executor.clone())),
            skew_micros: Arc::default(),
            work_factor: Arc::default(),
            process: Mutex::new(None),
        }))
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// Starts a new process, after crashing the one that runs, if any. After a [kill](Self::kill),
    /// it is in the same boot as the last.
    pub fn boot(&self) -> Host {
        if self.0.process.lock().is_some() {
            self.crash();
        }
        self.0.wires.set_dark(&self.0.name, false);
        let Parts {
            name,
            executor,
            wires,
            drive,
            skew_micros,
            ..
        } = &*self.0;
        let span = tracing::error_span!(parent: None, "on", machine = %name);
        let process = Arc::new(Process::new(span, self.0.work_factor.clone()));
        *self.0.process.lock() = Some(process.clone());
        Host::new(Backends {
            disk: Arc::new(Mounted {
                drive: drive.clone(),
                process: process.clone(),
            }),
            network: Arc::new(Port {
                wires: wires.clone(),
                machine: name.clone(),
                process: process.clone(),
            }),
            scheduler: Arc::new(Core {
                executor: executor.clone(),
                process,
                skew_micros: skew_micros.clone(),
            }),
        })
    }

    pub fn is_up(&self) -> bool {
        self.0
            .process
            .lock()
            .as_ref()
            .is_some_and(|process| process.is_alive())
    }

    /// Whether the running process has met a full or failing disk.
    pub fn has_refused_a_write(&self) -> bool {
        self.0
            .process
            .lock()
            .as_ref()
            .is_some_and(|process| process.refused_a_write.load(Relaxed))
    }

    /// Cuts the power. Tasks vanish, unsynced writes are lost or torn, and peers may be slow to
    /// notice.
    pub fn crash(&self) {
        if self.kill() {
            self.0.drive.lose_power();
        }
        self.0.drive.forget_witnesses();
    }

    /// Ends the process, writes out what it had not synced, and switches the machine off.
    pub fn shut_down(&self) {
        self.kill();
        self.0.drive.write_back();
        self.0.drive.lose_power();
        self.0.drive.forget_witnesses();
    }

    /// Cuts the power, and closes no connection. A peer finds out only by writing, and attempts to
    /// connect hang until the machine is booted again.
    pub fn crash_silently(&self) {
        if let Some(process) = &*self.0.process.lock() {
            process.vanished.store(true, Relaxed);
        }
        self.0.wires.set_dark(&self.0.name, true);
        self.crash();
    }

    /// Ends the process and leaves the disk alone. Says whether there was one.
    pub fn kill(&self) -> bool {
        let process = self.0.process.lock().take();
        let Some(process) = process else {
            return false;
        };
        self.0.executor.kill(&process);
        true
    }

    /// Runs none of the process's tasks until [`Self::resume`]. Its clock goes on.
    pub fn pause(&self) {
        if let Some(process) = self.0.process.lock().as_ref() {
            process.pause(self.0.executor.elapsed());
        }
    }

    pub fn resume(&self) {
        if let Some(process) = self.0.process.lock().as_ref() {
            process.resume(self.0.executor.elapsed());
        }
    }

    /// Crashes the machine and gives it an empty disk.
    pub fn wipe(&self) {
        self.restore(&DiskImage::default());
    }

    /// A backup: what is durable on the disk now.
    pub fn image(&self) -> DiskImage {
        self.0.drive.image()
    }

    /// Crashes the machine and puts a backup in its disk's place.
    pub fn restore(&self, image: &DiskImage) {
        self.crash();
        self.0.drive.restore(image);
    }

    /// Kills the process and puts a backup in its disk's place, without a reboot.
    pub fn restore_without_reboot(&self, image: &DiskImage) {
        self.kill();
        self.0.drive.restore(image);
    }

    /// Flips a bit in a journal's first record while the process runs on. Says whether it has one.
    pub fn rot(&self, journal: &str) -> bool {
        self.0.drive.rot(&format!("journal-{journal}"))
    }

    /// The disk has room for journals, and none for a scratch file.
    pub fn set_scratch_full(&self, full: bool) {
        self.0.drive.set_scratch_full(full);
    }

    /// While the disk is full, writes fail, after perhaps writing a part.
    pub fn set_disk_full(&self, full: bool) {
        self.0.drive.set_full(full);
    }

    /// While the disk hangs, no flush ends.
    pub fn set_disk_hanging(&self, hanging: bool) {
        self.0.drive.set_hanging(hanging);
    }

    /// Each sync of a file takes so much longer.
    pub fn set_sync_delay(&self, delay: Duration) {
        self.0.drive.set_sync_delay(delay);
    }

    /// While they fail, a sync writes a part at most, and the rest can be read until the power is
    /// cut. No later sync writes it. So [`Self::kill`] the process, to have the next one find it.
    pub fn set_syncs_failing(&self, failing: bool) {
        self.0.drive.set_syncs_failing(failing);
    }

    pub fn are_syncs_failing(&self) -> bool {
        self.0.drive.are_syncs_failing()
    }

    /// The removal of a folder whose name has this prefix fails after its files have gone. That
    /// leaves what a crash between the two steps would.
    pub fn set_removals_failing(&self, prefix: Option<&str>) {
        self.0.drive.set_removals_failing(prefix);
    }

    /// How long a flush may take. 2 ms, unless set.
    pub fn set_flush_time_max(&self, span: Duration) {
        self.0.drive.set_flush_time_max(span);
    }

    /// From the next boot on, the process's [work](bulkhead_primitives::work) takes virtual time.
    /// Its light tasks share one core, so one that is kept busy holds up the others. Unless this is
    /// set, computing takes no time.
    pub fn charge_for_work(&self) {
        self.slow_down(1);
    }

    /// The same on a core that is so many times slower, so that a small load overloads it. This
    /// holds at once, for a process that is running too.
    pub fn slow_down(&self, factor: u32) {
        self.0.work_factor.store(factor, Relaxed);
    }

    /// Lets another machine listen on this one's addresses. Its process, and any later one, is
    /// still reached by callers that are cut off from the new one and not from this.
    pub fn give_up_addresses(&self) {
        self.0.wires.give_up_addresses(self.name());
    }

    /// Breaks each of its connections at the next write, as a timeout would.
    pub fn reset_connections(&self) {
        self.0.wires.reset_connections(self.name());
    }

    /// Sets the clock so far ahead of the true time, or behind it.
    pub fn set_skew_millis(&self, millis: i64) {
        self.0.skew_micros.store(millis * 1000, Relaxed);
    }

    /// Sets the weather for all that this machine sends, in place of the world's.
    pub fn set_weather(&self, weather: Option<LinkConditions>) {
        self.0.wires.set_weather_of(self.name(), weather);
    }
}

struct Core {
    executor: Arc<Executor>,
    process: Arc<Process>,
    skew_micros: Arc<AtomicI64>,
}

impl Core {
    /// The world's time, or a later one if the process has done work that takes until then.
    fn elapsed(&self) -> Duration {
        let elapsed = self.executor.elapsed();
        elapsed + self.process.lead(elapsed)
    }
}

impl Scheduler for Core {
    fn wall_clock(&self) -> Time {
        let Time { unix_micros } = START + self.executor.elapsed();
        Time {
            unix_micros: unix_micros.saturating_add_signed(self.skew_micros.load(Relaxed)),
        }
    }

    fn now(&self) -> Instant {
        Instant::LONG_AGO + UPTIME + self.elapsed()
    }

    fn sleep(&self, span: Duration) -> Sleep {
        Box::pin(self.executor.timer_at(self.elapsed().saturating_add(span)))
    }

    fn spawn(&self, pool: Pool, mut task: BoxFuture<'static, ()>) {
        if pool == Pool::Heavy {
            let wait = self
                .executor
                .timer(self.executor.span_in(&(Duration::ZERO..HEAVY_WAIT_MAX)));
            task = Box::pin(async {
                wait.await;
                task.await;
            });
        }
        self.executor.spawn(&self.process, pool, task);
    }

    fn watch_standstills(&self) -> Arc<dyn Standstills> {
        self.process.clone()
    }

    fn parallelism(&self) -> usize {
        2
    }

    fn entropy(&self) -> [u8; 32] {
        self.executor.draw(|random| random.random())
    }
}
