//! The blobs for a leaf that is far behind. No other leaf has its bases, so nothing that depends on them is cached,
//! and no content is read.

use weir_format::{Id, Record};
use weir_store::StoreError;

use super::blobs::BlobEncoder;

pub(super) struct JumpEncoder<'a> {
    blobs: BlobEncoder<'a>,
}

impl<'a> JumpEncoder<'a> {
    pub(super) fn new(blobs: BlobEncoder<'a>) -> Self {
        Self { blobs }
    }

    /// Returns what a clone gets, without the root if that is the leaf's `base_id`.
    pub(super) fn encode_blob(
        &mut self,
        id: Id,
        base_id: Option<Id>,
    ) -> Result<Vec<Record>, StoreError> {
        let mut chain = self.blobs.encode_with_root(id)?;
        let is_base = |record: &Record| record.id != id && Some(record.id) == base_id;
        let count = chain.iter().position(is_base).map_or(0, |index| index + 1);
        Ok(chain.split_off(count))
    }
}
