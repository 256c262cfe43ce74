//! An administrator that reads the log from afar.

use crate::test;
use bulkhead_client::LogSource;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::log::Question;
use std::time::Duration;

/// Finding 303. Each repeat of a question is answered with a whole page.
#[test]
fn it_does_not_ask_again_while_an_answer_is_on_its_way() {
    test(|exchange| async move {
        let (world, admin) = (&exchange.world, &exchange.admin);
        let sent_for_a_question = async || {
            let before = world.host().sent_bytes();
            admin.ask_about_log(OperatorId(0), Question::Genesis).await;
            world.sleep(Duration::from_secs(5)).await;
            world.host().sent_bytes() - before
        };
        world.sleep(Duration::from_secs(5)).await;
        let near_bytes = sent_for_a_question().await;
        assert!(near_bytes > 0);
        world.set_distances(|_, to| Duration::from_secs((to == "outside").into()));
        let far_bytes = sent_for_a_question().await;
        assert_eq!(
            far_bytes, near_bytes,
            "a question about the log was repeated"
        );
    });
}
