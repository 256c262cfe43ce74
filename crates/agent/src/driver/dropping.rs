//! A drop that no quota can refuse.
//!
//! A drop is a sealed `false`, so that nobody sees it before the close. Operators therefore count it as a bid. If the
//! quota has no room for that, the confirmation is withdrawn instead. No answer drops too, but everybody can see it.

use crate::model::confirming::Confirming;
use bulkhead_client::{Client, Error, Order, RequestName, Ticket};
use bulkhead_host::Host;
use bulkhead_primitives::{Window, codec};
use bulkhead_protocol::{sheet::Refusal, timing};
use std::time::Duration;

/// A drop that is not answered by then stays pending, like any other bid in an outage.
const OBJECTION_PATIENCE: Duration = Duration::from_secs(5);

pub fn are_drops(client: &Client, orders: &[Order]) -> bool {
    let answer = Confirming::of(client.engine().interface()).map(|it| it.input);
    let is_drop = |it: &Order| Some(it.input) == answer && it.value == Some(false.into());
    orders.iter().all(is_drop)
}

/// As [`Client::submit_named`] under [`Client::unless_unanswered`], for any orders by hand.
pub async fn submit(
    host: &Host,
    client: &Client,
    window: Window,
    name: Option<RequestName>,
    orders: Vec<Order>,
    patience: Duration,
) -> Result<Vec<Ticket>, Error> {
    let sign = |name, orders| {
        client.unless_unanswered(patience, client.submit_named(window, name, orders))
    };
    if !are_drops(client, &orders) {
        return sign(name, orders).await;
    }
    let withdrawal = |it: &Order| Order { value: None, ..*it };
    let withdrawals = orders.iter().map(withdrawal).collect();
    // A drop that was signed has used up the request's name.
    let second_name = name.map(|it| RequestName::new(codec::encode(&it)));
    if let Some(name) = second_name
        && client.tickets_named(window, name).await?.is_some()
    {
        return sign(second_name, withdrawals).await;
    }
    match sign(name, orders).await {
        // If anything but the quota is wrong with them, the same goes for the withdrawals.
        Err(Error::Orders(_) | Error::NameTaken) => sign(name, withdrawals).await,
        Ok(tickets) if meets_objection(host, client, window, &tickets).await? => {
            sign(second_name, withdrawals).await
        }
        outcome => outcome,
    }
}

async fn meets_objection(
    host: &Host,
    client: &Client,
    window: Window,
    tickets: &[Ticket],
) -> Result<bool, Error> {
    let give_up = host.now() + OBJECTION_PATIENCE;
    client.flush().await?;
    loop {
        let mut sheets = client.sheets(window.round).await?;
        sheets.retain(|it| tickets.iter().any(|ticket| ticket.sheet == it.sheet.id));
        if sheets
            .iter()
            .any(|it| it.fate.is_none() && it.objection.is_some_and(Refusal::is_objection))
        {
            return Ok(true);
        }
        if sheets.iter().all(|it| it.fate.is_some()) || host.now() >= give_up {
            return Ok(false);
        }
        host.sleep(timing::BACKOFF_MIN).await;
    }
}
