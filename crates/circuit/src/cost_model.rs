//! The cost model by which gadgets choose among their forms.

use bulkhead_mpc_core::{Template, TripleLayout};

/// Prices, all in one unit of time. They are whole numbers, so every operator makes the same
/// choices.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CostModel {
    /// Of waiting for one more exchange.
    pub exchange: u64,
    /// Of one triple. An opened bit always costs [`Self::OPENED_BIT`].
    pub product: u64,
    /// Whether gates of more than two inputs may be used.
    wide: bool,
}

/// What some gates cost.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Cost {
    pub layers: u32,
    /// The price of their opened bits and products.
    pub work: u64,
}

impl CostModel {
    pub const OPENED_BIT: u64 = 16;
    /// The fewest ANDs, however many layers that takes.
    pub const SMALL: Self = Self::narrow(0);
    /// The fewest layers that ANDs of two inputs allow, however many that takes.
    pub const SHALLOW: Self = Self::narrow(u64::MAX);
    /// The fewest layers, however wide the gates.
    pub const WIDEST: Self = Self::wide(u64::MAX, 1);

    /// Only ANDs of two inputs. A layer is worth so many of them.
    pub const fn narrow(ands_per_layer: u64) -> Self {
        let exchange = ands_per_layer.saturating_mul(3 * Self::OPENED_BIT);
        Self {
            exchange,
            product: Self::OPENED_BIT,
            wide: false,
        }
    }

    /// Any template.
    pub const fn wide(exchange: u64, product: u64) -> Self {
        Self {
            exchange,
            product,
            wide: true,
        }
    }

    pub fn is_wide(self) -> bool {
        self.wide
    }

    /// With the same price for an exchange, but only ANDs of two inputs.
    pub fn narrowed(self) -> Self {
        if self.wide {
            Self::narrow(self.ands_per_layer())
        } else {
            self
        }
    }

    /// For work that is done for every row many times over. It keeps the link so busy that one
    /// stream's bits cannot hide behind another's waiting.
    pub fn thrifty(self) -> Self {
        if !self.wide {
            return self;
        }
        Self::wide(self.exchange / 2, self.product)
    }

    /// Of so many gates.
    pub fn price(self, template: Template, lanes: usize) -> u64 {
        // A block is made and proved whole, also where its last products serve no gate.
        const GROUPS: u32 = TripleLayout::STANDARD.block_groups() as u32;
        let products = GROUPS / (GROUPS / template.products() as u32);
        let one = template.inputs() as u64 * Self::OPENED_BIT + u64::from(products) * self.product;
        one.saturating_mul(lanes as u64)
    }

    /// Of the waiting and the work together. It is wide enough that work still counts when layers
    /// are priceless.
    pub fn total(self, cost: Cost) -> u128 {
        u128::from(self.exchange) * u128::from(cost.layers) + u128::from(cost.work)
    }

    /// How many ANDs a layer is worth.
    pub fn ands_per_layer(self) -> u64 {
        self.exchange / self.price(Template::AND, 1)
    }

    /// Whether saving so many layers is worth so many more ANDs.
    pub fn pays(self, layers_saved: u32, extra_ands: usize) -> bool {
        self.exchange.saturating_mul(layers_saved.into()) > self.price(Template::AND, extra_ands)
    }
}

impl std::ops::Add for Cost {
    type Output = Self;

    /// One after the other.
    fn add(self, later: Self) -> Self {
        Self {
            layers: self.layers + later.layers,
            work: self.work.saturating_add(later.work),
        }
    }
}
