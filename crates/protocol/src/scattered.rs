//! Merkle trees whose paths do not show how many leaves there are.
//!
//! The tree has a fixed width. A secret picks each leaf's place, and stands in for every subtree that has no
//! leaf. So the work follows the number of leaves, and a path is an ordinary [`merkle::Proof`].

use bulkhead_primitives::{Digest, merkle};
use std::collections::{BTreeMap, btree_map::Entry};

pub(crate) struct ScatteredTree {
    /// Of each leaf, in the order in which they were given.
    places: Vec<u32>,
    by_place: BTreeMap<u32, Digest>,
    /// For all leaves at once, so its siblings are the fillers.
    proof: merkle::Proof,
}

impl ScatteredTree {
    /// It is `2^levels` wide. There must be a leaf, and they should fill about half of it at most.
    pub fn new(secret: Digest, levels: u32, leaves: &[Digest]) -> Self {
        let width = 1 << levels;
        assert!((1..width as usize).contains(&leaves.len()));
        let mut draws = (0u32..).flat_map(|serial| {
            let Digest(bytes) = Digest::of("places of leaves", &(secret, serial));
            let word = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
            std::array::from_fn::<_, 8, _>(word)
        });
        let mut places = Vec::with_capacity(leaves.len());
        let mut by_place = BTreeMap::new();
        while let Some((leaf, draw)) = leaves.get(places.len()).zip(draws.next()) {
            if let Entry::Vacant(free) = by_place.entry(draw % width) {
                places.push(*free.key());
                free.insert(*leaf);
            }
        }

        let mut nodes = Vec::from_iter(by_place.keys().copied());
        let mut fillers = 0;
        for _ in 0..levels {
            let children = nodes.len();
            nodes.iter_mut().for_each(|node| *node /= 2);
            nodes.dedup();
            fillers += 2 * nodes.len() - children;
        }
        let filler = |serial| Digest::of("empty subtree", &(secret, serial as u32));
        let proof = merkle::Proof {
            leaves: width,
            siblings: (0..fillers).map(filler).collect(),
        };
        Self {
            places,
            by_place,
            proof,
        }
    }

    pub fn root(&self) -> Digest {
        let root = self.proof.root(self.leaves());
        root.expect("there is a filler for each lone node")
    }

    /// The place of the leaf that was given at this index, and its path.
    pub fn prove(&self, index: usize) -> (u32, merkle::Proof) {
        let place = self.places[index];
        let tree = self.proof.unfold(self.leaves());
        let tree = tree.expect("there is a filler for each lone node");
        (place, tree.prove([place]))
    }

    fn leaves(&self) -> impl Iterator<Item = (u32, Digest)> {
        self.by_place.iter().map(|(place, leaf)| (*place, *leaf))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn leaves(count: u32) -> Vec<Digest> {
        (0..count).map(|it| Digest::of("leaf", &it)).collect()
    }

    #[test]
    fn every_leaf_has_a_path_of_one_shape_however_many_there_are() {
        for count in [1, 2, 3, 17, 33] {
            let leaves = leaves(count);
            let tree = ScatteredTree::new(Digest::of("secret", &count), 6, &leaves);
            for (index, leaf) in leaves.iter().enumerate() {
                let (place, path) = tree.prove(index);
                assert_eq!((path.leaves, path.siblings.len()), (64, 6));
                assert_eq!(BTreeSet::from_iter(&path.siblings).len(), 6);
                assert_eq!(path.root([(place, *leaf)]), Some(tree.root()));
                assert_ne!(path.root([(place ^ 1, *leaf)]), Some(tree.root()));
            }
        }
    }

    #[test]
    fn a_lone_leaf_can_be_anywhere() {
        let place =
            |it: u32| ScatteredTree::new(Digest::of("secret", &it), 4, &leaves(1)).places[0];
        assert_eq!(BTreeSet::from_iter((0..200).map(place)).len(), 16);
    }
}
