//! `bulkhead-lab relay`: a wide-area network between TUN devices, for `benchmarks/namespaces.py`.
//!
//! The lab's own links delay whole frames and lose nothing, so they never show what congestion
//! control makes of a lost packet. This carries the IP packets of real sockets. It needs no `netem`
//! in the kernel.

use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read, Write},
    net::Ipv4Addr,
    os::fd::{FromRawFd, RawFd},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

const MTU: usize = 1_500;
const UDP: u8 = 17;
/// A packet that is delivered this much after its time shows that the machine was too busy to keep
/// up.
const LATE: Duration = Duration::from_millis(5);

/// Carries IPv4 packets between TUN devices, with delay, loss and a cap on what each sends
///
/// It runs until its standard input ends, and then prints a line of JSON for each device.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// An inherited descriptor of a TUN device, the address behind it, and the megabits a second
    /// that it may send
    #[arg(required = true, value_name = "FD,ADDRESS,MBIT", value_parser = device)]
    devices: Vec<Device>,
    #[command(flatten)]
    path: Path,
}

#[derive(Debug, Clone, Copy, clap::Args)]
struct Path {
    /// The round trip between any two devices
    #[arg(long, value_name = "N")]
    rtt_ms: u64,
    /// How many packets are lost at random, each way
    #[arg(long, value_name = "PERCENT", default_value_t = 0.0)]
    loss_percent: f64,
    /// A packet that would wait longer than this for its sender's link is dropped
    #[arg(long, value_name = "N", default_value_t = 50)]
    queue_ms: u64,
    /// Drop all UDP without a word, as a firewall would
    // It tests the way back to TCP, on which a round took 2.2 and 3.0 s for QUIC's 1.5 and 1.8. It
    // is off because most paths pass UDP. Turn it on to rehearse a firewall (journal 187).
    #[arg(long)]
    block_udp: bool,
}

#[derive(Debug, Clone, Copy)]
struct Device {
    descriptor: RawFd,
    address: Ipv4Addr,
    megabits: u32,
}

fn device(text: &str) -> Result<Device> {
    let [descriptor, address, megabits] = text.split(',').collect::<Vec<_>>()[..] else {
        anyhow::bail!("expected FD,ADDRESS,MBIT");
    };
    let device = Device {
        descriptor: descriptor.parse()?,
        address: address.parse()?,
        megabits: megabits.parse()?,
    };
    ensure!(
        device.descriptor > 2 && device.megabits > 0,
        "FD must be above 2, and MBIT above 0"
    );
    Ok(device)
}

#[derive(Debug, PartialEq, Eq)]
enum Fate {
    Arrives(Instant),
    Blocked,
    Overflowed,
    Lost,
}

/// One device's way out: a first-in, first-out queue before a link of a fixed rate.
struct Uplink {
    path: Path,
    megabits: u32,
    /// When the last packet in the queue will have left.
    free_at: Instant,
    rng: StdRng,
}

impl Uplink {
    fn send(&mut self, now: Instant, bytes: usize, protocol: u8) -> Fate {
        if self.path.block_udp && protocol == UDP {
            return Fate::Blocked;
        }
        let start = self.free_at.max(now);
        if start - now > Duration::from_millis(self.path.queue_ms) {
            return Fate::Overflowed;
        }
        self.free_at =
            start + Duration::from_nanos(bytes as u64 * 8_000 / u64::from(self.megabits));
        // A packet that is lost on the way has used the link all the same.
        if self.rng.random::<f64>() * 100.0 < self.path.loss_percent {
            return Fate::Lost;
        }
        Fate::Arrives(self.free_at + Duration::from_millis(self.path.rtt_ms) / 2)
    }
}

/// Of what one device has sent.
#[derive(Default, serde::Serialize)]
struct Counts {
    packets: AtomicU64,
    bytes: AtomicU64,
    udp_bytes: AtomicU64,
    blocked: AtomicU64,
    overflowed: AtomicU64,
    lost: AtomicU64,
    late: AtomicU64,
}

struct InFlight {
    arrives: Instant,
    to: Arc<File>,
    packet: Vec<u8>,
}

pub fn run(Arguments { devices, path }: Arguments) -> Result<()> {
    let mut files = BTreeMap::new();
    for (index, device) in devices.iter().enumerate() {
        let is_repeated = |other: &Device| {
            other.descriptor == device.descriptor || other.address == device.address
        };
        ensure!(
            !devices[..index].iter().any(is_repeated),
            "{device:?} repeats another"
        );
        files.insert(device.address, Arc::new(inherit(device.descriptor)?));
    }
    let mut all_counts = Vec::new();
    for device in devices {
        let counts = Arc::new(Counts::default());
        all_counts.push(counts.clone());
        let rng = StdRng::seed_from_u64(rand::random());
        let uplink = Uplink {
            path,
            megabits: device.megabits,
            free_at: Instant::now(),
            rng,
        };
        let files = files.clone();
        thread::spawn(move || {
            if let Err(error) = carry(device.address, uplink, &files, &counts) {
                tracing::error!(%error, address = %device.address, "cannot read the device");
                std::process::exit(1);
            }
        });
    }
    io::copy(&mut io::stdin(), &mut io::sink())?;
    for counts in all_counts {
        writeln!(io::stdout(), "{}", serde_json::to_string(&*counts)?)?;
    }
    Ok(())
}

#[expect(
    unsafe_code,
    reason = "there is no safe way to take over an inherited descriptor"
)]
fn inherit(descriptor: RawFd) -> Result<File> {
    let target = std::fs::read_link(format!("/proc/self/fd/{descriptor}"));
    let target = target.with_context(|| format!("descriptor {descriptor} is not open"))?;
    ensure!(
        target.ends_with("net/tun"),
        "descriptor {descriptor} is no TUN device"
    );
    // SAFETY: it is open, this program opens no TUN device by itself, and the caller takes each
    // descriptor once.
    Ok(unsafe { File::from_raw_fd(descriptor) })
}

fn carry(
    from: Ipv4Addr,
    mut uplink: Uplink,
    files: &BTreeMap<Ipv4Addr, Arc<File>>,
    counts: &Arc<Counts>,
) -> io::Result<()> {
    // The rate, the queue's length and the delay bound what this holds.
    let (wire, far_end) = mpsc::channel();
    let far_counts = counts.clone();
    thread::spawn(move || deliver(far_end, &far_counts));

    let mut device = &*files[&from];
    let mut buffer = [0; MTU];
    loop {
        let length = device.read(&mut buffer)?;
        let packet = &buffer[..length];
        let Some((destination, protocol)) = read_header(packet) else {
            continue;
        };
        let Some(to) = files.get(&destination) else {
            continue;
        };
        counts.packets.fetch_add(1, Relaxed);
        counts.bytes.fetch_add(length as u64, Relaxed);
        if protocol == UDP {
            counts.udp_bytes.fetch_add(length as u64, Relaxed);
        }
        let dropped = match uplink.send(Instant::now(), length, protocol) {
            Fate::Arrives(arrives) => {
                wire.send(InFlight {
                    arrives,
                    to: to.clone(),
                    packet: packet.to_vec(),
                })
                .ok();
                continue;
            }
            Fate::Blocked => &counts.blocked,
            Fate::Overflowed => &counts.overflowed,
            Fate::Lost => &counts.lost,
        };
        dropped.fetch_add(1, Relaxed);
    }
}

fn deliver(wire: mpsc::Receiver<InFlight>, counts: &Counts) {
    for InFlight {
        arrives,
        to,
        packet,
    } in wire
    {
        thread::sleep(arrives.saturating_duration_since(Instant::now()));
        if arrives.elapsed() > LATE {
            counts.late.fetch_add(1, Relaxed);
        }
        // A device that is down takes no packet, as a machine that is off would not.
        (&*to).write_all(&packet).ok();
    }
}

/// An IPv4 packet's destination and protocol.
fn read_header(packet: &[u8]) -> Option<(Ipv4Addr, u8)> {
    let destination: [u8; 4] = packet.get(16..20)?.try_into().ok()?;
    if packet[0] >> 4 != 4 {
        return None;
    }
    Some((destination.into(), packet[9]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TCP: u8 = 6;
    const PATH: Path = Path {
        rtt_ms: 60,
        loss_percent: 0.0,
        queue_ms: 50,
        block_udp: false,
    };

    fn uplink(path: Path, now: Instant) -> Uplink {
        Uplink {
            path,
            megabits: 12,
            free_at: now,
            rng: StdRng::seed_from_u64(0),
        }
    }

    #[test]
    fn a_burst_leaves_at_the_rate_until_the_queue_is_full() {
        let now = Instant::now();
        let mut uplink = uplink(PATH, now);
        // At 12 Mbit/s a packet takes 1 ms.
        for millis in 31..=81 {
            assert_eq!(
                uplink.send(now, MTU, TCP),
                Fate::Arrives(now + Duration::from_millis(millis))
            );
        }
        assert_eq!(uplink.send(now, MTU, TCP), Fate::Overflowed);
    }

    #[test]
    fn one_packet_in_a_hundred_is_lost_and_a_firewall_takes_only_udp() {
        let start = Instant::now();
        let mut uplink = uplink(
            Path {
                loss_percent: 1.0,
                block_udp: true,
                ..PATH
            },
            start,
        );
        assert_eq!(uplink.send(start, MTU, UDP), Fate::Blocked);
        let fates =
            (0..100_000).map(|millis| uplink.send(start + Duration::from_millis(millis), MTU, TCP));
        let lost = fates.filter(|fate| *fate == Fate::Lost).count();
        assert!((900..1_100).contains(&lost), "{lost}");
    }
}
