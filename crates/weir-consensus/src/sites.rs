//! Spreads the voters over the sites, so that a majority outlives any one of three sites.

use std::collections::{BTreeMap, BTreeSet};

use crate::MAX_VOTER_COUNT;
use crate::state::{Nodes, RaftId};

/// Returns the site of the hub `name`: the part before its last hyphen.
fn get_site(name: &str) -> &str {
    name.rsplit_once('-').map_or("", |(site, _)| site)
}

/// Returns how many of the hubs `names` vote: up to five, but three if two of three sites have one hub each. With
/// more, the third site would have at least half of the voters.
pub fn compute_voter_count<'a>(names: impl IntoIterator<Item = &'a String>) -> usize {
    let names = BTreeSet::from_iter(names);
    let mut hub_counts = BTreeMap::new();
    for name in &names {
        *hub_counts.entry(get_site(name)).or_insert(0) += 1;
    }
    if hub_counts.len() == 3 && hub_counts.values().filter(|&&count| count > 1).count() == 1 {
        return 3;
    }
    names.len().min(MAX_VOTER_COUNT)
}

/// Returns whether the leader has no voter left to move or to demote, once all `voters` and `learners` are up.
pub fn are_voters_spread(voters: &[String], learners: &[String]) -> bool {
    let count_voters = |name: &String| {
        let names = voters.iter();
        names
            .filter(|other| get_site(other) == get_site(name))
            .count()
    };
    let max_count = voters.iter().map(count_voters).max().unwrap_or(0);
    voters.len() <= compute_voter_count(voters.iter().chain(learners))
        && learners
            .iter()
            .all(|name| max_count <= count_voters(name) + 1)
}

/// Returns how many of `voters` are in the site of the hub `name`.
pub(crate) fn count_site_voters(voters: &Nodes, name: &str) -> usize {
    let names = voters.values();
    names
        .filter(|other| get_site(other) == get_site(name))
        .count()
}

/// Returns the candidate to promote next: the first by name in the sites with the fewest `voters`.
pub(crate) fn choose_voter<'a>(
    voters: &Nodes,
    candidates: impl Iterator<Item = (&'a RaftId, &'a String)>,
) -> Option<(RaftId, String)> {
    let (&id, name) =
        candidates.min_by_key(|&(_, name)| (count_site_voters(voters, name), name))?;
    Some((id, name.clone()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voters_are_spread_only_after_the_last_promotion_and_demotion() {
        let split_names = |text: &str| Vec::from_iter(text.split_whitespace().map(str::to_owned));
        for (voters, learners, expected) in [
            ("east-1 east-2 south-1", "east-3 west-1", false),
            ("east-1 east-2 south-1 west-1", "east-3", false),
            ("east-1 south-1 west-1", "east-2 east-3", true),
            ("east-1 east-2 south-1 south-2 west-1", "west-2", true),
            ("hub-1 hub-2 hub-3 hub-4 hub-5", "hub-6", true),
        ] {
            let is_spread = are_voters_spread(&split_names(voters), &split_names(learners));
            assert_eq!(is_spread, expected, "{voters}");
        }
    }
}
