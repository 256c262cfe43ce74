//! Two cheaters that try to make every view fail but their own, in which they order only their own
//! entries.
//!
//! The log then goes on finalizing blocks, and no seal ever gets into one.

use crate::{
    all_but,
    cluster::{Cluster, SIZE, key, roster},
    millis, simulate,
};
use bulkhead_consensus::{Channel, Heartbeat, LogMessage, View};
use bulkhead_primitives::Digest;
use bulkhead_simulator::LinkConditions;
use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::{scheme::ed25519::Scheme, types},
    types::{Epoch, Round, View as EngineView},
};
use commonware_cryptography::{Signer, blake3, ed25519};
use commonware_utils::ordered::Set;
use std::time::Duration;

type Certificate = types::Certificate<Scheme, blake3::Digest>;
type Vote = types::Vote<Scheme, blake3::Digest>;

/// Apart, so that at most three honest operators lead in a row.
const CENSORS: [usize; 2] = [0, 3];

fn signer(operator: usize) -> Scheme {
    let private = |index| ed25519::PrivateKey::decode(Copying(key(index).expose_seed())).unwrap();
    let participants = Set::from_iter_dedup((0..SIZE).map(|index| private(index).public_key()));
    let namespace = Digest::of("log votes", roster().genesis());
    Scheme::signer(&namespace.0, participants, private(operator)).unwrap()
}

fn is_led_by_a_censor(view: View) -> bool {
    CENSORS.contains(&(view as usize % SIZE))
}

fn backs_an_honest_block(message: &LogMessage) -> bool {
    let view = match message {
        LogMessage::Engine(_, Channel::Votes, frame) => match Vote::decode(frame.clone()) {
            Ok(Vote::Notarize(vote)) => vote.view(),
            _ => return false,
        },
        LogMessage::Engine(_, Channel::Certificates, frame) => {
            match Certificate::decode_cfg(frame.clone(), &SIZE) {
                Ok(Certificate::Notarization(notarization)) => notarization.view(),
                _ => return false,
            }
        }
        _ => return false,
    };
    !is_led_by_a_censor(view.get())
}

/// The censors vote against each honest leader's view before it begins, and neither vote for its
/// block nor build on it. The one that `feigns_absence` also says in its heartbeats that it does
/// not vote.
fn censor(cluster: &Cluster, feigns_absence: Option<usize>) {
    let signers: Vec<Scheme> = (0..SIZE).map(signer).collect();
    cluster.rewrite(move |from, to, sent| match sent {
        LogMessage::Entry { .. } if CENSORS.contains(&from) || CENSORS.contains(&to) => Vec::new(),
        _ if CENSORS.contains(&to) && backs_an_honest_block(&sent) => Vec::new(),
        LogMessage::Heartbeat(heartbeat) if feigns_absence == Some(from) => {
            vec![LogMessage::Heartbeat(Heartbeat {
                view: None,
                ..heartbeat
            })]
        }
        LogMessage::Engine(epoch, Channel::Votes, ref frame) if CENSORS.contains(&from) => {
            let view = Vote::decode(frame.clone()).unwrap().view().get();
            let mut messages = Vec::new();
            for view in [view, view + 1] {
                if !is_led_by_a_censor(view) {
                    let round = Round::new(Epoch::new(0), EngineView::new(view));
                    let vote =
                        types::Nullify::sign::<blake3::Digest>(&signers[from], round).unwrap();
                    messages.push(LogMessage::Engine(
                        epoch,
                        Channel::Votes,
                        Vote::Nullify(vote).encode(),
                    ));
                }
            }
            if is_led_by_a_censor(view) {
                messages.push(sent);
            }
            messages
        }
        _ => vec![sent],
    });
}

/// The longest that the honest operators wait for their entries, in several tries, while the
/// censors keep busy.
async fn longest_wait(cluster: &Cluster) -> Duration {
    let keep_busy = async {
        for number in 0..1000 {
            for censor in CENSORS {
                cluster.submit(censor, format!("rubbish {number} from {censor}"));
            }
            cluster.world.sleep(millis(20)).await;
        }
    };
    let order = async {
        cluster.world.sleep(millis(1000)).await;
        let mut longest = Duration::ZERO;
        for _ in 0..3 {
            longest = longest.max(cluster.order(&all_but(&CENSORS)).await);
        }
        longest
    };
    tokio::select! {
        biased;
        longest = order => longest,
        () = keep_busy => panic!("the honest are shut out, with the log at view {}", cluster.status(1).tip),
    }
}

#[test]
fn a_cheater_that_both_gives_up_and_says_that_it_is_away_counts_once() {
    simulate(2, async |cluster| {
        cluster.world.set_weather(LinkConditions {
            delay: millis(30)..millis(31),
            ..LinkConditions::CALM
        });
        cluster.world.sleep(millis(3000)).await;
        censor(&cluster, Some(CENSORS[1]));
        // Two views of the censors' and one of our own, at four hops each.
        let wait = longest_wait(&cluster).await;
        assert!(wait < 12 * millis(31), "{wait:?}");
    });
}

/// Three honest operators measure their timeout by the censors, and then need the votes of the
/// distant two.
#[test]
fn cheaters_that_are_nearby_cannot_keep_the_timeout_short_with_blocks_of_their_own() {
    simulate(2, async |cluster| {
        for distant in [5, 6] {
            let far = LinkConditions {
                delay: millis(100)..millis(101),
                ..LinkConditions::CALM
            };
            cluster.machine(distant).set_weather(Some(far));
        }
        cluster.world.sleep(millis(3000)).await;
        censor(&cluster, None);
        let wait = longest_wait(&cluster).await;
        assert!(wait < millis(5000), "{wait:?}");
    });
}

/// Finding 1477. Cheaters can always withhold their votes, so the measure is two that are silent.
#[test]
#[should_panic(expected = "nearby cheaters slow the log more than their silence would")]
fn cheaters_that_are_nearby_cost_no_more_than_their_silence() {
    simulate(1, async |cluster| {
        for distant in [5, 6] {
            let far = LinkConditions {
                delay: millis(100)..millis(101),
                ..LinkConditions::CALM
            };
            cluster.machine(distant).set_weather(Some(far));
        }
        cluster.world.sleep(millis(3000)).await;
        censor(&cluster, None);
        let cheated = longest_wait(&cluster).await;
        cluster.rewrite(|from, _, sent| Vec::from_iter((!CENSORS.contains(&from)).then_some(sent)));
        cluster.world.sleep(millis(5000)).await;
        let silent = longest_wait(&cluster).await;
        assert!(
            cheated < silent + millis(101),
            "nearby cheaters slow the log more than their silence would: {cheated:?} against {silent:?}"
        );
    });
}
