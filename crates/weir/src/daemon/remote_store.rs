//! The store of a leaf whose daemon is running, as the git bridge uses it.

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use weir_format::codec::Reader;
use weir_format::{Artifact, Id, Record, Reference, encode_records};
use weir_git::{Catalog, ImportMatches, ImportQuery, TimeQuery};
use weir_history::{GraphNode, HistoryError, RecordGrouper, RecordSink, Repository};
use weir_lib::location::Location;
use weir_lib::operations::imported_tags::decode_tags;
use weir_lib::operations::store::{StoreRequest, StoreResult};
use weir_lib::progress::ProgressUpdate;
use weir_lib::{ApiResult, Caller, Context, ErrorCode};
use weir_protocol::{BranchRecord, Tag};
use weir_store::Head;
use weir_sync::HubAddress;

use super::client::DaemonClient;

/// The limits of one request with records. Each request waits for an fsync.
const MAX_GROUP_CONTENT_BYTES: usize = 64 << 20;
const MAX_GROUP_PAYLOAD_BYTES: usize = 16 << 20;
/// The most times in one request.
const MAX_REQUEST_TIME_COUNT: usize = 65_536;
/// The most ids in one request.
const MAX_REQUEST_ID_COUNT: usize = 512;

/// Makes each call of the store a request to the daemon.
pub(crate) struct RemoteStore {
    daemon: Mutex<DaemonClient>,
    streams: Arc<MemoryStreams>,
    grouper: Mutex<RecordGrouper>,
}

impl RemoteStore {
    /// Connects on the first call.
    pub(crate) fn new(location: &Location, context: &Context) -> Self {
        let streams = Arc::new(MemoryStreams::default());
        let context = Context::new(
            context.environment.clone(),
            context.explicit_timeout,
            streams.clone(),
        );
        RemoteStore {
            daemon: DaemonClient::new(location, &context).into(),
            streams,
            grouper: RecordGrouper::new(MAX_GROUP_CONTENT_BYTES, MAX_GROUP_PAYLOAD_BYTES).into(),
        }
    }

    /// Returns the hubs that the daemon knows.
    pub(crate) fn list_hubs(&self) -> ApiResult<Vec<HubAddress>> {
        Ok(self.send_query(&StoreRequest::ListHubs)?.hubs)
    }

    pub(crate) fn select_unrecorded_heads(&self, ids: &[Id]) -> ApiResult<Vec<Id>> {
        Ok(self
            .send_query(&StoreRequest::SelectUnrecordedHeads(ids.to_vec()))?
            .ids)
    }

    /// Has the daemon fetch what the hubs have of an import's source. The result has no `ids`.
    pub(crate) fn match_import(&self, query: ImportQuery) -> Result<ImportMatches, HistoryError> {
        let result = self.send_query(&StoreRequest::MatchImport(query))?;
        Ok(ImportMatches {
            last_imports: result.last_imports,
            merge_closing_ids: result.ids.into_iter().collect(),
            current_branches: result.branches.into_iter().collect(),
            ..ImportMatches::default()
        })
    }

    /// Returns the result and the output stream of `request`, whose input stream is `input`.
    fn exchange_streams(
        &self,
        request: &StoreRequest,
        input: Bytes,
    ) -> Result<(StoreResult, Vec<u8>), HistoryError> {
        let mut daemon = self.daemon.lock();
        *self.streams.input.lock() = input;
        let result = daemon.run_in_daemon(request, &["-".into()]);
        let output = std::mem::take(&mut *self.streams.output.lock());
        let error = match result {
            Ok(result) => return Ok((result, output)),
            Err(error) => error,
        };
        Err(match (request, error.code) {
            (&StoreRequest::ReadArtifact(reference), ErrorCode::Damaged) => {
                HistoryError::Damaged(reference)
            }
            _ => HistoryError::Storage(error.into()),
        })
    }

    fn send_query(&self, request: &StoreRequest) -> Result<StoreResult, HistoryError> {
        Ok(self.exchange_streams(request, Bytes::new())?.0)
    }

    fn send_group(&self, group: Option<Vec<Record>>) -> Result<(), HistoryError> {
        if let Some(records) = group {
            self.exchange_streams(&StoreRequest::WriteRecords, encode_records(&records))?;
        }
        Ok(())
    }
}

impl Repository for RemoteStore {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact, HistoryError> {
        let (result, content) =
            self.exchange_streams(&StoreRequest::ReadArtifact(reference), Bytes::new())?;
        if !result.is_stored {
            return Err(HistoryError::Missing(reference));
        }
        Ok(Artifact::parse(reference.kind, content.into())?)
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool, HistoryError> {
        let result = self.send_query(&StoreRequest::ContainsArtifact(reference))?;
        Ok(result.is_stored)
    }

    fn read_blob_batch(&self, ids: &[Id]) -> Result<Vec<Bytes>, HistoryError> {
        let Some(ids) = ids.chunks(MAX_REQUEST_ID_COUNT).next() else {
            return Ok(Vec::new());
        };
        let (result, contents) =
            self.exchange_streams(&StoreRequest::ReadBlobs(ids.to_vec()), Bytes::new())?;
        if result.blob_lengths.is_empty() {
            return Err(HistoryError::Missing(Reference::blob(ids[0])));
        }
        assert_eq!(result.blob_lengths.iter().sum::<usize>(), contents.len());
        let mut contents = Bytes::from(contents);
        Ok(result
            .blob_lengths
            .iter()
            .map(|&length| contents.split_to(length))
            .collect())
    }

    fn contains_blobs(&self, ids: &[Id]) -> Result<Vec<bool>, HistoryError> {
        let mut presences = Vec::new();
        for ids in ids.chunks(MAX_REQUEST_ID_COUNT) {
            let result = self.send_query(&StoreRequest::ContainsBlobs(ids.to_vec()))?;
            presences.extend(result.blob_presences);
        }
        Ok(presences)
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>, HistoryError> {
        let result = self.send_query(&StoreRequest::GetGraphNode(id))?;
        Ok(result.graph_node.map(|node| node.0))
    }
}

/// The grouper stays locked while a group is sent, so that a delta never overtakes its base.
impl RecordSink for RemoteStore {
    fn write_record(&self, record: Record) -> Result<(), HistoryError> {
        let mut grouper = self.grouper.lock();
        self.send_group(grouper.add_record(record))
    }

    fn flush(&self) -> Result<(), HistoryError> {
        let mut grouper = self.grouper.lock();
        self.send_group(grouper.take_group())
    }
}

impl Catalog for RemoteStore {
    fn list_heads(&self, branch: Option<&str>, open_only: bool) -> weir_git::Result<Vec<Head>> {
        let branch = branch.map(str::to_owned);
        let result = self.send_query(&StoreRequest::ListHeads { branch, open_only })?;
        Ok(result.heads.into_iter().map(|head| head.0).collect())
    }

    fn list_open_heads(&self, prefix: &str, limit: usize) -> weir_git::Result<Vec<Head>> {
        let prefix = prefix.to_owned();
        let result = self.send_query(&StoreRequest::ListOpenHeads { prefix, limit })?;
        Ok(result.heads.into_iter().map(|head| head.0).collect())
    }

    fn find_imported(&self, git_ids: &[String]) -> weir_git::Result<Vec<Option<Id>>> {
        let mut ids = Vec::new();
        for git_ids in git_ids.chunks(MAX_REQUEST_ID_COUNT) {
            let result = self.send_query(&StoreRequest::FindImported(git_ids.to_vec()))?;
            ids.extend(result.imported_ids);
        }
        Ok(ids)
    }

    fn list_imported_roots(&self) -> weir_git::Result<Vec<String>> {
        Ok(self.send_query(&StoreRequest::ListImportedRoots)?.git_ids)
    }

    fn find_by_time(&self, query: &TimeQuery) -> weir_git::Result<Vec<Id>> {
        let mut part = TimeQuery::default();
        if query.ancestors.len() <= MAX_REQUEST_ID_COUNT {
            part.ancestors.clone_from(&query.ancestors);
        }
        let mut ids = Vec::new();
        for seconds in Vec::from_iter(query.seconds.iter().copied()).chunks(MAX_REQUEST_TIME_COUNT)
        {
            part.seconds = seconds.iter().copied().collect();
            ids.extend(
                self.send_query(&StoreRequest::FindByTime(part.clone()))?
                    .ids,
            );
        }
        Ok(ids)
    }

    fn list_branch_records(&self) -> weir_git::Result<Vec<BranchRecord>> {
        let result = self.send_query(&StoreRequest::ListBranchRecords)?;
        let decode = |bytes: Vec<u8>| Ok(BranchRecord::read_from(&mut Reader::new(&bytes))?);
        result.branch_records.into_iter().map(decode).collect()
    }

    fn list_passed_tips(&self) -> weir_git::Result<std::collections::BTreeMap<String, Id>> {
        Ok(self.send_query(&StoreRequest::ListPassedTips)?.passed_tips)
    }

    fn list_tags(&self) -> weir_git::Result<Vec<Tag>> {
        let (_, encoded_tags) = self.exchange_streams(&StoreRequest::ListTags, Bytes::new())?;
        Ok(decode_tags(&encoded_tags)?)
    }

    fn get_tags_version(&self) -> weir_git::Result<Option<Id>> {
        Ok(self.send_query(&StoreRequest::GetTagsVersion)?.ids.pop())
    }
}

/// The input and output streams of one request.
#[derive(Default)]
struct MemoryStreams {
    input: Mutex<Bytes>,
    output: Mutex<Vec<u8>>,
}

impl Caller for MemoryStreams {
    fn write_output(&self, bytes: &[u8]) -> io::Result<()> {
        self.output.lock().extend_from_slice(bytes);
        Ok(())
    }

    fn open_input(&self, _path: &Path) -> ApiResult<Box<dyn Read + Send>> {
        Ok(Box::new(std::mem::take(&mut *self.input.lock()).reader()))
    }

    fn check_tree_access(&self, _root: &Path) -> ApiResult<Vec<PathBuf>> {
        Ok(Vec::new())
    }

    fn check_new_directory(&self, _directory: &Path) -> ApiResult<()> {
        Ok(())
    }

    fn report_notice(&self, _message: &str) {}

    fn report_progress(&self, _update: Option<&ProgressUpdate>) {}
}
