//! [`NetworkTree`]: the Merkle log of each chain's latest header, whose root is a checkpoint's `network_root`.

use buttonwood_merkle::log::{compute_root, hash_node};
use buttonwood_protocol::{Hash, hash_network_leaf};

/// A root costs the paths of the leaves that have changed since the previous one.
pub struct NetworkTree {
    /// `levels[0]` holds the leaves, by chain id. An unpaired last node is copied to the next level.
    levels: Vec<Vec<Hash>>,
    changed_indexes: Vec<usize>,
}

impl NetworkTree {
    pub fn new<'a>(header_hashes: impl Iterator<Item = &'a Hash>) -> Self {
        let leaves = Vec::from_iter(header_hashes.map(hash_network_leaf));
        Self { changed_indexes: (0..leaves.len()).collect(), levels: vec![leaves] }
    }

    /// Replaces the leaf at `index`, or appends one if `index` is the number of leaves.
    pub fn set_header(&mut self, index: usize, header_hash: &Hash) {
        store_node(&mut self.levels[0], index, hash_network_leaf(header_hash));
        self.changed_indexes.push(index);
    }

    pub fn compute_root(&mut self) -> Hash {
        let indexes = &mut self.changed_indexes;
        indexes.sort_unstable();
        let mut height = 0;
        while self.levels[height].len() > 1 {
            height += 1;
            if height == self.levels.len() {
                self.levels.push(Vec::new());
            }
            let (lower_levels, upper_levels) = self.levels.split_at_mut(height);
            let children = &lower_levels[height - 1];
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
            for &index in &*indexes {
                let left = &children[2 * index];
                let node =
                    children.get(2 * index + 1).map_or(*left, |right| hash_node(left, right));
                store_node(&mut upper_levels[0], index, node);
            }
        }
        indexes.clear();
        compute_root(&self.levels[height])
    }
}

fn store_node(level: &mut Vec<Hash>, index: usize, node: Hash) {
    if index == level.len() {
        level.push(node);
    } else {
        level[index] = node;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_root_equals_that_of_all_leaves_after_replacements_and_appends() {
        for first_count in [0, 1, 2, 3, 8, 13] {
            let mut hashes = Vec::from_iter((0..first_count).map(|index| [index; 32]));
            let mut tree = NetworkTree::new(hashes.iter());
            for round in 0..60 {
                let leaves = Vec::from_iter(hashes.iter().map(hash_network_leaf));
                assert_eq!(tree.compute_root(), compute_root(&leaves), "{first_count} {round}");
                for change in 0..round % 7 {
                    let index = match (round + change) % 3 {
                        0 => hashes.len(),
                        _ => (round * 31 + change * 17) % hashes.len().max(1),
                    };
                    let hash = hash_node(&[round as u8; 32], &[change as u8; 32]);
                    store_node(&mut hashes, index, hash);
                    tree.set_header(index, &hash);
                }
            }
        }
    }
}
