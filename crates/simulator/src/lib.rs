//! Machines, disks and a network on one thread and in virtual time, the same for the same seed.
//!
//! ```
//! use bulkhead_simulator::Simulation;
//!
//! Simulation::new(7).run(|world| async move {
//!     let machine = world.machine("a");
//!     let (mut journal, _) = machine.boot().open_journal("bids").await.unwrap();
//!     journal.append("saved".into());
//!     journal.sync().await.unwrap();
//!     machine.crash();
//!     assert_eq!(machine.boot().open_journal("bids").await.unwrap().1, ["saved"]);
//! });
//! ```
//!
//! The seed decides which ready task runs next, how long each frame and each flush takes, and what
//! a crash leaves of unsynced writes. Any address can be listened on, by one listener at a time.
//! Computing takes no time, unless a machine is told to [charge for it](Machine::charge_for_work).
//! Set `BULKHEAD_LOG` (say to `bulkhead=debug`) to see the nodes' logs, stamped with virtual time.

mod cuts;
pub mod damage;
mod disk;
mod executor;
mod logging;
mod machine;
mod network;
mod pipe;
pub mod tap;

pub use disk::DiskImage;
pub use machine::Machine;
pub use network::LinkConditions;

use bulkhead_host::{Host, Rng, backend::Sleep};
use bulkhead_primitives::Time;
use executor::Executor;
use logging::Paths;
use network::Wires;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub struct Simulation {
    seed: u64,
    time_limit: Duration,
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            time_limit: Duration::from_secs(3600),
        }
    }

    /// How much virtual time may pass. An hour, unless set.
    pub fn time_limit(self, time_limit: Duration) -> Self {
        Self { time_limit, ..self }
    }

    /// Runs the world until `main` ends.
    ///
    /// # Panics
    /// If a task does, unless its disk has been full: that only ends its process. Also if the time
    /// limit passes, or if `main` waits and nothing can ever wake it.
    pub fn run<F: Future>(self, main: impl FnOnce(World) -> F) -> F::Output {
        let executor = Arc::new(Executor::new(self.seed));
        let paths = Paths::default();
        let _logging = logging::install(&executor, paths.clone());
        let wires = Arc::new(Wires::new(executor.clone()));
        let machine = Machine::new(OUTSIDE, &executor, &wires);
        let outside = machine.boot();
        let machines = Arc::new(Mutex::new([(OUTSIDE.into(), machine)].into()));
        let world = World {
            executor: executor.clone(),
            wires,
            paths,
            outside,
            machines,
        };
        executor.run(main(world), self.time_limit)
    }
}

/// The name of the machine of [`World::host`].
pub const OUTSIDE: &str = "outside";

/// Everything in a simulation. Clones are cheap.
#[derive(Clone)]
pub struct World {
    executor: Arc<Executor>,
    wires: Arc<Wires>,
    paths: Paths,
    outside: Host,
    machines: Arc<Mutex<BTreeMap<String, Machine>>>,
}

impl World {
    /// The machine of that name. A new one is switched off, and has an empty disk.
    pub fn machine(&self, name: &str) -> Machine {
        let mut machines = self.machines.lock();
        machines
            .entry(name.into())
            .or_insert_with(|| Machine::new(name, &self.executor, &self.wires))
            .clone()
    }

    /// A host that never fails, and whose clock is right.
    pub fn host(&self) -> Host {
        self.outside.clone()
    }

    pub fn now(&self) -> Time {
        self.outside.wall_clock()
    }

    pub fn elapsed(&self) -> Duration {
        self.executor.elapsed()
    }

    pub fn sleep(&self, span: Duration) -> Sleep {
        self.outside.sleep(span)
    }

    pub fn rng(&self) -> Rng {
        self.outside.rng()
    }

    /// Sets the weather between all machines that have none of their own.
    pub fn set_weather(&self, weather: LinkConditions) {
        self.wires.set_weather(weather);
    }

    /// Says how long a frame takes from the machine of one name to that of another, on top of the
    /// weather's delay.
    pub fn set_distances(&self, distance: impl Fn(&str, &str) -> Duration + Send + 'static) {
        self.wires.set_distances(Box::new(distance));
    }

    /// Limits the bytes a second that each connection brings to a machine.
    pub fn set_rate_to(&self, machine: &Machine, bytes_a_second: Option<u64>) {
        self.wires.set_rate_to(machine.name(), bytes_a_second);
    }

    /// Limits the bytes a second that all connections together bring to a machine.
    pub fn set_line_to(&self, machine: &Machine, bytes_a_second: Option<u64>) {
        self.wires.set_line_to(machine.name(), bytes_a_second);
    }

    /// Loses all that `from` sends to `to`, until as many calls of [`Self::mend`] as of this.
    pub fn cut(&self, from: &Machine, to: &Machine) {
        self.wires.change_cuts(from.name(), to.name(), 1);
    }

    pub fn mend(&self, from: &Machine, to: &Machine) {
        self.wires.change_cuts(from.name(), to.name(), -1);
    }

    /// [Cuts](Self::cut) both ways for so long. But connections lose nothing: TCP sends it again, after pauses that
    /// double.
    pub async fn interrupt(&self, one: &Machine, other: &Machine, span: Duration) {
        let mended_at = self.executor.elapsed() + span;
        for (from, to) in [(one, other), (other, one)] {
            self.cut(from, to);
            self.wires.set_mended_at(from.name(), to.name(), mended_at);
        }
        self.executor.timer_at(mended_at).await;
        self.mend(one, other);
        self.mend(other, one);
    }

    /// A hash of all that has happened: which task ran when, and every byte sent.
    pub fn fingerprint(&self) -> u64 {
        self.executor.fingerprint()
    }

    /// How often each path was taken. Code names one by logging `path = "name"`, at `info` or
    /// above.
    pub fn paths(&self) -> BTreeMap<String, u64> {
        self.paths.counts()
    }
}
