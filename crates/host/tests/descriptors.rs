//! A process that is out of file descriptors. The limit is the whole process's, so this test is
//! alone in its file.

use bulkhead_host::{Limits, LinkKind, Runtime, Threads};
use bulkhead_primitives::SecretKey;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::{fs::File, net::TcpStream, time::Duration};

const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 1024,
    queue_bytes: 1024,
};

#[test]
fn running_out_of_descriptors_costs_time_and_stops_neither_the_disk_nor_a_listener() {
    let folder = tempfile::tempdir().unwrap();
    let runtime = Runtime::new(Threads { light: 2, heavy: 1 }).unwrap();
    let host = runtime.host(folder.path());
    let key = SecretKey::from_seed(&[0; 32]);
    runtime.block_on(async {
        let (mut open_already, _) = host.open_journal("old").await.unwrap();
        let mut listener = host.listen("127.0.0.1:0", &key).await.unwrap();
        let address = listener.address();
        let _not_accepted_yet = TcpStream::connect(&address).unwrap();

        setrlimit(
            Resource::Nofile,
            Rlimit {
                current: Some(128),
                ..getrlimit(Resource::Nofile)
            },
        )
        .unwrap();
        let hoard: Vec<File> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
        let accepting = host.spawn(async move { listener.accept().await });
        let disk = host.clone();
        let opening = host.spawn(async move { disk.open_journal("new").await.map(drop) });
        open_already.append("a sheet".into());
        open_already.sync().await.unwrap();
        host.sleep(Duration::from_millis(200)).await;
        assert!(!opening.is_finished(), "it gave up");

        drop(hoard);
        opening.await.unwrap();
        let (near, far) = tokio::join!(
            host.connect(&address, &key, key.public(), LIMITS),
            accepting
        );
        assert_eq!(near.unwrap().peer, *far.peer());
    });
}
