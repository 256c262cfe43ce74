//! A connection: one pipe each way, in which frames wait for their time.

use crate::{LinkConditions, executor::Timer, network::Port};
use bulkhead_host::LinkKind;
use bulkhead_host::backend::{Attempt, Connection, Reader, Tcp, Writer};
use bulkhead_primitives::PublicKey;
use bytes::Bytes;
use futures::{FutureExt, task::AtomicWaker};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    future::poll_fn,
    io::{self, ErrorKind},
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};

/// A writer waits while so much is unread, as it would for a socket's buffers.
const UNREAD_BYTES_MAX: usize = 4 << 20;
/// How long it can take to notice that a peer has lost power, unless it is back and we write to it.
const NOTICE_MAX: Duration = Duration::from_secs(5);
/// How long the kernel goes on resending to a peer that has vanished, before it gives the
/// connection up.
const RESEND_TIME: Duration = Duration::from_secs(15);
/// What it waits beyond a round trip before it first resends.
const RESEND_MARGIN: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Pipe {
    flow: Mutex<Flow>,
    reader: AtomicWaker,
    writer: AtomicWaker,
}

#[derive(Default)]
struct Flow {
    /// By the time at which they arrive, each with how long before that its first byte does.
    frames: BTreeMap<(Duration, u64), (Bytes, Duration)>,
    bytes: usize,
    /// When the latest frame that keeps its place arrives. `None` before the first.
    latest: Option<Duration>,
    /// When the reader learns that nothing more will come.
    end: Option<Duration>,
    unread_for_ever: bool,
    /// A frame went to a peer that had vanished, and all later ones wait behind it.
    is_stuck: bool,
    /// The latest frame was lost, or its acknowledgement was.
    is_overdue: bool,
    /// When TCP sends again what an interruption has lost.
    resent_at: Duration,
}

impl Flow {
    /// When a frame that is written now gets through an interruption. TCP doubles its pause each time, and later
    /// frames wait for the first.
    fn departure(&mut self, now: Duration, mended_at: Duration, round_trip: Duration) -> Duration {
        self.resent_at = self.resent_at.max(now);
        let mut pause = round_trip + RESEND_MARGIN;
        while self.resent_at < mended_at {
            self.resent_at += pause;
            pause *= 2;
        }
        self.resent_at
    }
}

impl Pipe {
    fn end_at(&self, moment: Duration) {
        self.flow.lock().end.get_or_insert(moment);
        self.reader.wake();
    }

    /// The same, even if the reader was to learn of the end only later.
    fn end_by(&self, moment: Duration) {
        let mut flow = self.flow.lock();
        flow.end = Some(flow.end.map_or(moment, |end| end.min(moment)));
        drop(flow);
        self.reader.wake();
    }
}

pub fn pair(
    a: (&Port, &PublicKey),
    b: (&Port, &PublicKey),
    kind: LinkKind,
) -> (Connection, Connection) {
    let end =
        |port: &Port, (far, peer): (&Port, &PublicKey), inward: &Arc<Pipe>, outward: &Arc<Pipe>| {
            let route = Route {
                port: port.clone(),
                far: far.clone(),
                pipe: outward.clone(),
                back: inward.clone(),
                resets: port.wires.resets_between(&port.machine, &far.machine),
            };
            Connection {
                peer: peer.clone(),
                kind,
                reader: Box::new(Inward {
                    port: port.clone(),
                    pipe: inward.clone(),
                    back: route.clone(),
                    timer: None,
                    last_arrival: None,
                }),
                writer: Box::new(Outward(route)),
            }
        };
    let there = Arc::default();
    let back = Arc::default();
    (end(a.0, b, &back, &there), end(b.0, a, &there, &back))
}

struct Inward {
    port: Port,
    pipe: Arc<Pipe>,
    back: Route,
    timer: Option<Timer>,
    /// When the frame that was read last is known to have come.
    last_arrival: Option<Duration>,
}

impl Inward {
    /// As on a real host, that is when the link's latest frame came, unless the arrivals were timed. A paused process
    /// times none.
    fn known_arrival(&self, arrival: Duration, flow: &Flow) -> Duration {
        let now = self.port.wires.executor.elapsed();
        let behind = flow.frames.range(..=(now, u64::MAX)).next_back();
        let Some((&(latest, _), _)) = behind else {
            return arrival;
        };
        let process = &self.port.process;
        let spans = process.timed_spans.lock();
        let spans = spans.iter().filter(|span| arrival <= span.end);
        let looks = spans.map(|span| process.first_ran(span.start.max(arrival)));
        looks.fold(latest, Duration::min)
    }
}

impl Reader for Inward {
    fn least_age(&self) -> Duration {
        let now = self.port.elapsed();
        now.saturating_sub(self.last_arrival.unwrap_or(now))
    }

    fn tcp(&self) -> Option<Box<dyn Tcp>> {
        Some(Box::new(self.back.clone()))
    }

    /// Connections share a line packet by packet, so each frame that waits for it comes in evenly.
    fn partial_bytes(&self) -> usize {
        let flow = self.pipe.flow.lock();
        let Some((&(arrival, _), (frame, span))) = flow.frames.first_key_value() else {
            return 0;
        };
        let remaining = arrival.saturating_sub(self.port.wires.executor.elapsed());
        if remaining >= *span {
            return 0;
        }
        let share = (*span - remaining).div_duration_f64(*span);
        (frame.len() as f64 * share) as usize
    }

    fn poll_read(
        &mut self,
        context: &mut Context,
        frame_bytes_max: usize,
    ) -> Poll<io::Result<Bytes>> {
        self.pipe.reader.register(context.waker());
        let mut flow = self.pipe.flow.lock();
        let arrival = flow.frames.keys().next().map(|&(arrival, _)| arrival);
        let Some(due) = arrival.into_iter().chain(flow.end).min() else {
            return Poll::Pending;
        };
        let timer = self.timer.insert(self.port.wires.executor.timer_at(due));
        ready!(timer.poll_unpin(context));
        // If what is due is not a frame's arrival, it is the connection's end.
        let frame = match flow.frames.pop_first() {
            Some((_, (frame, _))) if arrival == Some(due) => frame,
            _ => return Poll::Ready(Err(ErrorKind::ConnectionReset.into())),
        };
        flow.bytes -= frame.len();
        self.last_arrival = Some(self.known_arrival(due, &flow));
        self.pipe.writer.wake();
        if frame.len() > frame_bytes_max {
            tracing::warn!(
                path = "frame-over-the-limit",
                length = frame.len(),
                frame_bytes_max
            );
            return Poll::Ready(Err(ErrorKind::InvalidData.into()));
        }
        Poll::Ready(Ok(frame))
    }
}

impl Drop for Inward {
    fn drop(&mut self) {
        let mut flow = self.pipe.flow.lock();
        flow.unread_for_ever = true;
        flow.bytes = 0;
        flow.frames.clear();
        self.pipe.writer.wake();
    }
}

struct Outward(Route);

/// The way from one end to the other.
#[derive(Clone)]
struct Route {
    port: Port,
    far: Port,
    pipe: Arc<Pipe>,
    back: Arc<Pipe>,
    /// How many resets the two machines had had when the connection was made.
    resets: u32,
}

impl Tcp for Route {
    fn is_acknowledged(&self) -> bool {
        let flow = self.pipe.flow.lock();
        !flow.is_stuck && !flow.is_overdue
    }

    fn send_keep_alive(&self) -> bool {
        let Port { wires, machine, .. } = &self.port;
        let executor = &wires.executor;
        let weather = wires.weather_of(machine);
        let far = &self.far.machine;
        let is_cut = wires.is_cut(machine, far) || wires.is_cut(far, machine);
        let lost = is_cut || executor.chance(weather.loss);
        // While TCP resends, it sends none.
        if self.pipe.flow.lock().is_stuck {
            return true;
        }
        if !lost && (self.is_disowned() || self.is_reset()) {
            let round_trip = 2 * (wires.distance(machine, far) + executor.span_in(&weather.delay));
            self.pipe.end_at(executor.elapsed() + round_trip);
            self.back.end_by(executor.elapsed() + round_trip);
        } else {
            self.pipe.flow.lock().is_overdue = lost || self.far.process.vanished.load(Relaxed);
        }
        true
    }
}

impl Route {
    /// A machine that has come back answers the first packet of an old connection with a reset.
    fn is_disowned(&self) -> bool {
        !self.far.process.is_alive() && self.far.wires.is_listening(&self.far.machine)
    }

    fn is_reset(&self) -> bool {
        let wires = &self.port.wires;
        wires.resets_between(&self.port.machine, &self.far.machine) != self.resets
    }

    fn send(&self, frame: Bytes, weather: &LinkConditions, cut: bool) -> io::Result<()> {
        let executor = &self.port.wires.executor;
        executor.note(&frame);
        let mut flow = self.pipe.flow.lock();
        let first = flow.latest.is_none();
        let mended_at = (self.port.wires).mended_at(&self.port.machine, &self.far.machine);
        let now = executor.elapsed();
        let lost = (cut && mended_at <= now) || executor.chance(weather.loss);
        let distance = self
            .port
            .wires
            .distance(&self.port.machine, &self.far.machine);
        let departure = flow.departure(now, mended_at, 2 * distance);
        let arrival = departure + distance + executor.span_in(&weather.delay);
        let is_disowned = !lost && self.is_disowned();
        // TCP at its worst: it backs off so far that no resent packet meets the machine when it is
        // back.
        if flow.is_stuck || (self.far.process.vanished.load(Relaxed) && !is_disowned) {
            flow.is_stuck = true;
            drop(flow);
            self.back.end_at(executor.elapsed() + RESEND_TIME);
            return Ok(());
        }
        if flow.end.is_some()
            || self.is_reset()
            || is_disowned
            || (lost && first)
            || executor.chance(weather.reset)
        {
            drop(flow);
            self.pipe.end_at(arrival);
            if is_disowned {
                self.back.end_by(arrival);
            } else {
                self.back.end_at(arrival);
            }
            return Err(ErrorKind::ConnectionReset.into());
        }
        let wires = &self.port.wires;
        flow.is_overdue = lost || wires.is_cut(&self.far.machine, &self.port.machine);
        if lost || flow.unread_for_ever {
            return Ok(());
        }
        let first_byte = arrival.max(flow.latest.unwrap_or_default());
        let arrival = wires.pass_line(&self.far.machine, frame.len(), arrival);
        let transfer_time = wires.transfer_time(&self.far.machine, frame.len());
        let arrival = arrival.max(flow.latest.unwrap_or_default()) + transfer_time;
        flow.latest = Some(arrival);
        let is_repeated = !first && executor.chance(weather.repeat);
        let copies = if is_repeated { 2 } else { 1 };
        for _ in 0..copies {
            let straggles = !first && executor.chance(weather.straggle);
            let extra = if straggles {
                executor.span_in(&(Duration::ZERO..weather.straggle_max))
            } else {
                Duration::ZERO
            };
            flow.bytes += frame.len();
            let in_transit = (frame.clone(), arrival - first_byte);
            flow.frames
                .insert((arrival + extra, executor.serial()), in_transit);
        }
        Ok(())
    }
}

impl Writer for Outward {
    fn write(&mut self, frames: Vec<Bytes>) -> Attempt<'_, ()> {
        let Self(route) = self;
        Box::pin(async move {
            poll_fn(|context| {
                route.pipe.writer.register(context.waker());
                if route.pipe.flow.lock().bytes > UNREAD_BYTES_MAX {
                    Poll::Pending
                } else {
                    Poll::Ready(())
                }
            })
            .await;
            let Port { wires, machine, .. } = &route.port;
            let weather = wires.weather_of(machine);
            let cut = wires.is_cut(machine, &route.far.machine);
            let outcome = frames
                .into_iter()
                .try_for_each(|frame| route.send(frame, &weather, cut));
            route.pipe.reader.wake();
            outcome
        })
    }
}

impl Drop for Outward {
    fn drop(&mut self) {
        let Self(route) = self;
        let Port {
            wires,
            machine,
            process,
        } = &route.port;
        if process.vanished.load(Relaxed) {
            return;
        }
        let executor = &wires.executor;
        let unnoticed = !process.is_alive() && executor.chance(0.5);
        let delay = if unnoticed {
            Duration::ZERO..NOTICE_MAX
        } else {
            wires.weather_of(machine).delay
        };
        let latest = route.pipe.flow.lock().latest.unwrap_or_default();
        let distance = wires.distance(machine, &route.far.machine);
        let arrival = executor.elapsed() + distance + executor.span_in(&delay);
        route.pipe.end_at(latest.max(arrival));
    }
}
