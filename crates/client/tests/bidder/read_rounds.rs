//! Finding 175. The sheets of a round whose results are marked as read can still be asked about.

use crate::{A_WHILE, deaf_to_receipts, exchange::*, test};
use bulkhead_client::{Client, Fate, Focus};
use bulkhead_protocol::sheet::Refusal;

async fn read_results(client: &Client) {
    let published = client.results(WINDOW, &Focus::OWN).await.unwrap();
    client.mark_read(&published.head.statement).await.unwrap();
}

/// In order of auction. Each sheet must have its value.
async fn fates(client: &Client) -> Vec<Option<Fate>> {
    let mut sheets = client.sheets(0).await.unwrap();
    sheets.sort_by_key(|it| it.sheet.sheet.header.bids[0].auction);
    assert!(sheets.iter().all(|it| it.sheet.values[0].is_some()));
    sheets.iter().map(|it| it.fate).collect()
}

#[test]
fn a_saved_sheet_is_still_shown() {
    test(|exchange| async move {
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
        exchange.admin.close(WINDOW).await;
        read_results(&carrier).await;
        assert_eq!(fates(&carrier).await, [Some(Fate::Saved)]);
    });
}

#[test]
fn sheets_that_were_pending_get_their_fates_after_a_restart() {
    test(|exchange| async move {
        let carrier = exchange.client_hearing(CARRIER, deaf_to_receipts()).await;
        carrier.submit(WINDOW, vec![offer(0, 400)]).await.unwrap();
        carrier.get_ready(0, &[1]).await;
        exchange.world.sleep(A_WHILE).await;
        exchange.admin.close(WINDOW).await;
        let published = carrier.results(WINDOW, &Focus::OWN).await.unwrap();
        // This one is on the disk, and the process ends before it has any answer.
        carrier.submit(WINDOW, vec![offer(1, 400)]).await.unwrap();
        carrier.mark_read(&published.head.statement).await.unwrap();

        let restarted = exchange.client(CARRIER).await;
        assert_eq!(fates(&restarted).await, [None, None]);
        exchange.world.sleep(A_WHILE).await;
        let expected = [Some(Fate::Saved), Some(Fate::Refused(Refusal::Late))];
        assert_eq!(fates(&restarted).await, expected);
        restarted.flush().await.unwrap();
        assert_eq!(fates(&exchange.client(CARRIER).await).await, expected);
    });
}
