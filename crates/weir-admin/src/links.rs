//! Which hubs can work together, by their own reports.

use std::collections::{BTreeMap, BTreeSet};

use weir_sync::Status;

/// A peer that is silent for longer counts as cut off. A busy one can miss the shorter timeout of a failover.
const MAX_SILENCE_SECONDS: f64 = 2.0;

/// For each hub whose disk works, the peers that it hears.
#[derive(Clone, Debug, Default)]
pub(crate) struct Links(BTreeMap<String, BTreeSet<String>>);

impl Links {
    pub(super) fn add_status(&mut self, status: &Status) {
        if !status.is_stalled {
            let peers = status.peers.iter();
            let peers = peers.filter(|peer| {
                peer.release.is_some() && peer.silence_seconds < MAX_SILENCE_SECONDS
            });
            self.add_hub(&status.name, peers.map(|peer| peer.name.clone()));
        }
    }

    pub(super) fn add_hub(&mut self, name: &str, peers: impl IntoIterator<Item = String>) {
        self.0.insert(name.to_owned(), peers.into_iter().collect());
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.0.extend(other.0.clone());
    }

    fn are_linked(&self, first: &str, second: &str) -> bool {
        let hears =
            |hub: &str, peer: &str| self.0.get(hub).is_some_and(|peers| peers.contains(peer));
        hears(first, second) && hears(second, first)
    }

    /// Returns the size of the largest group of one of `names` and the others that it is linked with.
    pub(super) fn count_largest_group(&self, names: &[&str]) -> usize {
        let count_group = |name: &&str| {
            1 + names
                .iter()
                .filter(|peer| self.are_linked(name, peer))
                .count()
        };
        names.iter().map(count_group).max().unwrap_or(0)
    }

    /// Returns one of `names` that is linked with `removed_name`, and with no other of `names`.
    pub(super) fn find_dependent_hub<'a>(
        &self,
        removed_name: &str,
        names: &[&'a str],
    ) -> Option<&'a str> {
        names.iter().copied().find(|name| {
            self.are_linked(name, removed_name)
                && !names.iter().any(|peer| self.are_linked(name, peer))
        })
    }

    /// Describes a pair of `names` that cannot work together.
    pub(super) fn describe_missing_link(&self, names: &[&str]) -> Option<String> {
        if let Some(name) = names.iter().find(|name| !self.0.contains_key(**name)) {
            return Some(format!("{name} does not answer, or its disk is stalled"));
        }
        names.iter().enumerate().find_map(|(index, name)| {
            let peer = names[index + 1..]
                .iter()
                .find(|peer| !self.are_linked(name, peer))?;
            Some(format!("{name} and {peer} do not hear each other"))
        })
    }
}
