//! Wide gates: small polynomials over shared bits, each of which costs one exchange whatever its
//! degree.
//!
//! This extends Beaver's triples to several inputs (as Ohata and Nuida, FC 2020, and ABY2.0 do for
//! two parties). Each input x is opened under a mask a of its own. Any product of inputs is then a
//! public combination of products of masks, and those can be prepared before any bid has come. A
//! [`Template`] says which products a gate needs.
//!
//! The list of templates is part of the protocol: a block of triples serves one template only.

use bulkhead_primitives::Digest;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

/// A kind of gate. Every value of this type is in the protocol's list, also after decoding.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Kind", into = "Kind")]
pub struct Template(Kind);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Kind {
    Symmetric { bits: u8 },
    Join { stretches: u8 },
    Carry { stretches: u8 },
    Keep { flags: u8 },
    Outer { flags: u8 },
    Spread { digit: u8, bits: u8 },
    Counter,
    KeepMany,
}

impl Template {
    /// Beaver's triple: x AND y.
    pub const AND: Self = Self(Kind::Symmetric { bits: 2 });
    /// The most bits of a [symmetric](Self::symmetric) gate, and the most stretches of a
    /// [join](Self::join).
    pub const FAN_IN_MAX: usize = 7;
    pub const KEEP_FLAGS_MAX: usize = 3;
    /// How many bits one [`keep`](Self::keep) gate takes.
    pub const KEEP_BITS: usize = 8;
    /// The same for [`KEEP_MANY`](Self::KEEP_MANY).
    pub const MANY_BITS: usize = 16;
    /// How many flags an [`outer`](Self::outer) gate can take.
    pub const OUTER_FLAGS: [usize; 2] = [3, 7];
    /// The widest digit of a [`spread`](Self::spread) gate, and how many bits it can take.
    pub const DIGIT_BITS_MAX: usize = 5;
    pub const SPREAD_BITS: [usize; 4] = [2, 3, 4, 7];
    /// No template has more inputs.
    pub const INPUTS_MAX: usize = 1 + Self::MANY_BITS;

    /// Takes k bits, and gives their elementary symmetric polynomials e₂ to eₖ. The last is their
    /// AND, and e₂ and e₄ are the higher bits of their count.
    pub fn symmetric(bits: usize) -> Self {
        Self::listed(Kind::Symmetric { bits: bits as u8 })
    }

    /// Joins k stretches of a carry chain, highest first. It takes whether each passes its carry
    /// on, p₁ to pₖ, and then how each one's carry differs from the next's, e₁ to eₖ₋₁. It gives
    /// p₁e₁ + p₁p₂e₂ + …, which is how the whole carry differs from the first, and then p₁⋯pₖ.
    pub fn join(stretches: usize) -> Self {
        Self::listed(Kind::Join {
            stretches: stretches as u8,
        })
    }

    /// As [`Self::join`], where the lowest stretch passes nothing on. It lacks pₖ and the second
    /// output.
    pub fn carry(stretches: usize) -> Self {
        if stretches == 2 {
            Self::AND
        } else {
            Self::listed(Kind::Carry {
                stretches: stretches as u8,
            })
        }
    }

    /// Takes some flags and then [`Self::KEEP_BITS`] bits, and gives each bit where all the flags
    /// hold.
    pub fn keep(flags: usize) -> Self {
        Self::listed(Kind::Keep { flags: flags as u8 })
    }

    /// As [`Self::keep`] under one flag, which it opens once for [`Self::MANY_BITS`] bits.
    pub const KEEP_MANY: Self = Self(Kind::KeepMany);

    /// Takes some flags and then [`Self::KEEP_BITS`] bits, and gives each flag times each bit, flag
    /// by flag.
    pub fn outer(flags: usize) -> Self {
        Self::listed(Kind::Outer { flags: flags as u8 })
    }

    /// Takes the bits of a digit and then some more bits. For each set of the digit's bits but the
    /// empty one, in the order of counting, it gives their product times each of the others.
    pub fn spread(digit: usize, bits: usize) -> Self {
        Self::listed(Kind::Spread {
            digit: digit as u8,
            bits: bits as u8,
        })
    }

    /// What is not linear in a 7:3 counter. It takes x₁, y₁, x₂, y₂, x₃ and y₃. With pᵢ = xᵢyᵢ, it
    /// gives p₁ + p₂ + p₃, and then p₁p₂ + p₁p₃ + p₂p₃ + p₁x₂.
    pub const COUNTER: Self = Self(Kind::Counter);

    fn listed(kind: Kind) -> Self {
        Self::try_from(kind).expect("a gate is built from a template in the list")
    }

    /// The whole list, in rising order.
    pub fn all() -> impl Iterator<Item = Self> {
        WIRINGS.keys().map(|&kind| Self(kind))
    }

    /// Also the bits that one gate opens.
    pub fn inputs(self) -> usize {
        usize::from(match self.0 {
            Kind::Symmetric { bits } => bits,
            Kind::Join { stretches } => 2 * stretches - 1,
            Kind::Carry { stretches } => 2 * stretches - 2,
            Kind::Keep { flags } | Kind::Outer { flags } => flags + Self::KEEP_BITS as u8,
            Kind::Spread { digit, bits } => digit + bits,
            Kind::Counter => 6,
            Kind::KeepMany => 1 + Self::MANY_BITS as u8,
        })
    }

    pub fn outputs(self) -> usize {
        self.wiring().outputs.len()
    }

    /// How many products are prepared for one gate.
    pub fn products(self) -> usize {
        // A planner asks this millions of times, so it does not look the wiring up.
        let sets = |of: u8| (1 << of) - usize::from(of) - 1;
        let under = |flags: u8, bits: usize| sets(flags) + bits * ((1 << flags) - 1);
        match self.0 {
            Kind::Symmetric { bits } => sets(bits),
            Kind::Join { stretches } => 2 * sets(stretches),
            Kind::Carry { stretches } => sets(stretches) + sets(stretches - 1),
            Kind::Keep { flags } => under(flags, Self::KEEP_BITS),
            Kind::Outer { flags } => usize::from(flags) * Self::KEEP_BITS,
            Kind::Spread { digit, bits } => under(digit, bits.into()),
            Kind::Counter => 30,
            Kind::KeepMany => Self::MANY_BITS,
        }
    }

    /// What the gate means: its outputs for 64 lanes of plain bits.
    pub fn evaluate(self, inputs: &[u64]) -> impl Iterator<Item = u64> {
        self.wiring().polynomials.iter().map(move |polynomial| {
            let mut sum = 0;
            for &monomial in polynomial {
                sum ^= members(monomial).fold(u64::MAX, |product, input| product & inputs[input]);
            }
            sum
        })
    }

    pub(crate) fn wiring(self) -> &'static Wiring {
        &WIRINGS[&self.0]
    }
}

impl TryFrom<Kind> for Template {
    type Error = &'static str;

    fn try_from(kind: Kind) -> Result<Self, Self::Error> {
        if kind.is_listed() {
            Ok(Self(kind))
        } else {
            Err("no such template")
        }
    }
}

impl From<Template> for Kind {
    fn from(template: Template) -> Self {
        template.0
    }
}

static WIRINGS: LazyLock<BTreeMap<Kind, Wiring>> = LazyLock::new(|| {
    let most = Template::FAN_IN_MAX as u8;
    let mut kinds = Vec::new();
    kinds.extend((2..=most).map(|bits| Kind::Symmetric { bits }));
    kinds.extend((2..=most).map(|stretches| Kind::Join { stretches }));
    kinds.extend((3..=most).map(|stretches| Kind::Carry { stretches }));
    kinds.extend((1..=Template::KEEP_FLAGS_MAX as u8).map(|flags| Kind::Keep { flags }));
    kinds.extend(Template::OUTER_FLAGS.map(|flags| Template::outer(flags).0));
    for digit in 2..=Template::DIGIT_BITS_MAX {
        kinds.extend(Template::SPREAD_BITS.map(|bits| Template::spread(digit, bits).0));
    }
    kinds.extend([Kind::Counter, Kind::KeepMany]);
    kinds
        .into_iter()
        .map(|kind| (kind, Wiring::new(kind.polynomials())))
        .collect()
});

/// A product of inputs: bit i is set if input i is a factor.
type Monomial = u32;
/// A sum of such products.
type Polynomial = Vec<Monomial>;

fn members(mut monomial: Monomial) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = std::num::NonZero::new(monomial)?.trailing_zeros();
        monomial &= monomial - 1;
        Some(lowest as usize)
    })
}

/// The product of the first so many inputs.
fn first(inputs: u8) -> Monomial {
    (1 << inputs) - 1
}

/// A product times each of so many inputs, which begin at `start`.
fn times_each(product: Monomial, start: u8, inputs: u8) -> impl Iterator<Item = Polynomial> {
    (start..start + inputs).map(move |input| vec![product | 1 << input])
}

impl Kind {
    fn is_listed(self) -> bool {
        let within = |size: u8, least: usize, most: usize| (least..=most).contains(&size.into());
        match self {
            Self::Symmetric { bits } => within(bits, 2, Template::FAN_IN_MAX),
            Self::Join { stretches } => within(stretches, 2, Template::FAN_IN_MAX),
            Self::Carry { stretches } => within(stretches, 3, Template::FAN_IN_MAX),
            Self::Keep { flags } => within(flags, 1, Template::KEEP_FLAGS_MAX),
            Self::Outer { flags } => Template::OUTER_FLAGS.contains(&flags.into()),
            Self::Spread { digit, bits } => {
                within(digit, 2, Template::DIGIT_BITS_MAX)
                    && Template::SPREAD_BITS.contains(&bits.into())
            }
            Self::Counter | Self::KeepMany => true,
        }
    }

    /// One for each output.
    fn polynomials(self) -> Vec<Polynomial> {
        let carry_change = |stretches: u8, passes: u8| -> Polynomial {
            (1..stretches)
                .map(|above| first(above) | 1 << (passes + above - 1))
                .collect()
        };
        match self {
            Self::Symmetric { bits } => {
                let of_degree = |degree| {
                    (0..=first(bits))
                        .filter(|it| it.count_ones() == degree)
                        .collect()
                };
                (2..=u32::from(bits)).map(of_degree).collect()
            }
            Self::Join { stretches } => {
                vec![carry_change(stretches, stretches), vec![first(stretches)]]
            }
            Self::Carry { stretches } => vec![carry_change(stretches, stretches - 1)],
            Self::Keep { flags } => {
                times_each(first(flags), flags, Template::KEEP_BITS as u8).collect()
            }
            Self::Outer { flags } => (0..flags)
                .flat_map(|flag| times_each(1 << flag, flags, Template::KEEP_BITS as u8))
                .collect(),
            Self::Spread { digit, bits } => (1..=first(digit))
                .flat_map(|set| times_each(set, digit, bits))
                .collect(),
            Self::KeepMany => times_each(first(1), 1, Template::MANY_BITS as u8).collect(),
            Self::Counter => {
                let [p1, p2, p3, x2] = [0b11, 0b1100, 0b11_0000, 0b100];
                vec![vec![p1, p2, p3], vec![p1 | p2, p1 | p3, p2 | p3, p1 | x2]]
            }
        }
    }
}

/// How a template is prepared and evaluated.
///
/// Its *terms* are the inputs, and then every product of two or more inputs that divides a monomial
/// of an output. Each term has an *atom*: a pseudorandom shared bit. An input's atom masks its
/// opening. A product's atom r masks one public *correction* d = s·t + r, where s is the atom of
/// the product without its last input, and t is that input's atom. So whatever its degree, a triple
/// has just two factors, and both come from the seeds.
pub(crate) struct Wiring {
    pub inputs: usize,
    /// For each product, the terms whose atoms are s and t.
    pub factors: Vec<[usize; 2]>,
    /// In order. They turn the products' atoms into the products of the inputs' masks.
    pub corrections: Vec<Step>,
    /// In order. They turn products of masks into products of inputs.
    pub shifts: Vec<Step>,
    /// For each output, the terms that add up to it.
    pub outputs: Vec<Vec<usize>>,
    /// It names the blocks of this template, so that a changed wiring can never meet an old mask.
    pub digest: Digest,
    polynomials: Vec<Polynomial>,
}

/// Adds a public bit times one term to another term.
pub(crate) struct Step {
    pub to: usize,
    /// The product whose correction is meant, or the input whose opened bit is.
    pub public: usize,
    /// `None` stands for the constant 1.
    pub from: Option<usize>,
}

impl Wiring {
    fn new(polynomials: Vec<Polynomial>) -> Self {
        let terms = terms(&polynomials);
        let inputs = terms.iter().filter(|term| term.is_power_of_two()).count();
        let index = |monomial: Monomial| terms.iter().position(|&term| term == monomial);
        let known =
            |monomial: Monomial| index(monomial).expect("every divisor of a term is a term");

        let mut factors = Vec::new();
        let mut corrections = Vec::new();
        for (to, &product) in terms.iter().enumerate().skip(inputs) {
            let last: Monomial = 1 << product.ilog2();
            let pair = [known(product ^ last), known(last)];
            // Secrecy rests on this order. If a product's atom were a factor of its own correction,
            // or of an earlier one, the corrections would not be uniform.
            assert!(
                pair.iter().all(|&factor| factor < to),
                "factors come before their products"
            );
            factors.push(pair);

            // Unfolding s·t = d + r along the product's inputs gives, for example, abc = d_ab·c +
            // d_abc + r_abc.
            let mut prefix = 0;
            for input in members(product) {
                prefix |= 1 << input;
                if !Monomial::is_power_of_two(prefix) {
                    corrections.push(Step {
                        to,
                        public: known(prefix) - inputs,
                        from: index(product ^ prefix),
                    });
                }
            }
        }

        // An input is its mask plus its opened bit. This substitutes that, one input at a time, in
        // every term.
        let mut shifts = Vec::new();
        for input in 0..inputs {
            for (to, &term) in terms.iter().enumerate() {
                if term >> input & 1 == 1 {
                    shifts.push(Step {
                        to,
                        public: input,
                        from: index(term ^ 1 << input),
                    });
                }
            }
        }

        let sum =
            |polynomial: &Polynomial| polynomial.iter().map(|&monomial| known(monomial)).collect();
        let outputs = polynomials.iter().map(sum).collect();
        let digest = Digest::of("wiring of a template", &(&factors, &polynomials));
        Self {
            inputs,
            factors,
            corrections,
            shifts,
            outputs,
            digest,
            polynomials,
        }
    }

    pub fn terms(&self) -> usize {
        self.inputs + self.factors.len()
    }
}

/// Every divisor of every monomial, by rising degree. The inputs come first, in their order.
fn terms(polynomials: &[Polynomial]) -> Vec<Monomial> {
    let mut terms = BTreeSet::new();
    for &monomial in polynomials.iter().flatten() {
        let mut divisor = monomial;
        while divisor != 0 {
            terms.insert((divisor.count_ones(), divisor));
            divisor = (divisor - 1) & monomial;
        }
    }
    terms.into_iter().map(|(_, term)| term).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::codec;

    #[test]
    fn templates_cost_what_the_algebra_says() {
        let cost = |template: Template| (template.inputs(), template.products());
        assert_eq!(cost(Template::AND), (2, 1));
        for k in 2..=Template::FAN_IN_MAX {
            let monomials = (1 << k) - k - 1;
            assert_eq!(cost(Template::symmetric(k)), (k, monomials));
            assert_eq!(cost(Template::join(k)), (2 * k - 1, 2 * monomials));
        }
        assert_eq!(cost(Template::keep(1)), (9, 8));
        assert_eq!(cost(Template::keep(3)), (11, 60));
        assert!(Template::all().all(|template| template.inputs() <= Template::INPUTS_MAX));
    }

    #[test]
    fn the_formulas_agree_with_the_wirings() {
        for template in Template::all() {
            let wiring = template.wiring();
            assert_eq!(template.inputs(), wiring.inputs, "{template:?}");
            assert_eq!(template.products(), wiring.factors.len(), "{template:?}");
        }
    }

    #[test]
    fn exactly_the_templates_that_have_a_wiring_can_be_decoded() {
        let mut decoded = BTreeSet::new();
        for word in 0..1u32 << 20 {
            let [_, kind, first, second] = word.to_be_bytes();
            for bytes in [&[kind][..], &[kind, first], &[kind, first, second]] {
                decoded.extend(codec::decode::<Template>(bytes).ok());
            }
        }
        assert!(decoded.into_iter().eq(Template::all()));
    }

    #[test]
    fn a_template_that_is_not_in_the_list_cannot_be_decoded() {
        let decode = |kind: Kind| codec::decode::<Template>(&codec::encode(&kind));
        assert_eq!(decode(Kind::Join { stretches: 7 }), Ok(Template::join(7)));
        assert!(decode(Kind::Join { stretches: 8 }).is_err());
        assert!(decode(Kind::Symmetric { bits: 1 }).is_err());
    }

    #[test]
    fn no_two_templates_have_one_name() {
        let digests: BTreeSet<_> = Template::all()
            .map(|template| template.wiring().digest)
            .collect();
        assert_eq!(digests.len(), Template::all().count());
    }
}
