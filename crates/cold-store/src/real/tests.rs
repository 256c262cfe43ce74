//! An absent store is not an emptied one.

use super::{folder::*, *};
use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpListener},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll},
    thread,
    time::Instant,
};
use tempfile::tempdir;
use tower_service::Service;

fn is_unreachable<T>(outcome: Result<T, Failure>) -> bool {
    matches!(outcome, Err(Failure::Unreachable(_)))
}

#[tokio::test]
async fn a_folder_that_has_gone_is_not_made_again_and_stops_no_start() {
    let data = tempdir().unwrap();
    let path = data.path().join("store");
    assert!(folder(&path, data.path()).is_err());
    fs::create_dir(&path).unwrap();
    let store = folder(&path, data.path()).unwrap();
    store.put_note("note", &1u8).await.unwrap();

    fs::remove_dir_all(&path).unwrap();
    for store in [store, folder(&path, data.path()).unwrap()] {
        assert!(is_unreachable(store.note::<u8>("note").await));
        assert!(is_unreachable(store.put_note("note", &1u8).await));
        assert!(!path.exists());
    }

    fs::create_dir(&path).unwrap();
    let emptied = folder(&path, data.path()).unwrap();
    assert_eq!(emptied.note::<u8>("note").await, Err(Failure::Lost));
}

#[tokio::test]
async fn a_folder_that_is_no_longer_mounted_is_not_filled() {
    let (data, mount) = (tempdir().unwrap(), tempdir().unwrap());
    let note = data.path().join(MOUNT_NOTE);
    let path = mount.path().canonicalize().unwrap();
    fs::write(&note, format!("{0}\n{0}\n", path.display())).unwrap();
    let store = folder(&path, data.path()).unwrap();
    assert!(is_unreachable(store.note::<u8>("note").await));
    assert!(is_unreachable(store.put_note("note", &1u8).await));
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);

    fs::remove_file(note).unwrap();
    store.put_note("note", &1u8).await.unwrap();
}

#[tokio::test]
async fn an_error_of_a_read_is_no_loss_and_a_write_replaces_the_object() {
    let data = tempdir().unwrap();
    let store = folder(data.path(), data.path()).unwrap();
    // A loop of links fails too, and says nothing of the object.
    std::os::unix::fs::symlink("loop", data.path().join("loop")).unwrap();
    assert!(is_unreachable(store.note::<u8>("loop").await));
    store.put_note("loop", &1u8).await.unwrap();
}

#[test]
fn calls_that_hang_keep_only_so_many_threads() {
    let data = tempdir().unwrap();
    // To open a pipe for reading hangs until somebody opens it for writing.
    let pipe = data.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    let store = folder(data.path(), data.path()).unwrap();
    let threads = Arc::new(AtomicUsize::new(0));
    let started = threads.clone();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .on_thread_start(move || _ = started.fetch_add(1, Ordering::Relaxed))
        .build()
        .unwrap();
    runtime.block_on(async {
        for _ in 0..8 * CALLS_MAX {
            let call = tokio::time::timeout(Duration::from_millis(2), store.note::<u8>("pipe"));
            assert!(call.await.is_err());
        }
    });
    let threads = threads.load(Ordering::Relaxed);
    runtime.shutdown_background();
    drop(fs::File::options().read(true).write(true).open(pipe));
    // A call may start a second thread before its first is idle.
    assert!(threads <= 2 * CALLS_MAX, "{threads} threads");
}

/// `answer` is given the lines of a request's head, and gives a status and a body.
fn bucket_that_answers(
    mut answer: impl FnMut(&[String]) -> (u16, &'static str) + Send + 'static,
) -> crate::ColdStore {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", server.local_addr().unwrap());
    thread::spawn(move || {
        for link in server.incoming().map(Result::unwrap) {
            let mut reader = BufReader::new(&link);
            let lines = (&mut reader).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let sent = head
                .iter()
                .find_map(|it| it.strip_prefix("content-length: "));
            reader
                .read_exact(&mut vec![0; sent.map_or(0, |it| it.parse().unwrap())])
                .unwrap();
            let (status, body) = answer(&head);
            let length = body.len();
            write!(&link, "HTTP/1.1 {status} Status\r\netag: tag\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}").unwrap();
        }
    });
    let credentials = Credentials {
        access_key_id: "id".into(),
        secret_access_key: "key".into(),
    };
    bucket(&endpoint, "here", "records", credentials).unwrap()
}

/// Finding 2142. It wants a checksum, which the signature must cover.
#[tokio::test]
async fn a_locked_bucket_takes_our_writes() {
    let store = bucket_that_answers(|head| {
        // That of "text".
        let has_checksum = head.contains(&"content-md5: HLJR7A1WjeapKbUgxK7Y0Q==".into());
        let is_signed = head
            .iter()
            .any(|it| it.contains("SignedHeaders=content-md5;"));
        (if has_checksum && is_signed { 200 } else { 400 }, "")
    });
    store.objects.put("note", "text".into()).await.unwrap();
}

#[tokio::test]
async fn so_does_one_that_knows_none_of_the_newer_checksums() {
    let store = bucket_that_answers(|head| {
        let has_newer = head.iter().any(|it| it.starts_with("x-amz-checksum-"));
        (if has_newer { 400 } else { 200 }, "")
    });
    store.objects.put("note", "text".into()).await.unwrap();
}

#[tokio::test]
async fn so_does_one_that_allows_an_object_one_write_a_second() {
    let mut last_write = None::<Instant>;
    let store = bucket_that_answers(move |_| {
        if last_write.is_some_and(|it| it.elapsed() < Duration::from_secs(1)) {
            return (429, "");
        }
        last_write = Some(Instant::now());
        (200, "")
    });
    for horizon in ["1", "2", "3"] {
        store.objects.put("horizon", horizon.into()).await.unwrap();
    }
}

#[tokio::test]
async fn only_a_missing_key_is_a_lost_object() {
    for (body, is_lost) in [
        ("<Error><Code>NoSuchKey</Code></Error>", true),
        ("<Error><Code>NoSuchBucket</Code></Error>", false),
        ("<html>A proxy's page</html>", false),
    ] {
        let store = bucket_that_answers(move |_| (404, body));
        let outcome = store.note::<u8>("note").await;
        assert_eq!(
            outcome == Err(Failure::Lost),
            is_lost,
            "{body}: {outcome:?}"
        );
    }
}

#[test]
fn a_node_that_has_made_no_call_also_starts_while_its_store_is_away() {
    let (data, store) = (tempdir().unwrap(), tempdir().unwrap());
    fs::create_dir(data.path().join("journal-folder")).unwrap();
    folder(store.path(), data.path()).unwrap();
    fs::remove_dir(store.path()).unwrap();
    folder(store.path(), data.path()).unwrap();
}

/// Every name has these addresses.
#[derive(Clone)]
struct Addresses(Vec<SocketAddr>);

impl<Name> Service<Name> for Addresses {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = std::io::Error;
    type Future = std::future::Ready<Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Name) -> Self::Future {
        std::future::ready(Ok(self.0.clone().into_iter()))
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_name_whose_first_address_drops_packets_is_reached_at_its_next() {
    // A listener whose queue is full answers nothing.
    let dead = tokio::net::TcpSocket::new_v4().unwrap();
    dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let dead = dead.listen(0).unwrap();
    let _queued = std::net::TcpStream::connect(dead.local_addr().unwrap()).unwrap();
    let live = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut addresses = vec![live.local_addr().unwrap(); 8];
    addresses[0] = dead.local_addr().unwrap();
    let call = super::bucket::tcp(Addresses(addresses)).call("http://store.test".parse().unwrap());
    let link = tokio::time::timeout(TIMEOUT, call).await.unwrap().unwrap();
    assert_eq!(
        link.inner().peer_addr().unwrap(),
        live.local_addr().unwrap()
    );
}
