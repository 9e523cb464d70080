//! A collision-resistant hash of a set of ids, which does not depend on their order: LtHash, with BLAKE3.

use weir_format::Id;

/// 1,024 lanes of 16 bits. Collisions of a much shorter sum are easy to find (journal/bugs/landing/cursor-checksum-collides.md).
const STATE_BYTES: usize = 2048;

/// The lane-wise wrapping sum of each id's extended hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SetHash(pub Box<[u8; STATE_BYTES]>);

impl Default for SetHash {
    fn default() -> Self {
        Self(Box::new([0; STATE_BYTES]))
    }
}

impl SetHash {
    pub(crate) fn insert(&mut self, id: Id) {
        let mut addends = [0; STATE_BYTES];
        blake3::Hasher::new()
            .update(&id.0)
            .finalize_xof()
            .fill(&mut addends);
        for (lane, addend) in self
            .0
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(addends.as_chunks().0)
        {
            *lane = u16::from_le_bytes(*lane)
                .wrapping_add(u16::from_le_bytes(*addend))
                .to_le_bytes();
        }
    }

    pub(crate) fn compute_digest(&self) -> [u8; 16] {
        let hash = blake3::hash(&*self.0);
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}
