//! `blob put`.

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_history::{MemoryRepository, RecordSink};

use super::{Access, Operation};
use crate::{ApiError, ApiResult, Context, LocalPath, Session};

/// Stores content and pushes it, also if this leaf holds it already, since the hubs may lack it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PutBlobsRequest {
    /// The files whose content to store.
    #[serde(default)]
    pub files: Vec<LocalPath>,
}

/// The result of a [`PutBlobsRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutBlobsResult {
    /// The id of each content, in order.
    pub ids: Vec<Id>,
    /// The hubs that hold it.
    pub acknowledged_by: Vec<String>,
}

impl Operation for PutBlobsRequest {
    const NAME: &str = "put_blobs";
    type Output = PutBlobsResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn list_input_paths(&self) -> &[LocalPath] {
        &self.files
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<PutBlobsResult> {
        let sink = &session.sink;
        // A history leaves out the artifacts that its repository holds, and this one holds none.
        let (_, empty_history) = MemoryRepository::create_with_history();
        let mut ids: Vec<Id> = Vec::new();
        for path in &self.files {
            let file = context.open_input(path)?;
            let content = empty_history.write_file(file, None, sink);
            ids.push(
                content
                    .map_err(|error| ApiError::from(error).with_context(path.display()))?
                    .id,
            );
        }
        sink.flush()?;
        let hubs = session
            .leaf
            .push(context)
            .map_err(|error| error.with_detail("ids", &ids))?;
        Ok(PutBlobsResult {
            ids,
            acknowledged_by: hubs,
        })
    }
}
