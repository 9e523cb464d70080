//! A hub serves a token from its creation to its revocation, and never writes for a read-only one.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::Report;
use super::history::History;
use crate::record::{Event, Fault, Time};

/// The changes of one token. One process records them and the token's uses, so they share a clock.
#[derive(Default)]
struct Token<'a> {
    is_read_only: bool,
    /// The hubs that may not know the token.
    pending_creation: &'a [String],
    revocation_start: Option<Time>,
    /// When the revocation returned, and the hubs that may not know it.
    revocation: Option<(Time, HashSet<&'a String>)>,
}

pub(super) fn check_tokens(history: &History, report: &mut Report) {
    let mut tokens: HashMap<&String, Token> = HashMap::new();
    let mut removed_hubs = HashSet::new();
    // For each hub and revoked token, whether the last request was served.
    let mut is_still_served = BTreeMap::new();
    let last_fault_time = history.get_last_fault_time();
    for record in &history.records {
        match &record.event {
            Event::TokenCreated {
                name,
                is_read_only,
                pending_hubs,
            } => {
                let token = Token {
                    is_read_only: *is_read_only,
                    pending_creation: pending_hubs,
                    ..Token::default()
                };
                tokens.insert(name, token);
            }
            Event::TokenRevoking { name } => {
                tokens.entry(name).or_default().revocation_start = Some(record.end)
            }
            Event::TokenRevoked { name, pending_hubs } => {
                report.add_count("revoked_tokens", 1);
                tokens.entry(name).or_default().revocation =
                    Some((record.end, pending_hubs.iter().collect()));
            }
            Event::Fault {
                kind: Fault::RemoveHub,
                node: Some(node),
            } => {
                removed_hubs.insert(node);
            }
            Event::TokenUsed {
                node,
                name,
                is_write,
                refusal,
            } if !removed_hubs.contains(node) => {
                report.add_count("token_requests", 1);
                let token = tokens.entry(name).or_default();
                let knows_token = !token.pending_creation.contains(node);
                let description = format!(
                    "{node} at {}: {name}, write {is_write}: {refusal:?}",
                    record.start
                );
                let is_rejected = refusal.as_deref() == Some("unauthenticated");
                let valid_answer = (*is_write && token.is_read_only).then_some("forbidden");
                if !is_rejected && refusal.as_deref() != valid_answer {
                    report.add_violation("token.wrong_access", description);
                } else if let Some((end, pending_hubs)) = &mut token.revocation
                    && *end <= record.start
                {
                    if record.start >= last_fault_time {
                        is_still_served.insert((node, name), !is_rejected);
                    }
                    if !is_rejected && !pending_hubs.contains(node) {
                        report.add_violation("token.served_after_revocation", description);
                    } else if is_rejected && knows_token {
                        pending_hubs.remove(node);
                    }
                } else if is_rejected && knows_token && token.revocation_start.is_none() {
                    report.add_violation("token.refused_while_valid", description);
                }
            }
            _ => {}
        }
    }
    for ((node, name), _) in is_still_served
        .into_iter()
        .filter(|(_, is_served)| *is_served)
    {
        report.add_violation(
            "token.never_revoked",
            format!("{node} served its last request with {name}"),
        );
    }
}
