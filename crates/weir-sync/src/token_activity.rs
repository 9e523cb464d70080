//! Which tokens cause a hub's load.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_protocol::ISSUER_SEPARATOR;

use crate::Time;

/// Rates cover the current window and the one before it.
const WINDOW_DURATION: Duration = Duration::from_secs(30);
/// A report has this many tokens by requests, and as many by bytes. That bounds the cardinality of the metrics.
const REPORTED_TOKEN_COUNT: usize = 10;
/// Once a window has this many names, further issued tokens are counted together, as `ISSUER/*`.
const MAX_WINDOW_NAME_COUNT: usize = 8192;

/// The rates of one token over the last 30 to 60 seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenActivity {
    /// The name of the token.
    pub name: String,
    /// Its valid pushes.
    pub pushes_per_second: f64,
    /// The size of their records that the hub did not have.
    pub bytes_per_second: f64,
    /// Its requests for landings, whatever their outcome.
    pub landings_per_second: f64,
}

/// Sums `activities` by name, and returns the tokens with the most requests or bytes, in descending order of requests.
pub fn select_busiest_tokens(
    activities: impl IntoIterator<Item = TokenActivity>,
) -> Vec<TokenActivity> {
    let mut tokens = Vec::from_iter(activities);
    tokens.sort_by(|left, right| left.name.cmp(&right.name));
    tokens.dedup_by(|activity, sum| {
        if activity.name != sum.name {
            return false;
        }
        sum.pushes_per_second += activity.pushes_per_second;
        sum.bytes_per_second += activity.bytes_per_second;
        sum.landings_per_second += activity.landings_per_second;
        true
    });
    tokens.sort_by(|left, right| right.bytes_per_second.total_cmp(&left.bytes_per_second));
    let get_request_rate =
        |token: &TokenActivity| token.pushes_per_second + token.landings_per_second;
    let mut ranked_tokens = Vec::from_iter(tokens.into_iter().enumerate());
    ranked_tokens
        .sort_by(|left, right| get_request_rate(&right.1).total_cmp(&get_request_rate(&left.1)));
    let mut busiest_tokens = Vec::new();
    for (request_rank, (byte_rank, token)) in ranked_tokens.into_iter().enumerate() {
        if request_rank.min(byte_rank) < REPORTED_TOKEN_COUNT {
            busiest_tokens.push(token);
        }
    }
    busiest_tokens
}

#[derive(Default)]
struct RequestCounts {
    push_count: u64,
    pushed_bytes: u64,
    landing_count: u64,
}

/// Counts requests by token. Only authenticated names enter it, and each leaves after a minute without a request.
#[derive(Default)]
pub(crate) struct TokenCounters {
    /// The counts by window number and by token.
    windows: BTreeMap<u64, BTreeMap<String, RequestCounts>>,
}

impl TokenCounters {
    pub(crate) fn record_push(&mut self, now: Time, token_name: &str, byte_count: usize) {
        let counts = self.get_counts(now, token_name);
        counts.push_count += 1;
        counts.pushed_bytes += byte_count as u64;
    }

    pub(crate) fn record_landing(&mut self, now: Time, token_name: &str) {
        self.get_counts(now, token_name).landing_count += 1;
    }

    pub(crate) fn list_busiest(&self, now: Time) -> Vec<TokenActivity> {
        let first_number = get_window_number(now).saturating_sub(1);
        let start_seconds = first_number * WINDOW_DURATION.as_secs();
        let seconds = (now.as_secs_f64() - start_seconds as f64).max(1.0);
        let entries = self
            .windows
            .range(first_number..)
            .flat_map(|(_, window)| window);
        select_busiest_tokens(entries.map(|(name, counts)| TokenActivity {
            name: name.clone(),
            pushes_per_second: counts.push_count as f64 / seconds,
            bytes_per_second: counts.pushed_bytes as f64 / seconds,
            landings_per_second: counts.landing_count as f64 / seconds,
        }))
    }

    fn get_counts(&mut self, now: Time, token_name: &str) -> &mut RequestCounts {
        let current_number = get_window_number(now);
        self.windows
            .retain(|number, _| number + 1 >= current_number);
        let window = self.windows.entry(current_number).or_default();
        let name = match token_name.split_once(ISSUER_SEPARATOR) {
            Some((issuer_name, _))
                if window.len() >= MAX_WINDOW_NAME_COUNT && !window.contains_key(token_name) =>
            {
                format!("{issuer_name}{ISSUER_SEPARATOR}*")
            }
            _ => token_name.to_owned(),
        };
        window.entry(name).or_default()
    }
}

fn get_window_number(time: Time) -> u64 {
    time.as_secs() / WINDOW_DURATION.as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn issued_tokens_past_the_limit_are_counted_with_their_issuer() {
        let (mut counters, now) = (TokenCounters::default(), Time::from_secs(40));
        for index in 0..MAX_WINDOW_NAME_COUNT + 400 {
            counters.record_push(now, &format!("platform/{index}"), 1);
        }
        counters.record_push(now, "created", 1);
        assert_eq!(counters.windows[&1].len(), MAX_WINDOW_NAME_COUNT + 2);
        let busiest = &counters.list_busiest(now)[0];
        assert_eq!(
            (&*busiest.name, busiest.pushes_per_second),
            ("platform/*", 10.0)
        );
    }

    #[test]
    fn a_report_is_bounded_and_has_the_most_requests_and_the_most_bytes() {
        let mut counters = TokenCounters::default();
        let now = Time::from_secs(100);
        for index in 0..3000 {
            let push_count = if index < 9 { 3 } else { 2 };
            for _ in 0..push_count {
                counters.record_push(now, &format!("agent-{index}"), index);
            }
        }
        counters.record_push(now, "importer", 40_000_000);
        for seconds in 60..100 {
            counters.record_landing(Time::from_secs(seconds), "retrying");
        }
        let tokens = counters.list_busiest(now);
        assert_eq!(tokens.len(), 2 * REPORTED_TOKEN_COUNT);
        assert_eq!(
            (&*tokens[0].name, tokens[0].landings_per_second),
            ("retrying", 1.0)
        );
        assert_eq!(
            (&*tokens[19].name, tokens[19].bytes_per_second),
            ("importer", 1e6)
        );
        assert_eq!(counters.list_busiest(now + 2 * WINDOW_DURATION), []);
    }
}
