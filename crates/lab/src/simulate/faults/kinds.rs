//! The kinds of fault, and the seeds that draw each.

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Crash,
    /// Every operator crashes at once.
    PowerCut,
    /// An operator never comes back.
    Death,
    FullDisk,
    OldDisk,
    EmptyDisk,
    Pause,
    Skew,
    /// Some machines can reach nobody else.
    Isolation,
    /// The operators fall into two sides.
    Partition,
    OneWayCut,
    /// All that some machines send is up to seconds late.
    Slowness,
    Storm,
    /// A crash that lasts for so many rounds that the others forget the first of them.
    LongOutage,
    /// An administrator moves every shard off a worker.
    Drain,
    /// One operator after another loses its workers' disks, each as soon as the last has rejoined.
    RollingWipe,
    /// Nodes that are only cut off are replaced in turn. Then the cheaters, and some others, reach
    /// the old ones.
    Replacement,
    /// A wall clock jumps by hours, forward or back, and is later set right.
    ClockJump,
    /// The administrators move a deployment to the circuits for another network, so windows are
    /// computed twice.
    Retuning,
    /// Syncs fail, and the next process finds in the kernel's cache what they did not write.
    FailedSync,
    /// A process ends inside the removal of a journal.
    HalfRemoval,
    /// One bit flips in what a worker has synced of its sheets or its incarnations.
    FlippedBit,
    /// The administrators change a deployment's number of shards.
    Resharding,
    /// Machines are so short of cores that a few sheets overload them.
    Starvation,
}

impl Fault {
    pub const ALL: [Self; 24] = [
        Self::Crash,
        Self::PowerCut,
        Self::Death,
        Self::FullDisk,
        Self::OldDisk,
        Self::EmptyDisk,
        Self::Pause,
        Self::Skew,
        Self::Isolation,
        Self::Partition,
        Self::OneWayCut,
        Self::Slowness,
        Self::Storm,
        Self::LongOutage,
        Self::Drain,
        Self::RollingWipe,
        Self::Replacement,
        Self::ClockJump,
        Self::Retuning,
        Self::FailedSync,
        Self::HalfRemoval,
        Self::FlippedBit,
        Self::Resharding,
        Self::Starvation,
    ];

    /// No simulation with a lower seed draws it.
    pub fn first_seed(self) -> u64 {
        match self {
            Self::LongOutage | Self::Drain => 1_000,
            Self::RollingWipe => 4_000,
            Self::Replacement => 500_000,
            Self::ClockJump => 3_000_000,
            Self::Retuning => 3_500_000,
            Self::Resharding => 9_700_000,
            Self::FailedSync | Self::HalfRemoval | Self::FlippedBit => 6_000_000,
            Self::Starvation => 300_000_000,
            _ => 0,
        }
    }
}
