//! How much of each template's pool a computation takes.

use crate::{GROUP_BITS, Layer, Positions, Template};
use std::collections::{BTreeMap, BTreeSet};

/// Groups of gates, by template. A layer takes whole groups, so each rounds up.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Usage(BTreeMap<Template, u64>);

impl Usage {
    /// So many plain ANDs.
    pub fn of_ands(ands: u64) -> Self {
        let groups = ands.div_ceil(GROUP_BITS as u64);
        Self(BTreeMap::from([(Template::AND, groups)]))
    }

    /// What the streams have taken together, to get from these positions to those.
    pub fn between(start: &Positions, end: &Positions) -> Self {
        let mut usage = BTreeMap::new();
        for (stream, template, position) in end.iter() {
            let groups = position.saturating_sub(start.get(stream, template));
            if groups > 0 {
                *usage.entry(template).or_default() += u64::from(groups);
            }
        }
        Self(usage)
    }

    /// The same if each of the streams that have taken anything had taken, of each template, as much as the
    /// one that took most.
    pub fn at_most_between(start: &Positions, end: &Positions) -> Self {
        let mut most = BTreeMap::new();
        let mut streams = BTreeSet::new();
        for (stream, template, position) in end.iter() {
            let groups = position.saturating_sub(start.get(stream, template));
            if groups > 0 {
                let most: &mut u64 = most.entry(template).or_default();
                *most = u64::from(groups).max(*most);
                streams.insert(stream);
            }
        }
        Self(most).scaled(streams.len() as u64, 1)
    }

    pub fn add_layer(&mut self, layer: &Layer) {
        for gates in &layer.gates {
            *self.0.entry(gates.template).or_default() += gates.groups() as u64;
        }
    }

    /// Raises each template's count to the other's, where that is higher.
    pub fn cover(&mut self, other: &Self) {
        for (&template, &groups) in &other.0 {
            let own = self.0.entry(template).or_default();
            *own = groups.max(*own);
        }
    }

    /// Times a fraction, rounded up.
    pub fn scaled(&self, numerator: u64, denominator: u64) -> Self {
        let mut scaled = BTreeMap::new();
        for (&template, &groups) in &self.0 {
            let multiplied = groups.saturating_mul(numerator);
            scaled.insert(template, multiplied.div_ceil(denominator.max(1)));
        }
        Self(scaled)
    }

    /// The same mix of templates, with about so many products in all.
    pub fn with_products(&self, products: u64) -> Self {
        self.scaled(products, self.products())
    }

    /// How many products must be prepared.
    pub fn products(&self) -> u64 {
        let mut products = 0u64;
        for (template, &groups) in &self.0 {
            let products_a_group = (template.products() * GROUP_BITS) as u64;
            products = products.saturating_add(groups.saturating_mul(products_a_group));
        }
        products
    }

    /// How many bits the gates open.
    pub fn opened_bits(&self) -> u64 {
        let mut bits = 0u64;
        for (template, &groups) in &self.0 {
            let bits_a_group = (template.inputs() * GROUP_BITS) as u64;
            bits = bits.saturating_add(groups.saturating_mul(bits_a_group));
        }
        bits
    }

    /// For each template, how many groups of gates.
    pub fn groups(&self) -> impl Iterator<Item = (Template, u64)> {
        self.0.iter().map(|(&template, &groups)| (template, groups))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_stream_may_come_to_take_what_the_greediest_took() {
        let mut start = Positions::default();
        start.advance(1, Template::AND, 5);
        start.advance(2, Template::AND, 100);
        let mut end = start.clone();
        end.advance(0, Template::AND, 10);
        end.advance(1, Template::AND, 35);
        let groups = |usage: Usage| Vec::from_iter(usage.groups());
        assert_eq!(groups(Usage::between(&start, &end)), [(Template::AND, 40)]);
        assert_eq!(
            groups(Usage::at_most_between(&start, &end)),
            [(Template::AND, 60)]
        );
    }
}
