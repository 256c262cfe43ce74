//! An agent whose own clock is wrong.

use super::*;
use bulkhead_primitives::Time;

#[test]
fn the_round_and_its_close_go_by_the_operators_time_whatever_two_cheaters_tell() {
    for lie in [Time::default(), Time::NEVER] {
        Simulation::new(1)
            .time_limit(Duration::from_secs(600))
            .run(|world| async {
                let exchange = Exchange::open(world).await;
                let period = Duration::from_secs(120);
                let close = exchange.world.now() + period;
                let change = Change::Reschedule {
                    deployment: 0,
                    schedule: Schedule {
                        round: 0,
                        close,
                        period,
                    },
                };
                exchange.admin.change(change).await.unwrap();
                let lying: exchange::Flood = Arc::new(move |operator, reply| match reply {
                    Reply::Clock { question, .. } if operator.0 < 2 => vec![Reply::Clock {
                        question,
                        time: lie,
                    }],
                    reply => vec![reply],
                });
                let machine = exchange.machine(CARRIER);
                let host = exchange::boot_lied_to(&machine, vec![lying]);
                let context = launch_on(host, &exchange).await;
                for skew_millis in [130_000, -130_000, 0] {
                    machine.set_skew_millis(skew_millis);
                    exchange.world.sleep(Duration::from_secs(5)).await;
                    let window = &json!(context.status(None))["window"];
                    let left_ms = close.since(exchange.world.now()).as_millis() as u64;
                    let error_ms = window["closes_in_ms"].as_u64().unwrap().abs_diff(left_ms);
                    assert!(window["round"] == 0 && error_ms < 1_000, "{window}");
                }
            });
    }
}

#[test]
fn a_late_answer_to_an_earlier_question_does_not_set_the_clock() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let answers = parking_lot::Mutex::new(std::collections::BTreeMap::new());
            let delaying: exchange::Flood = Arc::new(move |operator, reply| match reply {
                Reply::Clock { .. } => {
                    let mut answers = answers.lock();
                    let own: &mut Vec<Reply> = answers.entry(operator).or_default();
                    own.push(reply.clone());
                    // The second question first gets the answer to the first.
                    vec![if own.len() == 2 {
                        own[0].clone()
                    } else {
                        reply
                    }]
                }
                reply => vec![reply],
            });
            let host = exchange::boot_lied_to(&exchange.machine(CARRIER), vec![delaying]);
            let context = launch_on(host, &exchange).await;
            let client = &context.bidder().await.ok().unwrap().client;
            exchange.world.sleep(Duration::from_secs(20)).await;
            client.set_clock().await;
            let lag = exchange.world.now().since(client.exchange_time());
            assert!(lag < Duration::from_secs(1), "it is {lag:?} behind");
        });
}
