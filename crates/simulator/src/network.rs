//! Who can reach whom, and in what weather.

use crate::{
    cuts::{self, Cut},
    executor::{Executor, Process},
    pipe,
};
use bulkhead_host::LinkKind;
use bulkhead_host::backend::{Acceptor, Attempt, Connection, Network};
use bulkhead_primitives::{PublicKey, SecretKey};
use futures::{StreamExt, channel::mpsc};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    ops::Range,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

/// How long an attempt to connect across a cut takes to fail.
const CONNECT_TIMEOUT: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(3);

/// The same for a machine without power, which answers nothing.
const DARK_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// A frame up to this length gets past those of other connections on a shared line.
const SHORT_FRAME_BYTES: usize = 16 << 10;

/// What happens to frames. The four chances are for each frame.
#[derive(Debug, Clone, PartialEq)]
pub struct LinkConditions {
    pub delay: Range<Duration>,
    pub loss: f64,
    pub repeat: f64,
    /// The frame is held for up to `straggle_max` more, while later ones pass it.
    pub straggle: f64,
    pub straggle_max: Duration,
    /// The connection breaks.
    pub reset: f64,
}

impl LinkConditions {
    /// Every frame arrives once, in order, within a millisecond. The world starts so.
    pub const CALM: Self = Self {
        delay: Duration::from_micros(100)..Duration::from_millis(1),
        loss: 0.0,
        repeat: 0.0,
        straggle: 0.0,
        straggle_max: Duration::ZERO,
        reset: 0.0,
    };

    pub const STORMY: Self = Self {
        delay: Duration::from_millis(1)..Duration::from_millis(50),
        loss: 0.05,
        repeat: 0.05,
        straggle: 0.05,
        straggle_max: Duration::from_secs(3),
        reset: 0.002,
    };
}

/// How long a frame takes from the machine of one name to that of another, on top of the weather's
/// delay.
pub type Distances = Box<dyn Fn(&str, &str) -> Duration + Send>;

pub struct Wires {
    pub executor: Arc<Executor>,
    distances: Mutex<Distances>,
    state: Mutex<State>,
}

struct State {
    weather: LinkConditions,
    local_weather: BTreeMap<String, LinkConditions>,
    cuts: BTreeMap<String, BTreeMap<String, Cut>>,
    /// The bytes a second that each connection brings to a machine, where that is limited.
    rates: BTreeMap<String, u64>,
    /// The lines that all connections to a machine share.
    lines: BTreeMap<String, Line>,
    /// The machines that lost power silently and are still off.
    dark: BTreeSet<String>,
    /// The machine on which each address was last listened at.
    homes: BTreeMap<String, Arc<str>>,
    /// Weak, so that a listener goes with its owner.
    listeners: BTreeMap<String, std::sync::Weak<Listening>>,
    /// Those of machines that have given up their addresses.
    displaced: Vec<(String, std::sync::Weak<Listening>)>,
    /// The machines that have given up their addresses. Whatever they listen on later is displaced
    /// too.
    superseded: BTreeSet<String>,
    /// How often each machine's connections have all been reset.
    resets: BTreeMap<String, u32>,
}

struct Line {
    bytes_a_second: u64,
    busy_until: Duration,
}

struct Listening {
    port: Port,
    key: PublicKey,
    arrivals: mpsc::UnboundedSender<Connection>,
}

impl Wires {
    pub fn new(executor: Arc<Executor>) -> Self {
        let state = State {
            weather: LinkConditions::CALM,
            local_weather: BTreeMap::new(),
            cuts: BTreeMap::new(),
            rates: BTreeMap::new(),
            lines: BTreeMap::new(),
            dark: BTreeSet::new(),
            homes: BTreeMap::new(),
            listeners: BTreeMap::new(),
            displaced: Vec::new(),
            superseded: BTreeSet::new(),
            resets: BTreeMap::new(),
        };
        let distances: Distances = Box::new(|_, _| Duration::ZERO);
        Self {
            executor,
            distances: Mutex::new(distances),
            state: Mutex::new(state),
        }
    }

    pub fn set_distances(&self, distances: Distances) {
        *self.distances.lock() = distances;
    }

    pub fn distance(&self, from: &str, to: &str) -> Duration {
        self.distances.lock()(from, to)
    }

    pub fn set_weather(&self, weather: LinkConditions) {
        self.state.lock().weather = weather;
    }

    pub fn set_weather_of(&self, machine: &str, weather: Option<LinkConditions>) {
        let local_weather = &mut self.state.lock().local_weather;
        match weather {
            Some(weather) => local_weather.insert(machine.into(), weather),
            None => local_weather.remove(machine),
        };
    }

    pub fn weather_of(&self, machine: &str) -> LinkConditions {
        let state = self.state.lock();
        state
            .local_weather
            .get(machine)
            .unwrap_or(&state.weather)
            .clone()
    }

    pub fn set_rate_to(&self, machine: &str, bytes_a_second: Option<u64>) {
        let rates = &mut self.state.lock().rates;
        match bytes_a_second {
            Some(rate) => rates.insert(machine.into(), rate),
            None => rates.remove(machine),
        };
    }

    pub fn set_line_to(&self, machine: &str, bytes_a_second: Option<u64>) {
        let lines = &mut self.state.lock().lines;
        let line = bytes_a_second.map(|bytes_a_second| Line {
            bytes_a_second,
            busy_until: Duration::ZERO,
        });
        match line {
            Some(line) => lines.insert(machine.into(), line),
            None => lines.remove(machine),
        };
    }

    /// When a frame that reaches a machine's shared line at `arrival` has passed it.
    pub fn pass_line(&self, to: &str, bytes: usize, arrival: Duration) -> Duration {
        match self.state.lock().lines.get_mut(to) {
            Some(line) if bytes > SHORT_FRAME_BYTES => {
                let time = Duration::from_micros(bytes as u64 * 1_000_000 / line.bytes_a_second);
                line.busy_until = line.busy_until.max(arrival) + time;
                line.busy_until
            }
            _ => arrival,
        }
    }

    /// How long a frame of this length holds up a connection to a machine.
    pub fn transfer_time(&self, to: &str, bytes: usize) -> Duration {
        match self.state.lock().rates.get(to) {
            Some(rate) => Duration::from_micros(bytes as u64 * 1_000_000 / rate),
            None => Duration::ZERO,
        }
    }

    pub fn change_cuts(&self, from: &str, to: &str, change: i32) {
        self.with_cut(from, to, |cut| cut.change(change, self.executor.elapsed()));
    }

    pub fn set_mended_at(&self, from: &str, to: &str, moment: Duration) {
        self.with_cut(from, to, |cut| cut.mended_at = moment);
    }

    fn with_cut(&self, from: &str, to: &str, change: impl FnOnce(&mut Cut)) {
        let cuts = &mut self.state.lock().cuts;
        let cuts = cuts.entry(from.into()).or_default();
        change(cuts.entry(to.into()).or_default());
    }

    /// Zero unless the line has been interrupted.
    pub fn mended_at(&self, from: &str, to: &str) -> Duration {
        let state = self.state.lock();
        let cut = state.cuts.get(from).and_then(|cuts| cuts.get(to));
        cut.map_or(Duration::ZERO, |it| it.mended_at)
    }

    pub fn is_cut(&self, from: &str, to: &str) -> bool {
        self.state
            .lock()
            .cuts
            .get(from)
            .and_then(|cuts| cuts.get(to))
            .is_some_and(Cut::is_on)
    }

    /// For long enough to be noticed.
    pub fn was_cut(&self, from: &str, to: &str, since: Duration) -> bool {
        let state = self.state.lock();
        let cut = state.cuts.get(from).and_then(|cuts| cuts.get(to));
        cut.is_some_and(|it| it.is_noticed(since, self.executor.elapsed()))
    }

    pub fn set_dark(&self, machine: &str, is_dark: bool) {
        let dark = &mut self.state.lock().dark;
        if is_dark {
            dark.insert(machine.into());
        } else {
            dark.remove(machine);
        }
    }

    fn is_dark(&self, address: &str) -> bool {
        let state = self.state.lock();
        state
            .homes
            .get(address)
            .is_some_and(|machine| state.dark.contains(&**machine))
    }

    pub fn is_listening(&self, machine: &str) -> bool {
        let listeners = self
            .state
            .lock()
            .listeners
            .values()
            .filter_map(std::sync::Weak::upgrade)
            .collect::<Vec<_>>();
        listeners
            .iter()
            .any(|it| *it.port.machine == *machine && it.port.process.is_alive())
    }

    pub fn reset_connections(&self, machine: &str) {
        *self.state.lock().resets.entry(machine.into()).or_default() += 1;
    }

    pub fn resets_between(&self, one: &str, other: &str) -> u32 {
        let state = self.state.lock();
        [one, other]
            .into_iter()
            .filter_map(|machine| state.resets.get(machine))
            .sum()
    }

    pub fn give_up_addresses(&self, machine: &str) {
        let state = &mut *self.state.lock();
        state.superseded.insert(machine.into());
        for (address, listener) in std::mem::take(&mut state.listeners) {
            if listener
                .upgrade()
                .is_some_and(|listening| *listening.port.machine == *machine)
            {
                state.displaced.push((address, listener));
            } else {
                state.listeners.insert(address, listener);
            }
        }
    }

    /// Whoever has the address, unless the caller cannot reach it and can reach one that had it
    /// before.
    fn listener_for(&self, caller: &str, address: &str) -> Option<Arc<Listening>> {
        let current = self.listener(address);
        let displaced = self.state.lock().displaced.clone();
        let earlier = displaced
            .iter()
            .filter(|(had, _)| had == address)
            .filter_map(|(_, it)| it.upgrade());
        let is_reachable = |it: &Arc<Listening>| {
            it.port.process.is_alive() && !self.is_cut(caller, &it.port.machine)
        };
        current
            .iter()
            .cloned()
            .chain(earlier)
            .find(is_reachable)
            .or(current)
    }

    fn listener(&self, address: &str) -> Option<Arc<Listening>> {
        self.state
            .lock()
            .listeners
            .get(address)?
            .upgrade()
            .filter(|listening| listening.port.process.is_alive())
    }
}

/// The network as one process sees it.
#[derive(Clone)]
pub struct Port {
    pub wires: Arc<Wires>,
    pub machine: Arc<str>,
    pub process: Arc<Process>,
}

impl Port {
    /// By the process's clock, which its work puts ahead of the world's.
    pub fn elapsed(&self) -> Duration {
        let elapsed = self.wires.executor.elapsed();
        elapsed + self.process.lead(elapsed)
    }
}

impl Network for Port {
    fn watch_cuts(&self) -> Arc<dyn bulkhead_host::backend::Cuts> {
        Arc::new(cuts::Watch::new(self.clone()))
    }

    fn time_arrivals(&self, from_now: Range<Duration>) {
        let now = self.elapsed();
        let shift = now + from_now.start..now + from_now.end;
        self.process.timed_spans.lock().push(shift);
    }

    fn listen<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
    ) -> Attempt<'a, Box<dyn Acceptor>> {
        Box::pin(async move {
            let address = match address.strip_suffix(":0") {
                Some(name) => format!("{name}:{}", 10_000 + self.wires.executor.serial()),
                None => address.into(),
            };
            let is_superseded = self.wires.state.lock().superseded.contains(&*self.machine);
            if !is_superseded && self.wires.listener(&address).is_some() {
                return Err(ErrorKind::AddrInUse.into());
            }
            let (arrivals, queue) = mpsc::unbounded();
            let listening = Arc::new(Listening {
                port: self.clone(),
                key: key.public().clone(),
                arrivals,
            });
            let mut state = self.wires.state.lock();
            if is_superseded {
                state
                    .displaced
                    .push((address.clone(), Arc::downgrade(&listening)));
            } else {
                state
                    .listeners
                    .insert(address.clone(), Arc::downgrade(&listening));
                state.homes.insert(address.clone(), self.machine.clone());
            }
            Ok(Box::new(SimulatedAcceptor {
                address,
                queue,
                _listening: listening,
            }) as Box<dyn Acceptor>)
        })
    }

    fn connect<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
        peer: &'a PublicKey,
        kind: LinkKind,
    ) -> Attempt<'a, Connection> {
        Box::pin(async move {
            let executor = &self.wires.executor;
            let delay = executor.span_in(&self.wires.weather_of(&self.machine).delay);
            executor.timer(2 * delay).await;
            if self.wires.is_dark(address) {
                executor.timer(DARK_CONNECT_TIMEOUT).await;
                return Err(ErrorKind::TimedOut.into());
            }
            if !self.process.is_alive() {
                return Err(ErrorKind::ConnectionRefused.into());
            }
            let listening = self
                .wires
                .listener_for(&self.machine, address)
                .ok_or(ErrorKind::ConnectionRefused)?;
            if self.wires.is_cut(&self.machine, &listening.port.machine) {
                drop(listening);
                executor.timer(executor.span_in(&CONNECT_TIMEOUT)).await;
                return Err(ErrorKind::TimedOut.into());
            }
            if listening.key != *peer && kind.checks_peer() {
                return Err(ErrorKind::PermissionDenied.into());
            }
            if kind == LinkKind::Counterpart {
                let far = listening.port.machine.clone();
                self.process.counterparts.lock().insert(far, peer.clone());
            }
            let (ours, theirs) = pipe::pair((self, key.public()), (&listening.port, peer), kind);
            listening
                .arrivals
                .unbounded_send(theirs)
                .map_err(|_| ErrorKind::ConnectionRefused)?;
            Ok(ours)
        })
    }
}

struct SimulatedAcceptor {
    address: String,
    queue: mpsc::UnboundedReceiver<Connection>,
    _listening: Arc<Listening>,
}

impl Acceptor for SimulatedAcceptor {
    fn address(&self) -> String {
        self.address.clone()
    }

    fn poll_accept(&mut self, context: &mut Context) -> Poll<Connection> {
        match self.queue.poll_next_unpin(context) {
            Poll::Ready(Some(connection)) => Poll::Ready(connection),
            _ => Poll::Pending,
        }
    }
}
