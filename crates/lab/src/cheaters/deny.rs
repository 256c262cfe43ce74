//! Sights nothing, and says from the first heartbeat on that it has closed and has seen no sheet.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_intake::{Checksum, IntakeMessage, LastWord};
use bulkhead_primitives::Window;
use bulkhead_worker::wire::Note;

#[derive(Default)]
pub struct Deny;

fn moves(insider: &Insider, window: Window) -> u64 {
    let ledger = insider.ledger.as_ref();
    let deployment = ledger.and_then(|it| it.deployment(window.deployment));
    deployment.map_or(0, |it| it.moves().count(window))
}

impl Meddler for Deny {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let Message::Note(Note::Intake(window, note)) = &message else {
            return vec![message];
        };
        let moves = moves(insider, *window);
        let say = |note| Message::Note(Note::Intake(*window, note));
        match note {
            IntakeMessage::Sighting(group) => {
                insider.confess("denied sheets that it had read");
                let stamps = group.ids.clone();
                vec![say(IntakeMessage::Denial { moves, stamps })]
            }
            IntakeMessage::Heartbeat(heartbeat) => {
                let word = say(IntakeMessage::LastWord(LastWord {
                    incarnation: heartbeat.incarnation,
                    moves,
                    sightings: Checksum::default(),
                }));
                vec![message, word]
            }
            _ => vec![message],
        }
    }
}
