//! The new check results, for their event stream.
//!
//! The ledger is the same chain on every hub, so a position in it is a cursor that all hubs understand.

use serde::Serialize;
use weir_format::{Id, Ledger, LedgerHead};
use weir_lib::operations::check::CheckRecord;
use weir_lib::{ApiError, ApiResult, ErrorCode, LocalQueries};
use weir_sync::LedgerHeads;

use super::branch_events::START_CURSOR;

/// The data of one event.
#[derive(Serialize)]
pub(super) struct CheckEvent {
    /// The manifest that has the result.
    id: Id,
    #[serde(flatten)]
    record: CheckRecord,
}

/// A position in the ledger of check results.
pub(super) struct CheckPosition {
    /// The last page that has been read.
    page: Option<LedgerHead>,
    /// How many of its entries have been sent, unless all have.
    entry_count: Option<usize>,
}

impl CheckPosition {
    /// Starts after `cursor`, or else after the last result. Also returns that position as a cursor.
    pub(super) fn open(queries: &LocalQueries, cursor: Option<&str>) -> ApiResult<(Self, String)> {
        let head = read_head(queries)?;
        let position = match cursor {
            None => Self {
                page: head,
                entry_count: None,
            },
            Some(START_CURSOR) => Self {
                page: None,
                entry_count: None,
            },
            Some(cursor) => Self::parse(cursor).ok_or_else(|| create_cursor_error(cursor))?,
        };
        let cursor = position.format_cursor();
        if position.page.map(|page| page.page_number) > head.map(|head| head.page_number) {
            let message = format!("the cursor {cursor} is ahead of this hub");
            return Err(ApiError::new(ErrorCode::Unavailable, message).with_hint(
                "retry, or use the hub that issued the cursor; after a restore, pass `start`",
            ));
        }
        position.check_chain(queries, head)?;
        Ok((position, cursor))
    }

    fn parse(cursor: &str) -> Option<Self> {
        let mut parts = cursor.splitn(3, '.');
        let page = LedgerHead {
            ledger: Ledger::Checks,
            page_number: parts.next()?.parse().ok()?,
            id: parts.next()?.parse().ok()?,
        };
        Some(Self {
            page: Some(page),
            entry_count: parts.next().map(str::parse).transpose().ok()?,
        })
    }

    fn format_cursor(&self) -> String {
        match (self.page, self.entry_count) {
            (None, _) => START_CURSOR.to_owned(),
            (Some(page), None) => format!("{}.{}", page.page_number, page.id),
            (Some(page), Some(count)) => format!("{}.{}.{count}", page.page_number, page.id),
        }
    }

    /// Fails unless the chain of `head` has this position. A restore may have lost it.
    fn check_chain(&self, queries: &LocalQueries, head: Option<LedgerHead>) -> ApiResult<()> {
        match (self.page, head) {
            (None, _) => Ok(()),
            (Some(page), Some(head))
                if queries
                    .store()
                    .find_ledger_page_id(head, page.page_number)?
                    == Some(page.id) =>
            {
                Ok(())
            }
            _ => Err(create_cursor_error(&self.format_cursor())),
        }
    }

    /// Whether [`Self::take_page`] has anything to read. It reads only memory.
    pub(super) fn may_have_next(&self, queries: &LocalQueries) -> ApiResult<bool> {
        Ok(self.entry_count.is_some() || read_head(queries)? != self.page)
    }

    /// Returns the unsent results of one page, each with its cursor, or `None` at the end of the ledger.
    pub(super) fn take_page(
        &mut self,
        queries: &LocalQueries,
    ) -> ApiResult<Option<Vec<(String, CheckEvent)>>> {
        let head = read_head(queries)?;
        self.check_chain(queries, head)?;
        let Some(head) = head else { return Ok(None) };
        let page_number =
            self.page.map_or(0, |page| page.page_number) + u64::from(self.entry_count.is_none());
        let Some(id) = queries.store().find_ledger_page_id(head, page_number)? else {
            return Ok(None);
        };
        let entries = LedgerHeads::read_check_page(queries.store(), id)?;
        self.page = Some(LedgerHead {
            page_number,
            id,
            ..head
        });
        let mut events = Vec::new();
        for (index, entry) in entries
            .into_iter()
            .enumerate()
            .skip(self.entry_count.unwrap_or(0))
        {
            if let Some((id, result)) = entry {
                self.entry_count = Some(index + 1);
                events.push((
                    self.format_cursor(),
                    CheckEvent {
                        id,
                        record: result.into(),
                    },
                ));
            }
        }
        self.entry_count = None;
        Ok(Some(events))
    }
}

fn read_head(queries: &LocalQueries) -> ApiResult<Option<LedgerHead>> {
    Ok(weir_sync::read_ledger_head(
        queries.store(),
        Ledger::Checks,
    )?)
}

fn create_cursor_error(cursor: &str) -> ApiError {
    let message = format!("\"{cursor:.100}\" is not a position among the check results");
    ApiError::new(ErrorCode::InvalidCursor, message)
        .with_hint("pass an earlier event's id, or `start`")
}
