//! Access to a leaf's store from another process, for work that must run with the caller's own
//! permissions, such as the git bridge.

use std::collections::BTreeMap;
use std::io::{Read, Write};

use serde::{Deserialize, Serialize};
use weir_format::limits::MAX_MANIFEST_BYTES;
use weir_format::{FormatError, Id, Ledger, Reference, parse_records};
use weir_git::{Catalog, ImportQuery, TimeQuery};
use weir_history::{GraphNode, RecordSink, Repository};
use weir_store::Head;
use weir_sync::{HubAddress, LedgerHeads, read_ledger_head};

use super::branch::refresh_tips;
use super::imported_tags::{encode_tags, queue_tags};
use super::{Access, Operation};
use crate::history::import_matches::fetch_import_matches;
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
    /// Answers open heads.
    ListOpenHeads {
        /// The start of their branches' names.
        prefix: String,
        /// The most heads.
        limit: usize,
    },
    /// Answers those of these heads that a git push may have written without recording them in its lock.
    SelectUnrecordedHeads(Vec<Id>),
    /// Answers the manifest of each git commit, if it was imported.
    FindImported(Vec<String>),
    /// Answers the git commits that were imported without a parent.
    ListImportedRoots,
    /// Answers the manifests that match.
    FindByTime(TimeQuery),
    /// Waits until the leaf has all that its hub has now.
    Pull,
    /// Answers for the whole repository, and fetches the manifests of the answer.
    MatchImport(ImportQuery),
    /// Answers the wire encoding of each branch record.
    ListBranchRecords,
    /// Answers the passed tips.
    ListPassedTips,
    /// Streams the encoded tags.
    ListTags,
    /// Answers an id that changes whenever the tags do, if there is any tag.
    GetTagsVersion,
    /// Keeps these encoded tags for the next push to create.
    QueueTags(Vec<u8>),
    /// Answers the hubs that the leaf knows.
    ListHubs,
    /// Makes the encoded records of the caller's input durable.
    WriteRecords,
    /// Waits until two hubs hold every earlier write of the leaf.
    WaitUntilAcknowledged,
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
    /// The manifest of each git commit.
    pub imported_ids: Vec<Option<Id>>,
    /// The git commits.
    pub git_ids: Vec<String>,
    /// The names of branches.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub branches: Vec<String>,
    /// The manifests.
    pub ids: Vec<Id>,
    /// The last imports of the protected branches.
    pub last_imports: BTreeMap<String, Vec<Id>>,
    /// The hubs.
    pub hubs: Vec<HubAddress>,
    /// The encoded branch records.
    pub branch_records: Vec<Vec<u8>>,
    /// The passed tip of each branch that has one.
    #[serde(default)]
    pub passed_tips: BTreeMap<String, Id>,
}

impl Operation for StoreRequest {
    const NAME: &str = "store";
    type Output = StoreResult;

    fn get_access(&self) -> Access {
        match self {
            Self::WriteRecords | Self::QueueTags(_) => Access::Local,
            Self::WaitUntilAcknowledged | Self::Pull | Self::MatchImport(_) => Access::Network,
            _ => Access::Query,
        }
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<StoreResult> {
        let store = session.leaf.node.store();
        let catalog = &session.leaf.catalog;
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
                let heads = catalog.list_heads(branch.as_deref(), open_only)?;
                result.heads = heads.into_iter().map(SerializedHead).collect();
            }
            Self::ListOpenHeads { ref prefix, limit } => {
                let heads = store.list_open_heads_by_prefix(prefix, limit)?;
                result.heads = heads.into_iter().map(SerializedHead).collect();
            }
            Self::SelectUnrecordedHeads(ref ids) => {
                let ledgers = LedgerHeads {
                    tags: None,
                    checks: read_ledger_head(store, Ledger::Checks)?,
                };
                for &id in ids {
                    result
                        .ids
                        .extend(ledgers.is_head_unrecorded(store, id)?.then_some(id));
                }
            }
            Self::FindImported(ref git_ids) => {
                result.imported_ids = catalog.find_imported(git_ids)?
            }
            Self::ListImportedRoots => result.git_ids = store.list_imported_roots()?,
            Self::FindByTime(ref query) => result.ids = catalog.find_by_time(query)?,
            Self::Pull => session.leaf.pull(context, || Ok(()))?,
            Self::MatchImport(ref query) => {
                let matches = fetch_import_matches(query.clone(), session, context)?;
                result.last_imports = matches.last_imports;
                result.branches = Vec::from_iter(matches.current_branches);
                result.ids = Vec::from_iter(matches.merge_closing_ids);
            }
            Self::ListBranchRecords => {
                refresh_tips(session, context)?;
                for record in weir_sync::list_branch_records(store)? {
                    let mut bytes = Vec::new();
                    record.write_to(&mut bytes);
                    result.branch_records.push(bytes);
                }
            }
            Self::ListPassedTips => result.passed_tips = catalog.list_passed_tips()?,
            Self::ListTags => context
                .get_output()
                .write_all(&encode_tags(&catalog.list_tags()?))?,
            Self::GetTagsVersion => result.ids.extend(catalog.get_tags_version()?),
            Self::QueueTags(ref encoded_tags) => queue_tags(encoded_tags, session)?,
            Self::ListHubs => result.hubs = session.leaf.node.get_config().hubs,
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
            Self::WaitUntilAcknowledged => drop(session.leaf.push(context)?),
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
