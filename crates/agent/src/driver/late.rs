//! Events that the folder learns of when its readers are past their place, or that have none in this market's record.

use super::Bidder;
use crate::{
    model::{
        events::{self, Event},
        history::{Reading, Summary},
        page::{self, Page},
        state::{Change, State},
    },
    store::Shelf,
};
use anyhow::Result;

impl Bidder {
    /// Puts events after all that any reader can have been given, in one step with the note that they are there.
    pub(super) async fn tell_late(
        &self,
        events: Vec<Event>,
        note: impl Fn() -> Change,
    ) -> Result<()> {
        if events.is_empty() {
            return self.store.make(note()).await;
        }
        let _alone = self.telling_late.lock().await;
        let place = |state: &State| {
            let awaited = Page::listing(self.awaited.borrow().round);
            Page::late_after(state.market.history.end().max(awaited.start()))
        };
        let mut is_told = false;
        while !is_told {
            let page = place(&self.store.state());
            // That listing's own events have lower ids.
            let round = page::round_at(page.start());
            self.under(round).await?.await_own_loads(round).await;
            let events = events::number(page, events.clone())?;
            self.keep(Shelf::Events, page, &events).await?;
            let reading = Reading {
                pages: vec![(page, Summary::of(&events))],
                ..Reading::default()
            };
            let telling = self.store.change(|state| {
                is_told = place(state) == page;
                let changes = vec![Change::Read(reading), note()];
                anyhow::Ok(if is_told { changes } else { Vec::new() })
            });
            telling.await?;
        }
        Ok(())
    }
}
