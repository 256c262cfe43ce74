//! Who meets whom in a stage of heats, and which place each row takes.

use crate::segments::Segments;
use bulkhead_circuit::{Circuit, Route, Wire};
use std::collections::BTreeMap;

/// Every two entrants of each heat.
pub struct Meetings {
    /// From the entrants to the meetings.
    pub sides: [Route; 2],
    /// The meetings of each heat.
    of_heats: Segments,
}

/// For a place of the earlier side and one of the later: in each meeting, whether the later's row
/// comes first.
pub type Overtakes = BTreeMap<(usize, usize), Wire>;

/// For the first rival of each entrant of some heats, the second, and so on.
pub struct Rivals(Vec<Rival>);

struct Rival {
    /// From the entrants to those that have such a rival.
    entrants: Route,
    /// To those, from the meetings as the earlier side sees them and then as the later does.
    views: Route,
}

impl Meetings {
    pub fn of(heats: &Segments) -> Self {
        let of_heats = Segments::new(heats.lengths().map(|size| size * (size - 1) / 2));
        let mut earlier = Vec::with_capacity(of_heats.rows());
        let mut later = Vec::with_capacity(of_heats.rows());
        for heat in heats.runs() {
            for entrant in heat.start + 1..heat.end {
                for rival in heat.start..entrant {
                    earlier.push(rival);
                    later.push(entrant);
                }
            }
        }
        Self {
            sides: [earlier, later].map(|side| Route::new(heats.rows(), side)),
            of_heats,
        }
    }

    pub fn count(&self) -> usize {
        self.of_heats.rows()
    }

    /// Where an entrant of a heat finds its meeting with another, if all meetings are listed as the
    /// earlier side sees them, and then as the later does.
    pub fn view(&self, heat: usize, own: u32, other: u32) -> u32 {
        let first = self.of_heats.run(heat).start;
        if own < other {
            first + other * (other - 1) / 2 + own
        } else {
            self.count() as u32 + first + own * (own - 1) / 2 + other
        }
    }

    /// `chosen` leads from all the heats to these, each of which leaves out its first `held` entrants.
    pub fn rivals(&self, heats: &Segments, chosen: &Route, held: u32) -> Rivals {
        let rival = |nth: u32| {
            let lanes: u32 = heats.lengths().filter(|&own| nth + 1 < held + own).sum();
            let mut entrants = Vec::with_capacity(lanes as usize);
            let mut views = Vec::with_capacity(lanes as usize);
            for (run, &heat) in heats.runs().zip(chosen.indices()) {
                let size = held + run.end - run.start;
                if nth + 1 < size {
                    entrants.extend(run);
                    // No entrant is its own rival, so those up to this place look one further.
                    let first = self.view(heat as usize, 0, nth + 1);
                    views.extend(first + held..first + nth + 1);
                    views.extend((nth + 1..size).map(|own| self.view(heat as usize, own, nth)));
                }
            }
            Rival {
                entrants: Route::new(heats.rows(), entrants),
                views: Route::sparse(2 * self.count(), views),
            }
        };
        let most_rivals = (held + heats.longest()).saturating_sub(1);
        Rivals((0..most_rivals).map(rival).collect())
    }
}

impl Rivals {
    /// For each entrant's row at `place`: the ways in which it stays there, those in which it falls
    /// one place, and so on, for so many `distances`. Each way is a flag, and no two hold at once.
    pub fn falls(
        &self,
        circuit: &mut Circuit,
        overtakes: &Overtakes,
        place: usize,
        distances: usize,
    ) -> Vec<Vec<Wire>> {
        // For each place of the rivals: whether exactly none of their rows there come first,
        // exactly one, and so on.
        let mut counts = Vec::new();
        for rival_place in 0..distances {
            let Some(overtaken) = overtakes.get(&(place, rival_place)) else {
                break;
            };
            let overtaking = !&overtakes[&(rival_place, place)];
            let mut flags = Vec::new();
            for rival in &self.0 {
                let meetings = rival.views.sources() / 2;
                let sides = [overtaken, &overtaking].map(|side| (side.clone(), meetings));
                let behind = circuit.concatenate(&sides);
                let flag = circuit.take(&behind, &rival.views);
                flags.push(circuit.place(&flag, &rival.entrants));
            }
            // A rival's row comes first only if those before it in its array do, which bounds how
            // many can.
            let most = (distances - 1) / (rival_place + 1);
            counts.push(circuit.exactly(&flags, most + 1));
        }
        let mut falls = Vec::new();
        for distance in 0..distances {
            let ways = ways_to_fall(&counts, distance, distance);
            falls.push(ways.iter().map(|flags| circuit.all(flags)).collect());
        }
        falls
    }
}

/// The ways in which exactly `distance` rows come first, each as the flags that must all hold. No
/// more than `most` are at the first place of `counts`, and no more at any place than at the one
/// before.
fn ways_to_fall(counts: &[Vec<Wire>], distance: usize, most: usize) -> Vec<Vec<Wire>> {
    let Some((exactly, later_places)) = counts.split_first() else {
        return if distance == 0 {
            vec![Vec::new()]
        } else {
            Vec::new()
        };
    };
    if distance == 0 {
        return vec![vec![exactly[0].clone()]];
    }
    let mut ways = Vec::new();
    let most_here = distance.min(most);
    for (here, flag) in exactly.iter().enumerate().take(most_here + 1).skip(1) {
        for mut way in ways_to_fall(later_places, distance - here, here) {
            way.push(flag.clone());
            ways.push(way);
        }
    }
    ways
}
