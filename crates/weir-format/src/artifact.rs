//! Decoded artifacts.

use bytes::Bytes;

use crate::{ChunkList, FormatError, Id, Kind, LedgerPage, Manifest, Reference};

/// Valid content with its computed id. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Artifact {
    /// A file's content, or one chunk of it.
    Blob {
        /// The hash of `content`.
        id: Id,
        /// The bytes.
        content: Bytes,
    },
    /// The chunks of a large file.
    ChunkList(ChunkList),
    /// A commit.
    Manifest(Manifest),
    /// Tags or check results.
    LedgerPage(LedgerPage),
    /// A signed change of the hubs or tokens.
    Admin {
        /// The hash of `content`.
        id: Id,
        /// The encoded change and its signature, which is not verified here.
        content: Bytes,
    },
}

impl Artifact {
    /// Validates and hashes `content` as an artifact of `kind`. The result depends on these two alone (I1).
    pub fn parse(kind: Kind, content: Bytes) -> Result<Self, FormatError> {
        kind.check_size(content.len() as u64)?;
        Ok(match kind {
            Kind::Blob => Self::Blob {
                id: Id::compute(kind, &content),
                content,
            },
            Kind::ChunkList => Self::ChunkList(ChunkList::parse(content)?),
            Kind::Manifest => Self::Manifest(Manifest::parse(content)?),
            Kind::LedgerPage => Self::LedgerPage(LedgerPage::parse(content)?),
            Kind::Admin => Self::Admin {
                id: Id::compute(kind, &content),
                content,
            },
        })
    }

    /// The artifact's kind and id.
    pub fn reference(&self) -> Reference {
        match self {
            Self::Blob { id, .. } => Reference::blob(*id),
            Self::ChunkList(chunk_list) => Reference::chunk_list(chunk_list.id()),
            Self::Manifest(manifest) => Reference::manifest(manifest.id()),
            Self::LedgerPage(page) => Reference::ledger_page(page.id()),
            Self::Admin { id, .. } => Reference {
                id: *id,
                kind: Kind::Admin,
            },
        }
    }

    /// The bytes that the id is the hash of.
    pub fn content(&self) -> &Bytes {
        match self {
            Self::Blob { content, .. } | Self::Admin { content, .. } => content,
            Self::ChunkList(chunk_list) => chunk_list.bytes(),
            Self::Manifest(manifest) => manifest.bytes(),
            Self::LedgerPage(page) => page.bytes(),
        }
    }

    /// Everything that must be closed before this artifact is. A reference may repeat.
    pub fn references(&self) -> Box<dyn Iterator<Item = Reference> + '_> {
        match self {
            Self::Blob { .. } | Self::Admin { .. } => Box::new(std::iter::empty()),
            Self::ChunkList(chunk_list) => Box::new(chunk_list.chunk_ids().map(Reference::blob)),
            Self::Manifest(manifest) => Box::new(manifest.references()),
            Self::LedgerPage(page) => {
                Box::new(page.get_previous().map(|head| head.reference()).into_iter())
            }
        }
    }
}
