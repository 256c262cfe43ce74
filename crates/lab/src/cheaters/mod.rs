//! Ways for an operator to cheat, one file each.
//!
//! To add one, write a [`Meddler`] and give it a line below, with a first seed above all that are kept as
//! tests. The simulator then draws it by itself, and `bulkhead-lab run --fault` takes its name.
//! Each process of the operator gets a meddler of its own.

mod lie;
mod omit;
mod silent;
mod two_faced;

use crate::intercept::Meddler;
use serde::{Deserialize, Serialize};

macro_rules! cheats {
    ($($name:literal => $module:ident::$cheat:ident from $seed:literal,)*) => {
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum Cheat {
            $($cheat,)*
        }

        impl Cheat {
            pub const ALL: &[Self] = &[$(Self::$cheat,)*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$cheat => $name,)*
                }
            }

            /// No simulation with a lower seed draws it.
            pub fn first_seed(self) -> u64 {
                match self {
                    $(Self::$cheat => $seed,)*
                }
            }

            pub fn meddler(self) -> Box<dyn Meddler> {
                match self {
                    $(Self::$cheat => Box::<$module::$cheat>::default(),)*
                }
            }
        }
    };
}

cheats! {
    "lie" => lie::Lie from 0,
    "omit" => omit::Omit from 0,
    "silent" => silent::Silent from 0,
    "two-faced" => two_faced::TwoFaced from 0,
}
