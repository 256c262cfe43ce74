//! Fetches a snapshot from the operators, trusting none of them.

use bulkhead_client::LogSource;
use bulkhead_primitives::Roster;
use bulkhead_protocol::{
    genesis::Genesis,
    log::{Answer, Question},
    snapshot::{Download, Image, SnapshotId, Summary},
    timing,
};
use futures::{StreamExt, stream::FuturesUnordered};

/// The latest snapshot that a quorum knows of. `None` if there is none yet.
///
/// Any certified one would be safe, since the log after it is read too. But a cheater's could be
/// years old.
pub(crate) async fn latest(source: &impl LogSource, roster: &Roster) -> Option<(Summary, Image)> {
    let enough = crate::log::enough(source, roster);
    loop {
        let ask = |operator| source.ask_about_log(operator, Question::Snapshot);
        let asking: FuturesUnordered<_> = source.log_operators().into_iter().map(ask).collect();
        let mut summaries = Vec::new();
        for answer in asking.take(enough).collect::<Vec<_>>().await {
            // With fewer signatures, cheaters could give us a ledger of their own making.
            if let Answer::Snapshot(Some(summary)) = answer
                && !summaries.contains(&summary.statement)
                && summary.verify(&roster.with_only(source.latest_keys())?)
            {
                summaries.push(summary.statement);
            }
        }
        let summary = summaries.into_iter().max_by_key(|it| it.serial)?;
        if let Some(image) = download(source, enough, summary.image).await {
            return Some((summary, image));
        }
        source.host().sleep(timing::HEDGE).await;
    }
}

/// The image that a genesis names, if it names one.
pub(crate) async fn starting(source: &impl LogSource, genesis: &Genesis) -> Option<Image> {
    let id = genesis.start()?;
    let enough = crate::log::enough(source, &genesis.roster()?);
    loop {
        if let Some(image) = download(source, enough, id).await {
            return Some(image);
        }
        source.host().sleep(timing::RETRY).await;
    }
}

/// Gives up once `enough` operators have answered without some piece: a later snapshot has taken
/// this one's place.
async fn download(source: &impl LogSource, enough: usize, id: SnapshotId) -> Option<Image> {
    let mut operators = source.log_operators();
    let mut download = Download::new(id);
    loop {
        let question = Question::SnapshotPiece {
            image: id.digest,
            number: download.wanted(),
        };
        // Each has a head start on the next, so that a piece seldom comes twice.
        let ask = |(place, operator)| async move {
            source.host().sleep(timing::HEDGE * place as u32).await;
            (place, source.ask_about_log(operator, question).await)
        };
        let asking: FuturesUnordered<_> = operators.iter().copied().enumerate().map(ask).collect();
        let mut answers = asking.take(enough);
        loop {
            if let (place, Answer::SnapshotPiece(Some(piece))) = answers.next().await?
                && download.take(piece)
            {
                operators.rotate_left(place);
                break;
            }
        }
        if let Some(image) = download.image() {
            return Some(image);
        }
    }
}
