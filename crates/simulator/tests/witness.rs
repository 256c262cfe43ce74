//! An attestation outlasts a kill, and nothing that could lose a synced record.

use bulkhead_host::Host;
use bulkhead_primitives::SecretKey;
use bulkhead_simulator::{DiskImage, Machine, Simulation};

async fn start(machine: &Machine) -> Host {
    let host = machine.boot();
    let key = SecretKey::from_seed(&[1; 32]);
    host.call_witness(&key, "node", |_| true).await.unwrap();
    host.note_start().await.unwrap();
    host
}

async fn append(host: &Host, name: &str, record: &'static str) {
    let (mut journal, _) = host.open_journal(name).await.unwrap();
    journal.append(record.into());
    journal.sync().await.unwrap();
}

/// Starts a process that opens every journal, and says whether it finds the attestation.
async fn is_attested(machine: &Machine) -> bool {
    let host = start(machine).await;
    for name in host.journals().await.unwrap() {
        host.open_journal(&name).await.unwrap();
    }
    let is_attested = host.attested("all") == Some(7);
    machine.kill();
    is_attested
}

/// Gives `fault` a running process, and a backup from before its last changes.
fn outlasts(fault: impl AsyncFnOnce(&Machine, Host, DiskImage)) -> bool {
    Simulation::new(0).run(async |world| {
        let machine = world.machine("a");
        let host = start(&machine).await;
        append(&host, "bids", "first").await;
        append(&host, "spent", "first").await;
        host.attest("all", 7);
        host.attest("all", 8);
        let backup = machine.image();
        host.destroy_journal("spent").await.unwrap();
        append(&host, "bids", "second").await;
        append(&host, "votes", "first").await;
        fault(&machine, host, backup).await;
        machine.kill();
        let is_kept = is_attested(&machine).await;
        assert_eq!(is_attested(&machine).await, is_kept);
        is_kept
    })
}

#[test]
fn an_attestation_outlasts_a_kill_and_not_a_reboot() {
    assert!(outlasts(async |_, _, _| ()));
    assert!(!outlasts(async |machine, _, _| machine.crash()));
}

#[test]
fn it_outlasts_a_kill_at_any_moment() {
    for seed in 0..100 {
        Simulation::new(seed).run(async |world| {
            let machine = world.machine("a");
            let host = start(&machine).await;
            host.attest("all", 7);
            let writer = host.clone();
            let writing = async move {
                loop {
                    append(&writer, "bids", "one").await;
                    append(&writer, "bids", "another").await;
                    writer.destroy_journal("bids").await.unwrap();
                }
            };
            host.spawn(writing).detach();
            let moment = std::time::Duration::from_micros(200 * seed);
            world.sleep(moment).await;
            machine.kill();
            assert!(is_attested(&machine).await, "seed {seed}");
        });
    }
}

#[test]
fn any_one_journal_from_a_backup_withdraws_it() {
    for name in ["journal-bids", "journal-spent", "journal-votes"] {
        let is_kept = outlasts(async |machine, _, mut backup| {
            let mut disk = machine.image();
            match backup.folders.remove(name) {
                Some(old) => disk.folders.insert(name.into(), old),
                None => disk.folders.remove(name),
            };
            machine.restore_without_reboot(&disk);
        });
        assert!(!is_kept, "{name}");
    }
}

#[test]
fn so_do_as_many_records_that_are_not_the_same() {
    let is_kept = outlasts(async |machine, _, _| {
        machine.kill();
        let unwatched = machine.boot();
        unwatched.destroy_journal("bids").await.unwrap();
        append(&unwatched, "bids", "first").await;
        append(&unwatched, "bids", "other").await;
    });
    assert!(!is_kept);
}

#[test]
fn a_sync_that_failed_is_not_counted() {
    let is_kept = outlasts(async |machine, host, _| {
        let (mut journal, _) = host.open_journal("bids").await.unwrap();
        let before = machine.image();
        machine.set_syncs_failing(true);
        journal.append("third".into());
        journal.sync().await.unwrap_err();
        machine.set_syncs_failing(false);
        machine.restore_without_reboot(&before);
    });
    assert!(is_kept);
}

/// The disk may have lost anything that was written there.
#[test]
fn it_does_not_outlast_a_start_on_another_machine() {
    Simulation::new(0).run(async |world| {
        let [first, second] = ["a", "b"].map(|name| world.machine(name));
        let host = start(&first).await;
        append(&host, "bids", "first").await;
        host.attest("all", 7);
        first.kill();

        second.restore(&first.image());
        let host = start(&second).await;
        append(&host, "bids", "second").await;
        let backup = second.image();
        append(&host, "bids", "third").await;

        first.restore_without_reboot(&backup);
        assert!(!is_attested(&first).await);
    });
}
