//! Measures a real host on loopback: `cargo run --release -p bulkhead-host --example measure`.

use bulkhead_host::{Host, Limits, Link, LinkKind, Listener, Runtime, Threads};
use bulkhead_primitives::SecretKey;
use bytes::Bytes;
use std::{error::Error, time::Instant};

const LIMITS: Limits = Limits {
    kind: LinkKind::Mpc,
    frame_bytes: 1 << 20,
    queue_bytes: 16 << 20,
};

type Outcome<T = ()> = Result<T, Box<dyn Error + Send + Sync>>;

fn main() -> Outcome {
    let (runtime, folder) = (
        Runtime::new(Threads { light: 4, heavy: 1 })?,
        tempfile::tempdir_in(".")?,
    );
    let host = runtime.host(folder.path());
    runtime.block_on(host.clone().spawn(async move {
        let key = SecretKey::generate(&mut host.rng());
        let mut listener = host.listen("127.0.0.1:0", &key).await?;
        handshakes(&host, &key, &mut listener).await?;
        round_trips(&host, pair(&host, &key, &mut listener).await?).await;
        for (frame_bytes, frames) in [(200, 2_000_000), (256 << 10, 8_000)] {
            throughput(
                &host,
                pair(&host, &key, &mut listener).await?,
                frame_bytes,
                frames,
            )
            .await;
        }
        commits(&host).await
    }))
}

async fn pair(host: &Host, key: &SecretKey, listener: &mut Listener) -> Outcome<(Link, Link)> {
    let address = listener.address();
    let (near, far) = tokio::join!(
        host.connect(&address, key, key.public(), LIMITS),
        listener.accept()
    );
    Ok((near?, far.admit(LIMITS)))
}

async fn handshakes(host: &Host, key: &SecretKey, listener: &mut Listener) -> Outcome {
    let start = Instant::now();
    let attempts: Vec<_> = (0..4_480)
        .map(|_| (host.clone(), key.clone(), listener.address()))
        .map(|(near, key, address)| {
            host.spawn(async move { near.connect(&address, &key, key.public(), LIMITS).await })
        })
        .collect();
    for _ in &attempts {
        listener.accept().await;
    }
    println!(
        "{} handshakes at once, both ends: {:.0?}",
        attempts.len(),
        start.elapsed()
    );
    Ok(())
}

async fn round_trips(host: &Host, (mut near, mut far): (Link, Link)) {
    let _echo = host.spawn(async move {
        while let Some(frame) = far.receiver.recv().await {
            far.sender.send(frame);
        }
    });
    let (start, trips) = (Instant::now(), 20_000);
    for _ in 0..trips {
        near.sender.send("ping".into());
        near.receiver.recv().await;
    }
    println!("a round trip: {:.1?}", start.elapsed() / trips);
}

async fn throughput(host: &Host, (near, mut far): (Link, Link), frame_bytes: usize, frames: usize) {
    let (start, frame) = (Instant::now(), Bytes::from(vec![1; frame_bytes]));
    let _source = host.spawn(async move {
        let link = near;
        while link.sender.send_when_ready(frame.clone()).await {}
    });
    for _ in 0..frames {
        far.receiver.recv().await;
    }
    let rate = frames as f64 / start.elapsed().as_secs_f64();
    println!(
        "frames of {frame_bytes} bytes: {rate:.0} a second, {:.2} GB/s",
        rate * frame_bytes as f64 / 1e9
    );
}

async fn commits(host: &Host) -> Outcome {
    let (mut journal, _) = host.open_journal("measure").await?;
    for records in [1, 1_000] {
        let (start, commits) = (Instant::now(), 200);
        for _ in 0..commits {
            (0..records).for_each(|_| journal.append(vec![1; 200].into()));
            journal.sync().await?;
        }
        println!(
            "a commit of {records} records of 200 bytes: {:.2?}",
            start.elapsed() / commits
        );
    }
    Ok(())
}
