//! Terms that are saved with a posting stand, whatever becomes of their poster's disk.

use crate::{exchange::*, test};
use bulkhead_client::{Ending, Error, Fate, Focus, Post};
use bulkhead_protocol::bidder::Reply;
use serde_json::json;
use std::{sync::Arc, time::Duration};

/// Two sheets with the same terms are equivocation, and neither counts. The posting is sent only
/// once here, so its auction would run without them.
#[test]
fn a_poster_that_lost_its_disk_between_terms_and_posting_does_not_void_its_terms() {
    test(|exchange| async move {
        let mut post = Post::new(7, vec![SHIPPER.to_word(), 100]);
        post.version = Some(1);
        let reserve = json!({"reserve": 500, "max_transit": 9});
        post.inputs.insert(0, reserve);

        let deaf: Lie = Arc::new(|_, reply| (!matches!(reply, Reply::Receipt(_))).then_some(reply));
        let before = exchange.client_hearing(SHIPPER, deaf).await;
        let posting = before.post(WINDOW, vec![post.clone()]);
        let host = exchange.world.host();
        let outcome = host.timeout(Duration::from_secs(5), posting).await;
        assert!(outcome.is_none());
        exchange.machine(SHIPPER).wipe();
        drop(before);

        let after = exchange.client(SHIPPER).await;
        let tickets = match after.post(WINDOW, vec![post.clone()]).await {
            Err(Error::Orders(_)) => {
                post.version = Some(2);
                after.post(WINDOW, vec![post]).await
            }
            outcome => outcome,
        };
        let ticket = tickets.unwrap().remove(0);
        assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);

        exchange.admin.close(WINDOW).await;
        let carrier = exchange.client(CARRIER).await;
        carrier.await_postings(NEXT.round).await;
        let mut tickets = carrier.submit(NEXT, vec![offer(0, 400)]).await.unwrap();
        assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
        exchange.admin.close(NEXT).await;
        let published = carrier.results(NEXT, &Focus::OWN).await.unwrap();
        assert_eq!(published.results[0].blamed, []);
        let Ending::Result { private, .. } = &published.results[0].ending else {
            panic!("the auction was aborted");
        };
        assert_eq!(json!(private), json!({"price": 500, "transit": 1}));
    });
}
