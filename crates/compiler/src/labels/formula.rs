//! Monotone formulas over principals: the sets of coalitions that labels are made of.
//!
//! A formula is kept as its least coalitions, none containing another. Two things keep that short.
//! A coalition counts its operators instead of naming them, so "3 of 7" is one coalition and
//! not 35. And a family is never listed: a coalition holds *this* member, *some* member or *every*
//! member.
//!
//! Distinct principals may turn out to be one party at run time. That only makes more formulas
//! true, on both sides of an implication, so what is proved here for distinct parties holds for
//! equal ones.

/// A formula with more least coalitions, or a coalition with more members, is approximated or
/// refused.
const COALITIONS_MAX: usize = 24;
const MEMBERS_MAX: usize = 12;

/// A party that is known by the value that holds it: a parameter, a bid's sender, a released
/// winner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Principal {
    pub id: u32,
    /// Known only when the runtime vouches for it. A party that came in as data may be anyone.
    pub role: Option<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Member {
    This(Principal),
    Any(u8),
    Every(u8),
}

impl Member {
    /// Whether a coalition that holds `self` thereby holds `other`.
    fn includes(self, other: Self) -> bool {
        match (self, other) {
            (Self::This(party), Self::Any(role)) | (Self::Every(role), Self::This(party)) => {
                party.role == Some(role)
            }
            (Self::Every(all), Self::Any(role)) => all == role,
            _ => self == other,
        }
    }
}

/// Some bidders and a number of operators who pool what they know and act together.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Coalition {
    pub operators: u8,
    /// Sorted, and none includes another.
    pub members: Vec<Member>,
}

impl Coalition {
    fn includes(&self, other: &Self) -> bool {
        self.operators >= other.operators
            && other
                .members
                .iter()
                .all(|&wanted| self.members.iter().any(|held| held.includes(wanted)))
    }

    fn new(operators: u8, mut all: Vec<Member>) -> Self {
        all.sort();
        all.dedup();
        let needed = |member: &Member| {
            !all.iter()
                .any(|other| other != member && other.includes(*member))
        };
        Self {
            operators,
            members: all.iter().copied().filter(needed).collect(),
        }
    }

    fn union(&self, other: &Self) -> Self {
        Self::new(
            self.operators.max(other.operators),
            [&self.members[..], &other.members[..]].concat(),
        )
    }
}

/// A set of coalitions that is closed under adding members.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Formula {
    least: Vec<Coalition>,
}

impl Formula {
    /// Every coalition, the empty one too: a passer-by.
    pub fn anyone() -> Self {
        Self {
            least: vec![Coalition::default()],
        }
    }

    pub fn no_one() -> Self {
        Self { least: Vec::new() }
    }

    pub fn operators(count: u8) -> Self {
        Self {
            least: vec![Coalition {
                operators: count,
                members: Vec::new(),
            }],
        }
    }

    pub fn coalition(members: Vec<Member>) -> Self {
        Self {
            least: vec![Coalition::new(0, members)],
        }
    }

    pub fn party(principal: Principal) -> Self {
        Self::coalition(vec![Member::This(principal)])
    }

    pub fn any(role: u8) -> Self {
        Self::coalition(vec![Member::Any(role)])
    }

    pub fn every(role: u8) -> Self {
        Self::coalition(vec![Member::Every(role)])
    }

    pub fn of(mut all: Vec<Coalition>) -> Self {
        all.sort();
        all.dedup();
        let least = |this: &Coalition| {
            !all.iter()
                .any(|other| other != this && this.includes(other))
        };
        Self {
            least: all.iter().filter(|this| least(this)).cloned().collect(),
        }
    }

    pub fn coalitions(&self) -> &[Coalition] {
        &self.least
    }

    pub fn is_anyone(&self) -> bool {
        self.admits(&Coalition::default())
    }

    pub fn admits(&self, coalition: &Coalition) -> bool {
        self.least.iter().any(|least| coalition.includes(least))
    }

    pub fn or(&self, other: &Self) -> Self {
        Self::of([&self.least[..], &other.least[..]].concat())
    }

    pub fn and(&self, other: &Self) -> Self {
        Self::of(
            self.least
                .iter()
                .flat_map(|a| other.least.iter().map(|b| a.union(b)))
                .collect(),
        )
    }

    pub fn implies(&self, other: &Self) -> bool {
        self.outside(other).is_none()
    }

    /// A coalition that `self` admits and `other` does not: the culprit that an error names.
    pub fn outside(&self, other: &Self) -> Option<&Coalition> {
        self.least.iter().find(|coalition| !other.admits(coalition))
    }

    pub fn is_too_large(&self) -> bool {
        self.least.len() > COALITIONS_MAX
            || self
                .least
                .iter()
                .any(|least| least.members.len() > MEMBERS_MAX)
    }

    pub fn principals(&self) -> impl Iterator<Item = Principal> + '_ {
        self.least
            .iter()
            .flat_map(|least| &least.members)
            .filter_map(|member| match member {
                Member::This(principal) => Some(*principal),
                Member::Any(_) | Member::Every(_) => None,
            })
    }

    /// Puts a formula in the place of each principal.
    pub fn substitute(&self, replace: impl Fn(Principal) -> Self) -> Self {
        let coalitions = self.least.iter().flat_map(|least| {
            let replaced = least.members.iter().map(|&member| match member {
                Member::This(principal) => replace(principal),
                Member::Any(_) | Member::Every(_) => Self::coalition(vec![member]),
            });
            replaced
                .fold(Self::operators(least.operators), |all, next| all.and(&next))
                .least
        });
        Self::of(coalitions.collect())
    }

    /// The part of the formula that names no bidder. It implies the formula, and is always small.
    pub fn without_bidders(&self) -> Self {
        Self::of(
            self.least
                .iter()
                .filter(|least| least.members.is_empty())
                .cloned()
                .collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn carrier(id: u32) -> Formula {
        Formula::party(Principal { id, role: Some(0) })
    }

    #[test]
    fn one_carrier_is_not_another() {
        assert!(!carrier(1).implies(&carrier(2)));
        assert!(carrier(1).implies(&Formula::any(0)));
        assert!(!Formula::any(0).implies(&carrier(1)));
        assert!(Formula::every(0).implies(&carrier(1).and(&carrier(2))));
    }

    #[test]
    fn a_threshold_is_one_coalition() {
        assert_eq!(
            Formula::operators(3).or(&Formula::operators(5)),
            Formula::operators(3)
        );
        assert_eq!(
            Formula::operators(3).and(&Formula::operators(5)),
            Formula::operators(5)
        );
    }

    /// A world with one family of four, of whom the principals are the first two, and four
    /// operators. A formula's meaning is the set of corruptions that satisfy it: 16 sets of bidders
    /// by 5 counts.
    fn formula_and_meaning() -> impl Strategy<Value = (Formula, u128)> {
        let meaning = |holds: &dyn Fn(u32, u8) -> bool| {
            (0..80)
                .filter(|world| holds(world % 16, (world / 16) as u8))
                .map(|world| 1 << world)
                .sum::<u128>()
        };
        let mut leaves = vec![
            (Formula::no_one(), 0),
            (Formula::any(0), meaning(&|bidders, _| bidders != 0)),
            (Formula::every(0), meaning(&|bidders, _| bidders == 15)),
        ];
        leaves
            .extend((0..2).map(|id| (carrier(id), meaning(&|bidders, _| bidders >> id & 1 == 1))));
        leaves.extend((0..4).map(|k| {
            (
                Formula::operators(k),
                meaning(&|_, operators| operators >= k),
            )
        }));
        prop::sample::select(leaves).prop_recursive(4, 16, 2, |inner| {
            (inner.clone(), inner, any::<bool>()).prop_map(|((a, x), (b, y), both)| match both {
                true => (a.and(&b), x & y),
                false => (a.or(&b), x | y),
            })
        })
    }

    proptest! {
        #[test]
        fn implication_agrees_with_listing_every_corruption(
            (a, x) in formula_and_meaning(),
            (b, y) in formula_and_meaning(),
        ) {
            prop_assert_eq!(a.implies(&b), x & !y == 0);
            prop_assert_eq!(a == b, x == y);
        }
    }
}
