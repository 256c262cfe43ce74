//! The searches of `tests/one_close` that are too large for a test. The last has about 51 million states.
//!
//! ```sh
//! cargo run --release -p bulkhead-models --example larger_closes
//! ```

#[path = "../tests/one_close/model.rs"]
mod model;
#[path = "../tests/one_close/rules.rs"]
#[expect(dead_code, reason = "only the tests weaken the rules")]
mod rules;

use model::{OneClose, assert_sound};
use rules::{LATER_WINDOW, RULES, SMALLEST, Size};

fn main() {
    let both_shards = Size {
        sheets: [1, 1, 0, 0],
        moves: 1,
        ..SMALLEST
    };
    let revocation = Size {
        revocation: true,
        ..SMALLEST
    };
    let restart = Size {
        restart: true,
        ..LATER_WINDOW
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    for (name, size) in [
        ("workers in both shards", both_shards),
        ("a revocation and two moves", revocation),
        ("a restart in the later of two windows", restart),
    ] {
        let states = assert_sound(OneClose { rules: RULES, size }, threads);
        println!("every promise holds with {name}, in {states} states");
    }
}
