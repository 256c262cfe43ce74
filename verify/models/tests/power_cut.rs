//! Whether a worker that has rebooted waits only when it must: rule W4 of `docs/protocol/recovery.md`.
//!
//! The search is over all that seven operators can see of each other, and all pasts that look like that.
//! In a past, five operators have saved a sheet, up to two cheat, and some that have rebooted are on
//! backups from before the sheet. If nobody who answers shows the sheet, that past looks just like one
//! without it, and any rule that goes on loses it. A vote in the log is such a promise too.
//!
//! It is assumed that a reboot leaves a node nothing but its disk. Time is left out: see `receipts`.

const OPERATORS: u32 = 7;
const QUORUM: u32 = 5;
const CHEATERS_MAX: u32 = 2;
const ALL: Operators = (1 << OPERATORS) - 1;

/// One bit for each operator.
type Operators = u8;

fn subsets(of: Operators) -> impl Iterator<Item = Operators> {
    (0..=of).filter(move |it| it & !of == 0)
}

/// The rest have caught up, or say so.
#[derive(Debug, Clone, Copy)]
struct Situation {
    rebooted: Operators,
    /// Away, slow, or cheating.
    silent: Operators,
}

impl Situation {
    fn waits_under_w4(self) -> bool {
        let caught_up = ALL & !self.rebooted & !self.silent;
        caught_up.count_ones() < QUORUM && self.silent != 0
    }

    /// The fewest backups with which a saved sheet is known only to honest operators that are silent.
    fn backups_to_hide_a_sheet(self, cheaters_max: u32) -> Option<u32> {
        let mut backups = Vec::new();
        for signers in subsets(ALL).filter(|it| it.count_ones() == QUORUM) {
            for cheaters in subsets(signers).filter(|it| it.count_ones() <= cheaters_max) {
                let honest = signers & !cheaters;
                let must_forget = honest & !self.silent;
                if honest & self.silent != 0 && must_forget & !self.rebooted == 0 {
                    backups.push(must_forget.count_ones());
                }
            }
        }
        backups.into_iter().min()
    }
}

#[test]
fn a_worker_waits_just_when_going_on_could_lose_a_sheet_that_waiting_would_find() {
    for rebooted in 1..=ALL {
        for silent in subsets(ALL & !rebooted) {
            let situation = Situation { rebooted, silent };
            let must_wait = situation.backups_to_hide_a_sheet(CHEATERS_MAX).is_some();
            assert_eq!(situation.waits_under_w4(), must_wait, "{situation:?}");
        }
    }
}

#[test]
fn one_reboot_beside_two_absent_operators_waits_only_for_fear_of_two_cheaters() {
    // With no cheater, with one, and with two.
    let backups = |rebooted, silent| {
        [0, 1, 2].map(|cheaters| Situation { rebooted, silent }.backups_to_hide_a_sheet(cheaters))
    };
    assert_eq!(backups(0b000_0001, 0b110_0000), [None, None, Some(1)]);
    assert_eq!(backups(0b001_1111, 0b110_0000), [3, 2, 1].map(Some));
    assert_eq!(backups(0b011_1111, 0b100_0000), [4, 3, 2].map(Some));
}
