//! Access to a leaf's store from another process, for work that must run with the caller's own
//! permissions, such as the git bridge.

use std::io::{Read, Write};

use serde::{Deserialize, Serialize};
use weir_format::limits::MAX_MANIFEST_BYTES;
use weir_format::{FormatError, Id, Reference, parse_records};
use weir_history::{GraphNode, RecordSink, Repository};
use weir_store::{Head, HeadQuery, ManifestInfo};

use super::branch::refresh_tips;
use super::{Access, Operation};
use crate::{ApiResult, Context, Session};

/// The most encoded records in one [`StoreRequest::WriteRecords`]. Any single record fits.
const MAX_WRITE_BYTES: usize = 2 * MAX_MANIFEST_BYTES;
/// A [`StoreRequest::ReadBlobs`] ends with the blob that reaches this much content.
const MAX_READ_BYTES: usize = 4 << 20;

/// One call of the store. Its form is not stable between versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreRequest {
    /// Streams the artifact's content, and answers whether it is stored.
    ReadArtifact(Reference),
    /// Answers whether the artifact is durable.
    ContainsArtifact(Reference),
    /// Streams the contents of the first blobs, up to a size limit or an absent blob, and answers their lengths.
    ReadBlobs(Vec<Id>),
    /// Answers whether each blob is durable.
    ContainsBlobs(Vec<Id>),
    /// Answers the graph node of a manifest, or that it is not visible.
    GetGraphNode(Id),
    /// Answers heads.
    ListHeads {
        /// Their branch, or else all.
        branch: Option<String>,
        /// Whether to leave out closed heads.
        open_only: bool,
    },
    /// Answers manifests, in the order in which they became visible.
    ListTimeline {
        /// The ordinal of the manifest before the first.
        after_ordinal: u64,
        /// The most manifests.
        limit: usize,
    },
    /// Answers the wire encoding of each branch record.
    ListBranchRecords,
    /// Makes the encoded records of the caller's input durable.
    WriteRecords,
}

/// The result of a [`StoreRequest`]. Only the field that the request asks for is set.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StoreResult {
    /// Whether the artifact is stored.
    pub is_stored: bool,
    /// The length of each streamed blob.
    pub blob_lengths: Vec<usize>,
    /// Whether each blob is durable.
    pub blob_presences: Vec<bool>,
    /// The manifest's graph node.
    pub graph_node: Option<SerializedNode>,
    /// The heads.
    pub heads: Vec<SerializedHead>,
    /// The manifests of the timeline.
    pub timeline: Vec<SerializedInfo>,
    /// The encoded branch records.
    pub branch_records: Vec<Vec<u8>>,
}

impl Operation for StoreRequest {
    const NAME: &str = "store";
    type Output = StoreResult;

    fn get_access(&self) -> Access {
        match self {
            Self::WriteRecords => Access::Local,
            _ => Access::Query,
        }
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<StoreResult> {
        let store = session.leaf.node.store();
        let mut result = StoreResult::default();
        match *self {
            Self::ReadArtifact(reference) => {
                if let Some(artifact) = store.read_artifact(reference)? {
                    context.get_output().write_all(artifact.content())?;
                    result.is_stored = true;
                }
            }
            Self::ContainsArtifact(reference) => {
                result.is_stored = store.contains_artifact(reference)?
            }
            Self::ReadBlobs(ref ids) => {
                let mut contents = Vec::new();
                for &id in ids {
                    let Some(blob) = store.read_artifact(Reference::blob(id))? else {
                        break;
                    };
                    contents.extend_from_slice(blob.content());
                    result.blob_lengths.push(blob.content().len());
                    if contents.len() >= MAX_READ_BYTES {
                        break;
                    }
                }
                context.get_output().write_all(&contents)?;
            }
            Self::ContainsBlobs(ref ids) => result.blob_presences = store.contains_blobs(ids)?,
            Self::GetGraphNode(id) => {
                result.graph_node = store.get_graph_node(id)?.map(SerializedNode)
            }
            Self::ListHeads {
                ref branch,
                open_only,
            } => {
                let query = HeadQuery {
                    branch: branch.as_deref(),
                    open_only,
                    after: None,
                };
                let heads = store.list_heads(query, usize::MAX)?;
                result.heads = heads.into_iter().map(SerializedHead).collect();
            }
            Self::ListTimeline {
                after_ordinal,
                limit,
            } => {
                let timeline = store.list_timeline_after(after_ordinal, limit)?;
                result.timeline = timeline.into_iter().map(SerializedInfo).collect();
            }
            Self::ListBranchRecords => {
                refresh_tips(session, context)?;
                for record in weir_sync::list_branch_records(store)? {
                    let mut bytes = Vec::new();
                    record.write_to(&mut bytes);
                    result.branch_records.push(bytes);
                }
            }
            Self::WriteRecords => {
                let mut bytes = Vec::new();
                let input = context.open_input("-".as_ref())?;
                input
                    .take(MAX_WRITE_BYTES as u64 + 1)
                    .read_to_end(&mut bytes)?;
                FormatError::check_limit("write size", bytes.len() as u64, MAX_WRITE_BYTES)?;
                for record in parse_records(bytes.into())? {
                    session.sink.write_record(record)?;
                }
                session.sink.flush()?;
            }
        }
        Ok(result)
    }
}

/// A [`GraphNode`] in a result.
#[derive(Debug, Serialize, Deserialize)]
pub struct SerializedNode(#[serde(with = "GraphNodeFields")] pub GraphNode);

#[derive(Serialize, Deserialize)]
#[serde(remote = "GraphNode")]
struct GraphNodeFields {
    parents: Vec<Id>,
    generation: u64,
    has_complete_history: bool,
    time_microseconds: i64,
}

/// A [`Head`] in a result.
#[derive(Debug, Serialize, Deserialize)]
pub struct SerializedHead(#[serde(with = "HeadFields")] pub Head);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Head")]
struct HeadFields {
    id: Id,
    branch: String,
    time_microseconds: i64,
    closed: bool,
}

/// A [`ManifestInfo`] in a result.
#[derive(Debug, Serialize, Deserialize)]
pub struct SerializedInfo(#[serde(with = "ManifestInfoFields")] pub ManifestInfo);

#[derive(Serialize, Deserialize)]
#[serde(remote = "ManifestInfo")]
struct ManifestInfoFields {
    id: Id,
    ordinal: u64,
    timeline_checksum: u64,
    generation: u64,
    has_complete_history: bool,
    parents: Vec<Id>,
    branch: String,
    time_microseconds: i64,
    closed: bool,
}
