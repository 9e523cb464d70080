//! The timeline and the ancestry log.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_format::{Id, Manifest, unescape_path, validate_path};
use weir_history::{Log, LogFilter};
use weir_store::ManifestInfo;

use super::cursor::{create_malformed_cursor_error, decode_cursor, encode_cursor};
use super::log_filter::RecordFilter;
use super::{LocalQueries, fill_page};
use crate::{ApiError, ApiResult, ErrorCode, LogPage, LogQuery, ManifestRecord, PageRequest};

/// The most manifests that one timeline page examines for a path. It bounds the time of a request.
const PATH_SCAN_COUNT: usize = 10_000;
/// A page of ancestors ends after this time, however few match.
const MAX_PAGE_DURATION: Duration = Duration::from_millis(500);
const MAX_SUSPENDED_LOG_COUNT: usize = 16;

/// A page of a log.
pub(crate) struct LocalLogPage {
    pub page: LogPage,
    /// Whether this page or an earlier one has reached a scoped leaf's horizon.
    pub is_truncated: bool,
}

/// The walks behind the latest cursors, so that the next page need not repeat them.
#[derive(Default)]
pub(super) struct SuspendedLogs(Mutex<VecDeque<(LogQuery, String, Log)>>);

impl SuspendedLogs {
    fn insert(&self, query: &LogQuery, cursor: &str, log: Log) {
        let mut logs = self.0.lock();
        logs.truncate(MAX_SUSPENDED_LOG_COUNT - 1);
        logs.push_front((query.clone(), cursor.to_owned(), log));
    }

    /// Returns the walk behind `cursor`, which is that of `start_log` after `skip_count` manifests.
    fn resume(
        &self,
        query: &LogQuery,
        cursor: Option<&str>,
        skip_count: u64,
        start_log: impl FnOnce() -> ApiResult<Log>,
    ) -> ApiResult<Log> {
        for (suspended_query, suspended_cursor, log) in &*self.0.lock() {
            if suspended_query == query && Some(suspended_cursor.as_str()) == cursor {
                return Ok(log.clone());
            }
        }
        let mut log = start_log()?;
        for manifest in log.by_ref().take(skip_count as usize) {
            manifest?;
        }
        Ok(log)
    }
}

/// The set of the first `ordinal` manifests in a node's timeline. Its text form is a cursor.
///
/// Nodes link concurrent manifests in different orders, so an ordinal alone means nothing on another node. With the
/// checksum, a node accepts a position exactly when its own first `ordinal` manifests are the same set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimelinePosition {
    ordinal: u64,
    checksum: u64,
    /// A writer can make checksums collide, but not this. Positions from before 0.5.0 lack it.
    hash: Option<u128>,
}

impl TimelinePosition {
    /// The number of manifests before this position.
    pub fn ordinal(self) -> u64 {
        self.ordinal
    }

    /// Returns whether a client with `cursor` has seen this set. If either is from before 0.5.0, the checksum decides.
    fn matches_cursor(self, cursor: Self) -> bool {
        (self.ordinal, self.checksum) == (cursor.ordinal, cursor.checksum)
            && self
                .hash
                .zip(cursor.hash)
                .is_none_or(|(own, other)| own == other)
    }
}

impl From<&ManifestInfo> for TimelinePosition {
    fn from(info: &ManifestInfo) -> Self {
        Self {
            ordinal: info.ordinal,
            checksum: info.timeline_checksum,
            hash: info.timeline_hash.map(u128::from_be_bytes),
        }
    }
}

impl fmt::Display for TimelinePosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.ordinal, self.checksum)?;
        self.hash
            .map_or(Ok(()), |hash| write!(formatter, "{hash:032x}"))
    }
}

impl FromStr for TimelinePosition {
    type Err = ApiError;

    fn from_str(cursor: &str) -> ApiResult<Self> {
        let parse_fields = |(ordinal, digits): (&str, &str)| {
            let (checksum, hash) = digits.split_at_checked(16).unwrap_or((digits, ""));
            Some(Self {
                ordinal: ordinal.parse().ok()?,
                checksum: u64::from_str_radix(checksum, 16).ok()?,
                hash: match hash {
                    "" => None,
                    _ => Some(u128::from_str_radix(hash, 16).ok()?),
                },
            })
        };
        cursor
            .split_once('-')
            .and_then(parse_fields)
            .ok_or_else(|| create_malformed_cursor_error(cursor))
    }
}

impl LocalQueries {
    /// Describes a visible manifest.
    pub fn describe_manifest(&self, id: Id) -> ApiResult<ManifestRecord> {
        self.require_visible(id)?;
        self.create_record(&self.history.read_manifest(id)?)
    }

    fn create_record(&self, manifest: &Manifest) -> ApiResult<ManifestRecord> {
        Ok(ManifestRecord {
            pushed_by: self.store.find_reported_pusher(manifest.id())?,
            ..ManifestRecord::new(manifest.id(), manifest.header().clone())
        })
    }

    /// Returns the position after the newest visible manifest.
    pub fn get_timeline_end(&self) -> ApiResult<TimelinePosition> {
        self.get_timeline_position(u64::MAX)
    }

    /// Fails unless this node's timeline passes through `position`.
    pub fn check_timeline_position(&self, position: TimelinePosition) -> ApiResult<()> {
        match self.get_timeline_position(position.ordinal)? {
            actual if actual.matches_cursor(position) => Ok(()),
            actual if actual.ordinal < position.ordinal => Err(ApiError::new(
                ErrorCode::Unavailable,
                format!(
                    "the cursor {position} is ahead of this node's {} manifests",
                    actual.ordinal
                ),
            )
            .with_hint("retry, or use the hub that issued the cursor")),
            _ => Err(ApiError::new(
                ErrorCode::InvalidCursor,
                format!(
                    "the cursor {position} belongs to a timeline in another order than this node's"
                ),
            )
            .with_hint("use the hub that issued the cursor, or start again")),
        }
    }

    /// Returns up to `limit` manifests that follow `position`, oldest first, each with the position after it.
    pub fn list_events(
        &self,
        position: TimelinePosition,
        limit: usize,
    ) -> ApiResult<Vec<(TimelinePosition, ManifestRecord)>> {
        let infos = self.store.list_timeline_after(position.ordinal, limit)?;
        let events = infos
            .iter()
            .map(|info| Ok((info.into(), self.describe_manifest(info.id)?)));
        fill_page(events, limit, |(_, record)| count_record_bytes(record))
    }

    /// Returns the position after `ordinal` manifests, or after all of them if there are fewer.
    fn get_timeline_position(&self, ordinal: u64) -> ApiResult<TimelinePosition> {
        let infos = self
            .store
            .list_timeline_before(ordinal.saturating_add(1), 1)?;
        Ok(infos
            .first()
            .map(TimelinePosition::from)
            .unwrap_or_default())
    }

    pub(crate) fn read_log_page(
        &self,
        query: &LogQuery,
        page: &PageRequest,
    ) -> ApiResult<LocalLogPage> {
        let paths: Vec<Vec<u8>> = query
            .path
            .iter()
            .map(|path| unescape_path(path.trim_end_matches('/')).into_owned())
            .collect();
        paths.iter().try_for_each(|path| validate_path(path))?;
        let limit = page.get_limit()?;
        let cursor = page.cursor.as_deref();
        if query.start.is_none() && (query.exclude.is_some() || query.first_parent) {
            return Err(ApiError::new(
                ErrorCode::InvalidInput,
                "exclude and first_parent need a start",
            ));
        }
        match query.start {
            None if self.store.is_scoped() => {
                self.read_scoped_timeline_page(query, paths, limit, cursor)
            }
            None => Ok(LocalLogPage {
                page: self.read_timeline_page(&paths, query, limit, cursor)?,
                is_truncated: false,
            }),
            Some(start) => self.read_ancestry_page(query, start, paths, limit, cursor),
        }
    }

    /// The cursor is the position that holds everything not yet listed, so later arrivals never shift a page.
    fn read_timeline_page(
        &self,
        paths: &[Vec<u8>],
        query: &LogQuery,
        limit: usize,
        cursor: Option<&str>,
    ) -> ApiResult<LogPage> {
        let position = cursor.map_or_else(|| self.get_timeline_end(), str::parse)?;
        self.check_timeline_position(position)?;
        let filter = RecordFilter::new(query)?;
        let scan_count = if paths.is_empty() && !query.has_record_filter() {
            limit
        } else {
            PATH_SCAN_COUNT
        };
        let infos = self
            .store
            .list_timeline_before(position.ordinal + 1, scan_count)?;
        let mut remaining_count = position.ordinal;
        let records = infos.iter().filter_map(|info| {
            remaining_count = info.ordinal - 1;
            let describe_if_selected = || {
                if Some(info.time_microseconds) < query.since.map(|time| time.as_microsecond())
                    || !paths.is_empty() && !self.history.changes_paths(info.id, paths)?
                {
                    return Ok(None);
                }
                Ok(Some(self.describe_manifest(info.id)?).filter(|record| filter.accepts(record)))
            };
            describe_if_selected().transpose()
        });
        let manifests = fill_page(records, limit, count_record_bytes)?;
        let next_position = self.get_timeline_position(remaining_count)?;
        Ok(LogPage {
            manifests,
            next_cursor: (remaining_count > 0).then(|| next_position.to_string()),
        })
    }

    /// A scoped leaf receives old history late, so its timeline must be sorted. The cursor is a count and a position.
    fn read_scoped_timeline_page(
        &self,
        query: &LogQuery,
        paths: Vec<Vec<u8>>,
        limit: usize,
        cursor: Option<&str>,
    ) -> ApiResult<LocalLogPage> {
        let (skip_count, position): (u64, TimelinePosition) = match cursor {
            None => (0, self.get_timeline_end()?),
            Some(cursor) => cursor
                .split_once('.')
                .and_then(|(count, position)| Some((count.parse().ok()?, position.parse().ok()?)))
                .ok_or_else(|| create_malformed_cursor_error(cursor))?,
        };
        self.check_timeline_position(position)?;
        let log = self.suspended_logs.resume(query, cursor, skip_count, || {
            let infos = self
                .store
                .list_timeline_after(0, position.ordinal as usize)?;
            let ids: Vec<Id> = infos.iter().map(|info| info.id).collect();
            Ok(self
                .history
                .iterate_log_by_time(&ids, paths, create_filter(query))?)
        })?;
        self.read_walk_page(query, log, limit, Duration::MAX, |listed_count, _| {
            format!("{}.{position}", skip_count + listed_count)
        })
    }

    fn read_ancestry_page(
        &self,
        query: &LogQuery,
        start: Id,
        paths: Vec<Vec<u8>>,
        limit: usize,
        cursor: Option<&str>,
    ) -> ApiResult<LocalLogPage> {
        self.require_visible(start)?;
        let position = cursor.map_or(Ok(AncestryCursor::Count(0)), AncestryCursor::decode)?;
        let skip_count = match position {
            AncestryCursor::Count(count) => count,
            AncestryCursor::Restart { .. } => 0,
        };
        let log = self.suspended_logs.resume(query, cursor, skip_count, || {
            let start_log = |heads| {
                self.history
                    .iterate_filtered_log(heads, paths, create_filter(query))
            };
            let AncestryCursor::Restart { next_id, heads } = &position else {
                return Ok(start_log(std::slice::from_ref(&start))?);
            };
            let mut log = start_log(heads)?;
            log.advance_to(*next_id)?;
            Ok(log)
        })?;
        if !self.has_complete_history(start)? {
            // A restarted walk would not know that an earlier page reached the horizon.
            return self.read_walk_page(query, log, limit, Duration::MAX, |listed_count, _| {
                AncestryCursor::Count(skip_count + listed_count).encode()
            });
        }
        self.read_walk_page(query, log, limit, MAX_PAGE_DURATION, |_, log| {
            let cursor = AncestryCursor::Restart {
                next_id: log.get_next_id().expect("the log has not ended"),
                heads: log.find_restart_heads(),
            };
            cursor.encode()
        })
    }

    /// Whether the manifest `id` is visible, and all its ancestors were before it.
    pub(crate) fn has_complete_history(&self, id: Id) -> ApiResult<bool> {
        Ok(self
            .store
            .get_manifest_info(id)?
            .is_some_and(|info| info.has_complete_history))
    }

    /// `make_cursor` takes the number of manifests that `log` has returned for the page, and the walk.
    fn read_walk_page(
        &self,
        query: &LogQuery,
        mut log: Log,
        limit: usize,
        max_duration: Duration,
        make_cursor: impl FnOnce(u64, &mut Log) -> String,
    ) -> ApiResult<LocalLogPage> {
        let start_time = Instant::now();
        let mut has_time = true;
        let visits = std::iter::from_fn(|| {
            let visit = (has_time && log.get_next_id().is_some()).then(|| log.advance());
            has_time = start_time.elapsed() < max_duration;
            visit
        });
        let filter = RecordFilter::new(query)?;
        let mut visited_count = 0;
        let records = visits
            .filter_map(Result::transpose)
            .inspect(|_| visited_count += 1)
            .map(|manifest| self.create_record(&manifest?))
            .filter(|record| {
                record
                    .as_ref()
                    .map_or(true, |record| filter.accepts(record))
            });
        let manifests = fill_page(records, limit, count_record_bytes)?;
        let is_truncated = log.is_truncated();
        let mut next_cursor = None;
        if log.get_next_id().is_some() {
            let cursor = make_cursor(visited_count, &mut log);
            self.suspended_logs.insert(query, &cursor, log);
            next_cursor = Some(cursor);
        }
        Ok(LocalLogPage {
            page: LogPage {
                manifests,
                next_cursor,
            },
            is_truncated,
        })
    }
}

/// The rest of a log.
enum AncestryCursor {
    /// What follows this many listed manifests.
    Count(u64),
    /// The log of `heads`, from `next_id` on.
    Restart { next_id: Id, heads: Vec<Id> },
}

impl AncestryCursor {
    fn encode(&self) -> String {
        match self {
            Self::Count(count) => encode_cursor(&count.to_le_bytes()),
            Self::Restart { next_id, heads } => encode_cursor(&Vec::from_iter(
                [next_id].into_iter().chain(heads).flat_map(|id| id.0),
            )),
        }
    }

    fn decode(cursor: &str) -> ApiResult<Self> {
        let bytes = decode_cursor(cursor)?;
        if let Ok(count) = bytes[..].try_into() {
            return Ok(Self::Count(u64::from_le_bytes(count)));
        }
        match bytes.as_chunks() {
            ([next_id, heads @ ..], []) if !heads.is_empty() => Ok(Self::Restart {
                next_id: Id(*next_id),
                heads: heads.iter().copied().map(Id).collect(),
            }),
            _ => Err(create_malformed_cursor_error(cursor)),
        }
    }
}

fn create_filter(query: &LogQuery) -> LogFilter {
    LogFilter {
        excluded_id: query.exclude,
        first_parent: query.first_parent,
        author: query.author.clone().unwrap_or_default(),
        min_time_microseconds: query.since.map(|time| time.as_microsecond()),
    }
}

fn count_record_bytes(record: &ManifestRecord) -> usize {
    record.message.len() + record.author.len() + record.branch.len() + record.parents.len() * 64
}

#[cfg(test)]
mod tests {
    use super::TimelinePosition;

    #[test]
    fn hashes_are_compared_only_if_both_positions_have_one() {
        let build = |checksum, hash| TimelinePosition {
            ordinal: 1,
            checksum,
            hash,
        };
        assert!(build(1, None).matches_cursor(build(1, Some(1))));
        assert!(build(1, Some(1)).matches_cursor(build(1, None)));
        assert!(!build(1, Some(1)).matches_cursor(build(1, Some(2))));
        assert!(!build(1, None).matches_cursor(build(2, Some(1))));
    }
}
