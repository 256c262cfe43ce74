//! All that the coalition sees of the gates is jointly uniform: opened inputs, corrections and
//! others' products.
//!
//! Each alone can look random while two of them share a mask, or while two products mask each
//! other. The XOR of those two is then lopsided. So every group of 1,536 bits is compared with
//! every other.

use super::{
    pairs::{WINDOW, World, record_on},
    recording::{GROUP_BYTES, Recording, WIDE},
};
use bulkhead_mpc_core::{BlockName, CircuitsSerial, Coalition, GROUP_BITS, GROUP_WORDS, Template};
use bulkhead_primitives::OperatorId;

/// In standard deviations. Among 10⁸ pairs of uniform groups, one is this lopsided in about 1 run
/// of 10⁵. A shared mask or a cycle of two products makes 5 bits in 8 alike, or more, which is 9.8.
const BIAS_MAX: f64 = 7.5;
/// Of each template, so many groups of gates are looked at. Those of the smaller ones span several
/// blocks.
const GATE_GROUPS: usize = 10;

type Group = [u64; GROUP_WORDS];

/// The first gates of each template as the coalition sees them, once it has taken off all masks
/// that it knows.
fn view(recording: &Recording, coalition: &Coalition) -> Vec<(String, Group)> {
    let shape = recording.exchanges[0].program.shape;
    let mut groups = Vec::new();
    for (template, mut opened) in recording.openings(WINDOW).gates {
        opened.truncate(GATE_GROUPS * template.inputs() * GROUP_BYTES);
        let block_inputs_bytes = shape.gate_groups(template) * template.inputs() * GROUP_BYTES;
        for (index, opened) in (0..).zip(opened.chunks_mut(block_inputs_bytes)) {
            let block = BlockName::new(
                WINDOW.shard(0),
                0,
                CircuitsSerial(0),
                shape,
                0,
                template,
                index,
            );
            let products = recording.products(block);
            let mut corrections = recording.corrections(block);
            if !coalition.0.is_empty() {
                coalition.strip_inputs(block, opened);
                coalition.strip_corrections(block, &mut corrections);
            }
            // With the coalition's own two and the correction, two honest operators' products fix
            // all the rest.
            let parts: [(&str, &[u8]); 4] = [
                ("opened input", opened),
                ("correction", &corrections),
                ("product of operator 3", &products[&OperatorId(3)]),
                ("product of operator 4", &products[&OperatorId(4)]),
            ];
            for (what, bytes) in parts {
                for (place, group) in bytes.chunks(GROUP_BYTES).enumerate() {
                    let words =
                        std::array::from_fn(|word| u64::from_le_bytes(group.as_chunks().0[word]));
                    groups.push((
                        format!("{what} {place} of block {index} of {template:?}"),
                        words,
                    ));
                }
            }
        }
    }
    groups
}

/// The first two groups whose XOR is lopsided. A group that is lopsided by itself is paired with
/// zeros.
fn lopsided_pair(view: &[(String, Group)], is_wanted: impl Fn(&str) -> bool) -> Option<String> {
    let zeros = ("zeros".to_owned(), [0; GROUP_WORDS]);
    let groups: Vec<_> = view
        .iter()
        .filter(|(name, _)| is_wanted(name))
        .chain([&zeros])
        .collect();
    for (place, (name, one)) in groups.iter().enumerate() {
        for (other_name, other) in &groups[..place] {
            let ones: u32 = one
                .iter()
                .zip(other)
                .map(|(one, other)| (one ^ other).count_ones())
                .sum();
            let bias =
                (2.0 * f64::from(ones) - GROUP_BITS as f64).abs() / (GROUP_BITS as f64).sqrt();
            if bias > BIAS_MAX {
                return Some(format!("{name} and {other_name}: {bias:.1}"));
            }
        }
    }
    None
}

#[test]
fn no_two_things_that_the_coalition_sees_of_wide_gates_are_related() {
    for is_one_dead in [false, true] {
        let recording = record_on(WIDE, World::Cheap, 1, is_one_dead);
        let templates: Vec<_> = recording.openings(WINDOW).gates.into_keys().collect();
        assert!(
            templates
                .iter()
                .filter(|&&template| template != Template::AND)
                .count()
                >= 3,
            "{templates:?}"
        );

        // A mask that is drawn from the wrong place shows before stripping, and one that lacks a
        // seed after it.
        for members in [0, 2] {
            let view = view(&recording, &recording.coalition(members, 0));
            assert_eq!(lopsided_pair(&view, |_| true), None, "{members} operators");
        }

        // The control: with every seed the masks come off, in every template.
        let bare = view(&recording, &recording.coalition(3, 0));
        for template in templates {
            for what in ["opened input", "correction"] {
                let is_wanted =
                    |name: &str| name.starts_with(what) && name.ends_with(&format!("{template:?}"));
                assert!(
                    lopsided_pair(&bare, is_wanted).is_some(),
                    "{what} of {template:?}"
                );
            }
        }
    }
}
