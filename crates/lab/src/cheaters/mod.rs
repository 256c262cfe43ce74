//! Ways for an operator to cheat, one file each.
//!
//! To add one, write a [`Meddler`] and give it a line below. The simulator then draws it by itself, and
//! `bulkhead-lab run --fault` takes its name. Each process of the operator gets a meddler of its own.

mod lie;
mod omit;
mod silent;
mod two_faced;

use crate::intercept::Meddler;
use serde::{Deserialize, Serialize};

macro_rules! cheats {
    ($($name:literal => $module:ident::$cheat:ident,)*) => {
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

            pub fn meddler(self) -> Box<dyn Meddler> {
                match self {
                    $(Self::$cheat => Box::<$module::$cheat>::default(),)*
                }
            }
        }
    };
}

cheats! {
    "lie" => lie::Lie,
    "omit" => omit::Omit,
    "silent" => silent::Silent,
    "two-faced" => two_faced::TwoFaced,
}
