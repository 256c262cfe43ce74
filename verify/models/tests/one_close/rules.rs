//! The rules that the model follows, and how much may happen in it.

/// When something counts as settled.
#[derive(Clone, Copy, PartialEq)]
pub enum When {
    /// The shard has a quorum of seals.
    Full,
    /// That, and every shard of the window has a seal.
    FullAndAllSealed,
    /// Every shard is full, in this window and in those before it.
    Agreed,
}

/// Each is a safeguard that a weakened variant takes out.
#[derive(Clone, Copy)]
pub struct Rules {
    pub verdicts: When,
    pub recovery_ends: When,
    pub party_seals_end: When,
    pub revocation_reported: When,
    pub move_covers_all_shards: bool,
    pub move_deletes_seals: bool,
    pub move_deletes_later_seals: bool,
    pub move_needs_unsealed_shard: bool,
    pub move_needs_open_window: bool,
    pub move_keeps_party_seals: bool,
    pub seal_needs_count: bool,
    pub logged_seal_closes: bool,
    pub full_shard_reopens: bool,
    pub move_unpins_books: bool,
    pub schedule_is_by_window: bool,
}

/// Those of `docs/protocol/inputs.md`.
pub const RULES: Rules = Rules {
    verdicts: When::Agreed,
    recovery_ends: When::Agreed,
    party_seals_end: When::Agreed,
    revocation_reported: When::Agreed,
    move_covers_all_shards: true,
    move_deletes_seals: true,
    move_deletes_later_seals: true,
    move_needs_unsealed_shard: true,
    move_needs_open_window: true,
    move_keeps_party_seals: true,
    seal_needs_count: true,
    logged_seal_closes: true,
    full_shard_reopens: true,
    move_unpins_books: true,
    schedule_is_by_window: true,
};

/// What may happen in a search.
#[derive(Clone, Copy)]
pub struct Size {
    pub windows: usize,
    /// For cell 2 × window + shard. A cell with no sheet has no workers.
    pub sheets: [u8; 4],
    /// New schedules count too.
    pub moves: u8,
    pub restart: bool,
    pub revocation: bool,
    pub schedule: bool,
}

/// One window, with one sheet in its first shard, and two moves.
pub const SMALLEST: Size = Size {
    windows: 1,
    sheets: [1, 0, 0, 0],
    moves: 2,
    restart: false,
    revocation: false,
    schedule: false,
};

/// The sheet is in the second of two windows.
pub const LATER_WINDOW: Size = Size {
    windows: 2,
    sheets: [0, 0, 1, 0],
    schedule: true,
    ..SMALLEST
};
