//! Default quotas stay defaults when the deployment changes.

use super::*;

fn with_carriers(count: u32) -> Ledger {
    let (mut ledger, _) = deployed("lane");
    admit(&mut ledger, &carriers(0..count), QuotaOptions::default());
    ledger
}

fn carriers(numbers: std::ops::Range<u32>) -> Vec<Party> {
    numbers.map(|number| Party { role: 0, number }).collect()
}

fn add_memory(ledger: &mut Ledger) {
    let deployment = &ledger.deployments()[1];
    let memory_bytes = deployment.capacity().memory_bytes + (1 << 30);
    let capacity = Some(resized(deployment, Some(memory_bytes), None).unwrap());
    enact(
        ledger,
        Change::Limit {
            deployment: 1,
            capacity,
            roles: Vec::new(),
            quotas: Vec::new(),
        },
    );
}

fn add_shard(ledger: &mut Ledger) {
    let deployment = &ledger.deployments()[1];
    let changed = deployment.resharded(2, deployment.capacity());
    let capacity = resized(&changed, None, None).unwrap();
    enact(
        ledger,
        Change::Reshard {
            deployment: 1,
            shards: 2,
            capacity,
        },
    );
}

fn revoke_the_65th(ledger: &mut Ledger) {
    let party = Party {
        role: 0,
        number: 64,
    };
    enact(
        ledger,
        Change::Revoke {
            deployment: 1,
            party,
        },
    );
}

fn after_each_change() -> impl Iterator<Item = (usize, Ledger)> {
    let histories: [&[fn(&mut Ledger)]; 5] = [
        &[add_memory],
        &[add_shard],
        &[revoke_the_65th],
        &[add_memory, add_memory],
        &[add_memory, add_shard, revoke_the_65th],
    ];
    let after = |changes: &[fn(&mut Ledger)]| {
        let mut ledger = with_carriers(65);
        changes.iter().for_each(|change| change(&mut ledger));
        ledger
    };
    histories.into_iter().map(after).enumerate()
}

/// A carrier's quota under `freight` as the new version, and the default there.
fn under_successor(ledger: &Ledger, number: u32) -> (Quota, Quota) {
    let (new, fitting) = under_new_version(ledger, &source_of("freight"));
    fitting.unwrap();
    let quotas = new.quotas(new.first_future_round());
    let members = Vec::from_iter(quotas.keys().copied());
    let default = Windows::of(&new).unwrap().default_quotas(&members)[&0];
    (quotas[&Party { role: 0, number }], default)
}

#[test]
fn an_earlier_default_follows_a_successors_capacity() {
    for (history, ledger) in after_each_change() {
        let (quota, default) = under_successor(&ledger, 0);
        assert_eq!(quota, default, "history {history}");
    }
}

#[test]
fn an_earlier_default_is_cut_anew_and_a_chosen_quota_is_not() {
    for (history, mut ledger) in after_each_change() {
        let chosen = QuotaOptions {
            bids: Some(500),
            ..QuotaOptions::default()
        };
        let party = carriers(0..1)[0];
        let quota = chosen.or(ledger.deployments()[1].quotas(2)[&party]);
        enact(
            &mut ledger,
            Change::Limit {
                deployment: 1,
                capacity: None,
                roles: Vec::new(),
                quotas: vec![(party, quota)],
            },
        );
        admit(&mut ledger, &carriers(100..200), QuotaOptions::default());
        let mut quotas = ledger.deployments()[1].quotas(2);
        assert_eq!(quotas.remove(&party), Some(quota));
        assert_eq!(
            BTreeSet::from_iter(quotas.values()).len(),
            1,
            "history {history}"
        );
        let (new, _) = under_new_version(&ledger, &source_of("freight"));
        assert_eq!(new.quotas(2)[&party], quota);
    }
}

#[test]
fn earlier_defaults_leave_new_room_to_those_for_whom_it_was_made() {
    let mut ledger = with_carriers(40);
    add_memory(&mut ledger);
    let planned = plan(
        &ledger.deployments()[1],
        &carriers(40..41),
        QuotaOptions::default(),
    );
    assert_eq!(planned.unwrap().room.lowered, []);
}

#[test]
fn a_default_that_was_given_between_two_changes_of_memory_follows_a_successor() {
    let mut ledger = with_carriers(40);
    add_memory(&mut ledger);
    admit(&mut ledger, &carriers(40..41), QuotaOptions::default());
    add_memory(&mut ledger);
    let (quota, default) = under_successor(&ledger, 40);
    assert_eq!(quota, default, "a default quota passes for a chosen one");
}

#[test]
fn a_quota_that_was_chosen_to_equal_the_default_stays() {
    let mut ledger = with_carriers(40);
    let party = carriers(0..1)[0];
    let default = ledger.deployments()[1].quotas(2)[&party];
    let chosen = QuotaOptions {
        bids: Some(default.bids),
        ..QuotaOptions::default()
    };
    let quotas = vec![(party, chosen.or(default))];
    enact(
        &mut ledger,
        Change::Limit {
            deployment: 1,
            capacity: None,
            roles: Vec::new(),
            quotas,
        },
    );
    let planned = plan(
        &ledger.deployments()[1],
        &carriers(100..200),
        QuotaOptions::default(),
    );
    let lowered = planned.unwrap().room.lowered;
    assert!(lowered.len() == 39 && lowered.iter().all(|(it, _)| *it != party));
}
