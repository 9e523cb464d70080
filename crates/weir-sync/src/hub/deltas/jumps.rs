//! The blobs for a leaf that is far behind. No other leaf has its bases, so nothing that depends on them is cached,
//! and no content is read (journal/design/stale-leaves.md).

use weir_format::delta::SharedRanges;
use weir_format::{Encoding, Id, Record};
use weir_store::StoreError;

use super::blobs::BlobEncoder;

pub(super) struct JumpEncoder<'a> {
    blobs: BlobEncoder<'a>,
    /// That of the previous blob. The versions of a file are requested together.
    last_base: Option<Base>,
}

/// A blob that the leaf has.
struct Base {
    id: Id,
    /// The root of its chain on this hub, and what it copies from that. `None` unless it is one delta on the root.
    root: Option<(Id, SharedRanges)>,
}

impl<'a> JumpEncoder<'a> {
    pub(super) fn new(blobs: BlobEncoder<'a>) -> Self {
        Self {
            blobs,
            last_base: None,
        }
    }

    /// Returns a delta on the leaf's `base_id` if both blobs have one root, and otherwise what a clone gets.
    pub(super) fn encode_blob(
        &mut self,
        id: Id,
        base_id: Option<Id>,
    ) -> Result<Vec<Record>, StoreError> {
        let mut chain = self.blobs.encode_with_root(id)?;
        let Some(base_id) = base_id.filter(|&base_id| base_id != id) else {
            return Ok(chain);
        };
        if let Some(index) = chain.iter().position(|record| record.id == base_id) {
            return Ok(chain.split_off(index + 1));
        }
        if let [root, delta] = &chain[..]
            && let Some((root_id, ranges)) = &self.load_base(base_id)?.root
            && *root_id == root.id
            && let Some(payload) =
                ranges.rebase_delta(&delta.payload, delta.content_length as usize)
        {
            return Ok(vec![Record {
                encoding: Encoding::Delta { base: base_id },
                payload: payload.into(),
                ..*delta
            }]);
        }
        Ok(chain)
    }

    fn load_base(&mut self, id: Id) -> Result<&Base, StoreError> {
        let base = match self.last_base.take() {
            Some(base) if base.id == id => base,
            _ => {
                let root = match &self.blobs.encode_with_root(id)?[..] {
                    [root, delta] => SharedRanges::from_delta(
                        root.content_length as usize,
                        &delta.payload,
                        delta.content_length as usize,
                    )
                    .map(|ranges| (root.id, ranges)),
                    _ => None,
                };
                Base { id, root }
            }
        };
        Ok(self.last_base.insert(base))
    }
}
