//! The conditions of a log on a manifest's author, token, time and message.

use jiff::tz::TimeZone;
use jiff::{Span, Timestamp, civil};
use regex::{Regex, RegexBuilder};
use wildmatch::WildMatch;

use crate::{ApiError, ApiResult, ErrorCode, LogQuery, ManifestRecord};

/// The most memory of a compiled pattern, which bounds the time for each byte of a message.
const MAX_REGEX_BYTES: usize = 1 << 20;

pub(super) struct RecordFilter<'a> {
    query: &'a LogQuery,
    token_pattern: Option<WildMatch>,
    message_pattern: Option<Regex>,
}

impl<'a> RecordFilter<'a> {
    pub(super) fn new(query: &'a LogQuery) -> ApiResult<Self> {
        let compile = |pattern: &str| {
            let result = RegexBuilder::new(pattern)
                .multi_line(true)
                .size_limit(MAX_REGEX_BYTES)
                .build();
            result.map_err(|error| {
                ApiError::new(ErrorCode::InvalidInput, format!("the pattern of grep is invalid: {error}"))
                    .with_hint("it is an extended regular expression; put a backslash before a literal ( [ { + ? or |")
            })
        };
        Ok(Self {
            query,
            token_pattern: query.pushed_by.as_deref().map(WildMatch::new),
            message_pattern: query.grep.as_deref().map(compile).transpose()?,
        })
    }

    pub(super) fn accepts(&self, record: &ManifestRecord) -> bool {
        let is_token_match = |pattern: &WildMatch| {
            record
                .pushed_by
                .as_ref()
                .is_some_and(|name| pattern.matches(name))
        };
        self.query.since.is_none_or(|time| record.time >= time)
            && self
                .query
                .author
                .as_ref()
                .is_none_or(|text| record.author.contains(text))
            && self.token_pattern.as_ref().is_none_or(is_token_match)
            && self
                .message_pattern
                .as_ref()
                .is_none_or(|pattern| pattern.is_match(&record.message))
    }
}

impl LogQuery {
    /// Whether it selects manifests by their author, token, time or message.
    pub(crate) fn has_record_filter(&self) -> bool {
        self.author.is_some()
            || self.pushed_by.is_some()
            || self.since.is_some()
            || self.grep.is_some()
    }
}

/// Parses an RFC 3339 time, a date with any time of day in UTC, `yesterday`, or an age such as `2h` or `3 days ago`.
pub fn parse_time(text: &str, now: Timestamp) -> ApiResult<Timestamp> {
    let parse_age = || {
        // git also writes `2.weeks.ago`.
        let age = match text.strip_suffix(".ago") {
            Some(age) => age.replace('.', " "),
            None => text.replace("yesterday", "1 day"),
        };
        let span: Span = age.trim().parse()?;
        Ok(now
            .to_zoned_datetime(TimeZone::UTC)
            .checked_sub(span.abs())?
            .timestamp())
    };
    let parse_date = || {
        Ok(text
            .parse::<civil::DateTime>()?
            .to_zoned_datetime(TimeZone::UTC)?
            .timestamp())
    };
    let result: Result<_, jiff::Error> = text.parse().or_else(|_| parse_date());
    result.or_else(|_| parse_age()).map_err(|_: jiff::Error| {
        ApiError::new(
            ErrorCode::InvalidInput,
            format!("{text:.100?} is not a time"),
        )
        .with_hint("pass one such as 2027-01-08, 2027-01-08T09:30:00+01:00, 90m or '2 days ago'")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_absolute_or_an_age() {
        let now = "2027-03-10T12:00:00Z".parse().unwrap();
        for (text, expected) in [
            ("2027-01-08", "2027-01-08T00:00:00Z"),
            ("2027-01-08 09:30", "2027-01-08T09:30:00Z"),
            ("2027-01-08T09:30:00+01:00", "2027-01-08T08:30:00Z"),
            ("90m", "2027-03-10T10:30:00Z"),
            ("2 days ago", "2027-03-08T12:00:00Z"),
            ("1.week.ago", "2027-03-03T12:00:00Z"),
            ("1 month ago", "2027-02-10T12:00:00Z"),
            ("yesterday", "2027-03-09T12:00:00Z"),
        ] {
            assert_eq!(
                parse_time(text, now).unwrap().to_string(),
                expected,
                "{text}"
            );
        }
        for text in ["", "soon", "5", "2027-13-01", "99999 years ago"] {
            assert!(parse_time(text, now).is_err(), "{text}");
        }
    }
}
