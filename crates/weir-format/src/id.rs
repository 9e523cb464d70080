//! Artifact ids, kinds and references.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;
use std::sync::LazyLock;

use blake3::hazmat::{ContextKey, HasherExt, hash_derive_key_context};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{FormatError, limits};

/// The BLAKE3 hash of an artifact, in the domain of its [`Kind`]. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Id(pub [u8; 32]);

/// The order of the bytes. The prefix almost always decides, without a call of `memcmp`.
impl Ord for Id {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_prefix()
            .cmp(&other.get_prefix())
            .then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for Id {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Hashers are faster on numbers than on a slice. Every byte counts, because a client chooses the ids that it refers to.
impl Hash for Id {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        for &half in self.0.as_chunks().0 {
            state.write_u128(u128::from_le_bytes(half));
        }
    }
}

impl Id {
    /// Hashes `content` in the domain of `kind`.
    pub fn compute(kind: Kind, content: &[u8]) -> Self {
        static CONTEXT_KEYS: LazyLock<[ContextKey; 4]> = LazyLock::new(|| {
            [
                "weir chunk list",
                "weir manifest",
                "weir admin",
                "weir ledger page",
            ]
            .map(hash_derive_key_context)
        });
        let hash = match kind {
            Kind::Blob => blake3::hash(content),
            _ => blake3::Hasher::new_from_context_key(&CONTEXT_KEYS[kind as usize - 1])
                .update(content)
                .finalize(),
        };
        Self(hash.into())
    }

    /// Returns the first eight bytes as a number that sorts as the id does.
    #[inline]
    pub fn get_prefix(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|index| self.0[index]))
    }
}

/// Honours a precision, so `{id:.12}` prints an abbreviation.
impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:.12}")
    }
}

impl FromStr for Id {
    type Err = FormatError;

    fn from_str(text: &str) -> Result<Self, FormatError> {
        let hash = blake3::Hash::from_hex(text).map_err(|_| {
            FormatError::malformed("id", format!("\"{text:.80}\" is not 64 hexadecimal digits"))
        })?;
        Ok(Self(hash.into()))
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?
                .parse()
                .map_err(serde::de::Error::custom)
        } else {
            Deserialize::deserialize(deserializer).map(Self)
        }
    }
}

/// The type of an artifact. The discriminants are part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Kind {
    /// A file's content, or one chunk of it.
    Blob = 0,
    /// The chunks of a large file.
    ChunkList = 1,
    /// A commit.
    Manifest = 2,
    /// A signed membership or token record. It has no references, and nothing references it.
    Admin = 3,
    /// Tags or check results that a leader has recorded. Only the next page references it.
    LedgerPage = 4,
}

impl Kind {
    /// Returns the largest content of an artifact of this kind.
    pub fn get_max_bytes(self) -> usize {
        match self {
            Self::Blob => limits::MAX_BLOB_BYTES,
            Self::ChunkList => limits::MAX_CHUNK_LIST_BYTES,
            Self::Manifest => limits::MAX_MANIFEST_BYTES,
            Self::Admin => limits::MAX_ADMIN_BYTES,
            Self::LedgerPage => limits::MAX_LEDGER_PAGE_BYTES,
        }
    }

    /// Returns `size` if an artifact of this kind may have that many bytes.
    pub fn check_size(self, size: u64) -> Result<usize, FormatError> {
        let field = match self {
            Self::Blob => "blob size",
            Self::ChunkList => "chunk list size",
            Self::Manifest => "manifest size",
            Self::Admin => "admin record size",
            Self::LedgerPage => "ledger page size",
        };
        FormatError::check_limit(field, size, self.get_max_bytes())
    }
}

impl TryFrom<u8> for Kind {
    type Error = FormatError;

    fn try_from(tag: u8) -> Result<Self, FormatError> {
        let kinds = [
            Self::Blob,
            Self::ChunkList,
            Self::Manifest,
            Self::Admin,
            Self::LedgerPage,
        ];
        kinds
            .get(usize::from(tag))
            .copied()
            .ok_or_else(|| FormatError::malformed("kind", format!("unknown tag {tag}")))
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Blob => "blob",
            Self::ChunkList => "chunk_list",
            Self::Manifest => "manifest",
            Self::Admin => "admin",
            Self::LedgerPage => "ledger_page",
        })
    }
}

/// The name of an artifact. Only an artifact of the same kind and id satisfies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Reference {
    /// The hash of the artifact's content.
    pub id: Id,
    /// The kind that the artifact must have.
    pub kind: Kind,
}

impl Reference {
    /// A reference to the blob `id`.
    pub fn blob(id: Id) -> Self {
        Self {
            id,
            kind: Kind::Blob,
        }
    }

    /// A reference to the ledger page `id`.
    pub fn ledger_page(id: Id) -> Self {
        Self {
            id,
            kind: Kind::LedgerPage,
        }
    }

    /// A reference to the chunk list `id`.
    pub fn chunk_list(id: Id) -> Self {
        Self {
            id,
            kind: Kind::ChunkList,
        }
    }

    /// A reference to the manifest `id`.
    pub fn manifest(id: Id) -> Self {
        Self {
            id,
            kind: Kind::Manifest,
        }
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.kind, self.id)
    }
}
