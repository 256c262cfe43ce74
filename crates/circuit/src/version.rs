//! How one release holds two versions of the circuits, with no copy of what they share.
//!
//! The build of `bulkhead-deployment` hashes the source once for each version, as it reads with these
//! macros resolved. So the previous version has the earlier release's hash only if it has that
//! release's code, token for token.

/// Which of a release's circuits are being built.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Version {
    Previous,
    #[default]
    Newest,
}

/// An expression that the newest circuits have in place of another. It may not be an operand, since
/// it is hashed without brackets.
///
/// ```
/// # let version = bulkhead_circuit::Version::Previous;
/// let price = bulkhead_circuit::changed!(version, 2, 24);
/// assert_eq!(price, 24);
/// ```
#[macro_export]
macro_rules! changed {
    ($version:expr, $newest:expr, $previous:expr $(,)?) => {
        match $version {
            $crate::Version::Newest => $newest,
            $crate::Version::Previous => $previous,
        }
    };
}

/// Functions, constants, modules and imports that only the newest circuits use.
#[macro_export]
macro_rules! added {
    ($($item:item)*) => { $($item)* };
}
