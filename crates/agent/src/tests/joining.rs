//! An agent that has been welcomed, and has no calendar yet.

use super::*;
use bulkhead_client::Error;

#[test]
fn an_agent_whose_key_is_replaced_while_it_joins_ends_so_that_the_new_key_is_fetched() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            // The client opens the journal of its rule once it has been welcomed.
            let machine = exchange.machine(CARRIER);
            let is_welcomed = move || {
                machine
                    .image()
                    .folders
                    .keys()
                    .any(|it| it.starts_with("journal-rule-"))
            };
            let replacing: exchange::Flood = Arc::new(move |_, reply| match reply {
                Reply::Calendar { .. } => {
                    Vec::from_iter(is_welcomed().then_some(Reply::KeyReplaced))
                }
                reply => vec![reply],
            });
            let host = exchange::boot_lied_to(&exchange.machine(CARRIER), vec![replacing]);
            let config = exchange.config(CARRIER);
            let context = AgentContext::open(host.clone(), config, None)
                .await
                .unwrap();
            let attending = context.attend(Focus::OWN, Duty::Standing);
            let outcome = host.timeout(TIMEOUT, attending).await;
            let Err(error) = outcome.expect("the agent hangs with its old key");
            assert!(
                matches!(error.downcast_ref(), Some(Error::KeyReplaced)),
                "{error:#}"
            );
        });
}
