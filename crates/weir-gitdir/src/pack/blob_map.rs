//! The git id of each file content in a pack.

use gix_hash::ObjectId;
use weir_format::Id;

/// Starts the encoding. Each row then has 32 bytes of weir id and 20 of git id. After them is a CRC-32, unless 0.5.0 wrote them.
pub(super) const MAGIC: &[u8; 16] = b"weir blob ids 1\n";
const ROW_BYTES: usize = 32 + 20;

pub(crate) struct BlobMap {
    /// Sorted.
    rows: Vec<(Id, ObjectId)>,
    /// The first row of each of equal ranges of ids, and then the row count.
    bucket_starts: Vec<u32>,
}

fn get_bucket_index(id: Id, bucket_count: usize) -> usize {
    let prefix = u32::from_be_bytes(*id.0.first_chunk().expect("an id has 32 bytes"));
    ((u64::from(prefix) * bucket_count as u64) >> 32) as usize
}

impl BlobMap {
    pub(crate) fn new(mut rows: Vec<(Id, ObjectId)>) -> Self {
        rows.sort_unstable_by_key(|&(id, _)| id);
        rows.dedup();
        let bucket_count = rows.len() + 1;
        let mut bucket_starts = Vec::with_capacity(bucket_count + 1);
        for (index, &(id, _)) in rows.iter().enumerate() {
            bucket_starts.resize(get_bucket_index(id, bucket_count) + 1, index as u32);
        }
        bucket_starts.resize(bucket_count + 1, rows.len() as u32);
        Self {
            rows,
            bucket_starts,
        }
    }

    pub(crate) fn get_rows(&self) -> &[(Id, ObjectId)] {
        &self.rows
    }

    pub(crate) fn find_git_id(&self, id: Id) -> Option<ObjectId> {
        let index = get_bucket_index(id, self.bucket_starts.len() - 1);
        let rows =
            &self.rows[self.bucket_starts[index] as usize..self.bucket_starts[index + 1] as usize];
        rows.iter().find(|row| row.0 == id).map(|row| row.1)
    }

    /// Returns `None` if weir did not write `content`.
    pub(super) fn decode(content: &[u8]) -> Option<Self> {
        Some(Self::new(Self::parse_rows(content)?.collect()))
    }

    /// Returns `None` if weir did not write `content`.
    pub(super) fn parse_rows(content: &[u8]) -> Option<impl Iterator<Item = (Id, ObjectId)>> {
        let parse_row = |row: &[u8; ROW_BYTES]| {
            let (id, git_id) = row.split_first_chunk().expect("a row starts with an id");
            (Id(*id), ObjectId::from_bytes_or_panic(git_id))
        };
        let rows = content.strip_prefix(MAGIC)?.as_chunks().0;
        Some(rows.iter().map(parse_row))
    }

    /// Whether `content` has no row that a power loss has zeroed. A truncated one only lacks rows.
    pub(super) fn is_intact(content: &[u8]) -> bool {
        let Some(rows) = content.strip_prefix(MAGIC) else {
            return false;
        };
        match (rows.len() % ROW_BYTES, content.split_last_chunk()) {
            (0, _) => !rows.chunks(ROW_BYTES).any(|row| row.ends_with(&[0; 8])),
            (_, tail) => tail
                .is_some_and(|(body, checksum)| crc32fast::hash(body).to_be_bytes() == *checksum),
        }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut content = MAGIC.to_vec();
        for (id, git_id) in &self.rows {
            content.extend(id.0);
            content.extend(git_id.as_slice());
        }
        content.extend(crc32fast::hash(&content).to_be_bytes());
        content
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn map_finds_exactly_its_rows_after_encoding_and_detects_damage() {
        let make_row = |index: u32| {
            let id = Id::compute(weir_format::Kind::Blob, &index.to_be_bytes());
            (id, ObjectId::from_bytes_or_panic(&id.0[12..]))
        };
        for row_count in [0, 1, 2, 1000] {
            let mut content = BlobMap::new((0..row_count).map(make_row).collect()).encode();
            let map = BlobMap::decode(&content).unwrap();
            for index in 0..row_count + 100 {
                let (id, git_id) = make_row(index);
                assert_eq!(map.find_git_id(id), (index < row_count).then_some(git_id));
            }
            assert!(BlobMap::is_intact(&content));
            assert!(BlobMap::is_intact(&content[..content.len() - 4]));
            content[MAGIC.len()] ^= 1;
            assert!(!BlobMap::is_intact(&content));
        }
    }
}
