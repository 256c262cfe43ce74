use super::*;
use bulkhead_primitives::SecretKey;
use bulkhead_simulator::Simulation;

const OURS: Digest = Digest([1; 32]);
const THEIRS: Digest = Digest([2; 32]);

fn key(operator: u8) -> PublicKey {
    SecretKey::from_seed(&[operator; 32]).public().clone()
}

async fn open(host: &Host) -> Result<OwnFolder, Error> {
    OwnFolder::open(host, Owner::worker(&key(0))).await
}

#[test]
fn no_node_starts_on_an_empty_disk_or_writes_to_it() {
    Simulation::new(0).run(async |world| {
        let machine = world.machine("a");
        assert!(matches!(open(&machine.boot()).await, Err(Error::Empty)));
        assert!(machine.image().folders.is_empty());
    });
}

#[test]
fn a_folder_stays_its_clusters_and_its_owners_even_if_it_is_admitted_again() {
    Simulation::new(0).run(async |world| {
        let host = world.machine("a").boot();
        admit(&host, Some(1)).await.unwrap();
        open(&host).await.unwrap().join(OURS).await.unwrap();
        for _ in 0..2 {
            let mut folder = open(&host).await.unwrap();
            let joined = folder.join(THEIRS).await;
            assert!(matches!(joined, Err(Error::OtherCluster { .. })));
            folder.join(OURS).await.unwrap();
            for stranger in [Owner::control(&key(0)), Owner::worker(&key(1))] {
                let opened = OwnFolder::open(&host, stranger).await;
                assert!(matches!(opened, Err(Error::OtherOwner)));
            }
            admit(&host, None).await.unwrap();
        }
    });
}

#[test]
fn a_retired_folder_with_a_flipped_bit_does_not_come_back() {
    Simulation::new(0).run(async |world| {
        let machine = world.machine("a");
        let host = machine.boot();
        admit(&host, Some(1)).await.unwrap();
        open(&host).await.unwrap().retire(2).await;
        assert!(machine.flip_a_bit(JOURNAL, &mut world.rng()));
        let damaged = machine.image();
        let host = machine.boot();
        assert!(admit_if_empty(&host).await.is_err());
        assert!(matches!(open(&host).await, Err(Error::Disk(error)) if error.is_damage));
        assert!(machine.image().folders == damaged.folders);
    });
}

#[test]
fn data_without_a_record_of_its_folder_is_not_taken_for_a_new_folder() {
    Simulation::new(0).run(async |world| {
        let host = world.machine("a").boot();
        host.open_journal("record-d0-r0-s0-0").await.unwrap();
        assert!(matches!(admit(&host, Some(1)).await, Err(Error::Damaged)));
    });
}

#[test]
fn a_folder_of_another_format_is_refused_and_not_called_damaged() {
    let record = (FORMAT + 1).to_le_bytes();
    assert!(matches!(decode(&record), Err(Error::OtherFormat(_))));
}

#[test]
fn a_workers_folder_takes_a_siblings_seat_only_if_it_is_admitted_for_that() {
    Simulation::new(0).run(async |world| {
        let host = world.machine("a").boot();
        let [first, second, siblings] = [3, 4, 5].map(|byte| Digest([byte; 32]));
        let id = admit(&host, Some(2)).await.unwrap().id;
        let ours = Some(Folder { generation: 2, id });
        let other = |generation| {
            let id = [9; 16];
            Some(Folder { generation, id })
        };
        let role = async |seat, holder| open(&host).await?.learn_worker_holder(seat, holder).await;

        assert!(matches!(role(first, ours).await, Ok(Role::Holder(_))));
        for generation in 1..=3 {
            let misplaced = role(siblings, other(generation)).await;
            assert!(matches!(misplaced, Err(Error::OtherSeat { .. })));
        }
        // It moves to a new address, and is replaced there.
        assert!(matches!(role(second, None).await, Ok(Role::Claimant(_))));
        assert!(matches!(role(second, ours).await, Ok(Role::Holder(_))));
        let replaced = role(second, other(3)).await;
        assert!(matches!(replaced, Err(Error::Retired { by: 3 })));

        admit(&host, Some(2)).await.unwrap();
        let admitted = role(siblings, other(1)).await;
        assert!(matches!(admitted, Ok(Role::Claimant(_))));
    });
}

#[test]
fn a_replacement_that_first_starts_in_a_siblings_place_does_not_take_that_seat() {
    Simulation::new(0).run(async |world| {
        let host = world.machine("a").boot();
        let [own, siblings] = [3, 4].map(|byte| Digest([byte; 32]));
        admit_for(&host, Some(2), Some(own)).await.unwrap();
        let holder = Some(Folder {
            generation: 1,
            id: [9; 16],
        });
        let role = async |seat| open(&host).await?.learn_worker_holder(seat, holder).await;

        assert!(matches!(role(siblings).await, Err(Error::OtherSeat { .. })));
        assert!(matches!(role(own).await, Ok(Role::Claimant(_))));
    });
}

#[test]
fn nor_does_it_take_the_control_nodes() {
    Simulation::new(0).run(async |world| {
        let host = world.machine("a").boot();
        let seat = Digest([3; 32]);
        admit_for(&host, Some(2), Some(seat)).await.unwrap();
        let as_control = OwnFolder::open(&host, Owner::control(&key(0))).await;
        assert!(matches!(as_control, Err(Error::OtherOwner)));
        assert!(open(&host).await.is_ok());
    });
}
