//! Lists of heads and of protected branches. A protected branch's tip comes before its heads.

use weir_format::Id;
use weir_protocol::BranchRecord;
use weir_store::{Head, HeadQuery, Store};
use weir_sync::{
    is_landing_head, list_branch_records, read_branch_record, read_controls, read_passed_tip,
};

use super::cursor::{create_malformed_cursor_error, decode_cursor, encode_cursor};
use crate::{ApiResult, BranchList, HeadRecord, HeadsPage, HeadsQuery, ProtectedBranch};

/// The position of a list of heads, which interleaves tips with the store's heads.
#[derive(Default)]
pub(super) struct HeadsCursor {
    /// The last of the store's heads that has been examined.
    pub last_head: Option<Id>,
    /// The last branch whose tip has been listed, or the empty string.
    last_tip_branch: String,
}

impl HeadsCursor {
    pub(super) fn decode(cursor: &str) -> ApiResult<Self> {
        let (last_head, last_tip_branch) = serde_json::from_slice(&decode_cursor(cursor)?)
            .map_err(|_| create_malformed_cursor_error(cursor))?;
        Ok(Self {
            last_head,
            last_tip_branch,
        })
    }

    fn encode(&self) -> String {
        encode_cursor(
            &serde_json::to_vec(&(self.last_head, &self.last_tip_branch))
                .expect("a cursor serializes"),
        )
    }
}

/// Returns the tip of `branch`, if it is protected and has one.
pub(super) fn find_tip(store: &Store, branch: &str) -> ApiResult<Option<Id>> {
    Ok(read_branch_record(store, branch)?.and_then(|record| record.get_tip()))
}

/// Returns up to `limit` heads after `cursor`.
pub(super) fn read_heads_page(
    store: &Store,
    query: &HeadsQuery,
    mut cursor: HeadsCursor,
    limit: usize,
) -> ApiResult<HeadsPage> {
    query
        .branch
        .as_deref()
        .map(weir_format::validate_literal_branch)
        .transpose()?;
    // Each record is read once. A second read could return a first tip, which the page would then list as a fork.
    let records = match &query.branch {
        Some(branch) => Vec::from_iter(read_branch_record(store, branch)?),
        None => list_branch_records(store)?,
    };
    let tips = Vec::from_iter(records.iter().filter(|record| record.get_tip().is_some()));
    let mut tip_index = tips.partition_point(|record| record.branch <= cursor.last_tip_branch);
    let mut leaves = Vec::new();
    let mut heads = Vec::<Head>::new().into_iter().peekable();
    loop {
        if heads.peek().is_none() {
            let head_query = HeadQuery {
                branch: query.branch.as_deref(),
                open_only: query.open,
                after: cursor.last_head,
            };
            heads = store
                .list_heads(head_query, limit + 1)?
                .into_iter()
                .peekable();
        }
        let next_tip = tips
            .get(tip_index)
            .filter(|tip| heads.peek().is_none_or(|head| tip.branch <= head.branch));
        let record = if let Some(tip) = next_tip {
            HeadRecord {
                id: tip.get_tip().expect("the record has a tip"),
                branch: tip.branch.clone(),
                closed: false,
                fork: false,
                details: None,
            }
        } else if let Some(head) = heads.next() {
            let record = records
                .binary_search_by(|record| record.branch.cmp(&head.branch))
                .ok()
                .map(|index| &records[index]);
            if !is_listed(store, &head, record.and_then(BranchRecord::get_tip))? {
                cursor.last_head = Some(head.id);
                continue;
            }
            HeadRecord {
                id: head.id,
                branch: head.branch,
                closed: head.closed,
                fork: record.is_some_and(BranchRecord::are_heads_forks) && !head.closed,
                details: None,
            }
        } else {
            return Ok(HeadsPage {
                leaves,
                next_cursor: None,
            });
        };
        if leaves.len() == limit {
            return Ok(HeadsPage {
                leaves,
                next_cursor: Some(cursor.encode()),
            });
        }
        if next_tip.is_some() {
            tip_index += 1;
            cursor.last_tip_branch.clone_from(&record.branch);
        } else {
            cursor.last_head = Some(record.id);
        }
        leaves.push(record);
    }
}

/// Whether `head` is listed beside the `tip` of its branch.
fn is_listed(store: &Store, head: &Head, tip: Option<Id>) -> ApiResult<bool> {
    Ok(Some(head.id) != tip && (head.closed || !is_landing_head(store, head.id, &head.branch)?))
}

/// Describes the protected branches among `records`.
pub(super) fn describe_branches(
    store: &Store,
    records: Vec<BranchRecord>,
) -> ApiResult<BranchList> {
    let mut branches = Vec::new();
    for record in records.into_iter().filter(BranchRecord::is_protected) {
        let tip = record.get_tip();
        let mut fork_count = 0;
        if record.are_heads_forks() {
            let query = HeadQuery {
                branch: Some(&record.branch),
                open_only: true,
                after: None,
            };
            for head in store.list_heads(query, usize::MAX)? {
                fork_count += usize::from(is_listed(store, &head, tip)?);
            }
        }
        let controls = read_controls(store, &record.branch)?;
        branches.push(ProtectedBranch {
            passed_tip: read_passed_tip(store, &record.branch)?,
            required_stack_checks: controls.stack_checks,
            tip_checks: controls.tip_checks,
            paused_by: controls.paused_by,
            allowed_tokens: record.policy.allowed_tokens().to_vec(),
            required_checks: record.policy.required_checks().to_vec(),
            name: record.branch,
            tip,
            fork_count,
        });
    }
    Ok(BranchList { branches })
}
