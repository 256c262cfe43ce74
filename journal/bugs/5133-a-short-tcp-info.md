# A short `TCP_INFO` made agents and workers panic

**Found** by an independent test, which looked for bugs that other projects have reported.

**How it showed.** Under QEMU's user mode an agent exited within seconds, with "invalid getsockopt implementation". With the 104 bytes of an old kernel, all nodes panicked in a task.

**Cause.** `nix` asserts that the kernel fills the whole structure. We guarded one call by the kernel's version, which an emulator passes on from its host.

**Mend.** One call of our own, into a zeroed structure, and only the length of the answer says which fields there are. It is `unsafe`, since no library that we use gives that length.
With too short an answer the host knows what it does on other systems: it finds no cuts, and dates no unread bytes by the kernel.

**Test.** `verify/scenarios/5133-a-short-tcp-info.sh` cuts the answer to 4 bytes with a preloaded library.
