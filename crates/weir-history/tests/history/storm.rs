//! Merge storms: 16 agents run `merge --all-heads` in every round, and each sees the others' manifests late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use weir_format::Id;
use weir_history::{Change, MergeRequest, RecordSink};

use crate::support::{Fixture, make_random};

const AGENT_COUNT: usize = 16;
const ROUND_DURATION: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Policy {
    /// Each merge has its author's time, as in git.
    Unique,
    Deterministic,
    /// What weir does.
    DeterministicWithBackoff,
}

#[derive(Clone, Default)]
struct Agent {
    checkout: Option<Id>,
    visible_ids: BTreeSet<Id>,
    heads: BTreeSet<Id>,
    /// The round in which a backoff ends, and the heads at its start.
    backoff: Option<(usize, Vec<Id>)>,
}

impl Agent {
    /// Makes `id` visible if its parents are.
    fn receive_manifest(&mut self, fixture: &Fixture, id: Id) {
        let parents = fixture
            .history
            .read_manifest(id)
            .unwrap()
            .header()
            .parents
            .clone();
        if parents
            .iter()
            .all(|parent| self.visible_ids.contains(parent))
            && self.visible_ids.insert(id)
        {
            self.heads.retain(|head| !parents.contains(head));
            self.heads.insert(id);
        }
    }

    fn merge_all_heads(&mut self, fixture: &Fixture, policy: Policy, round: usize) -> Option<Id> {
        let heads = Vec::from_iter(self.heads.iter().copied());
        if self
            .backoff
            .as_ref()
            .is_some_and(|(end_round, _)| round < *end_round)
        {
            return None;
        }
        let delay = fixture.history.compute_merge_delay(&heads).unwrap();
        let are_heads_stable = self
            .backoff
            .take()
            .is_some_and(|(_, old_heads)| old_heads == heads);
        if policy == Policy::DeterministicWithBackoff && !delay.is_zero() && !are_heads_stable {
            self.backoff = Some((
                round + delay.div_duration_f64(ROUND_DURATION) as usize,
                heads,
            ));
            return None;
        }
        let request = MergeRequest {
            ours: self.checkout?,
            others: &heads,
            keep_all_parents: true,
        };
        let merge = fixture
            .history
            .merge(request, &*fixture.repository)
            .unwrap();
        if policy != Policy::Unique || merge.parents.len() == 1 {
            return Some(fixture.commit_merge(&merge, "main"));
        }
        let (header, entries) = (
            fixture.make_header("main", &merge.parents),
            merge.tree.changes.iter().map(Change::to_entry),
        );
        let manifest = fixture
            .history
            .build_manifest(header, self.checkout, entries)
            .unwrap();
        fixture.repository.write_manifest(&manifest).unwrap();
        Some(manifest.id())
    }
}

/// Each agent commits in round 0, and a manifest reaches each other agent after 1 to `max_delay` rounds. Returns the
/// round in which all agents have one head checked out, if any, and the number of merge manifests.
fn run_storm(
    seed: u64,
    max_delay: usize,
    policy: Policy,
    round_limit: usize,
) -> (Option<usize>, usize) {
    let (fixture, random) = (Fixture::new(), &mut make_random(seed));
    let root = fixture.commit(&[], &[]);
    let mut agents = vec![Agent::default(); AGENT_COUNT];
    let mut arrival_rounds: BTreeMap<Id, [usize; AGENT_COUNT]> =
        BTreeMap::from([(root, [0; AGENT_COUNT])]);
    let settled_round = (0..round_limit).find(|&round| {
        for (index, agent) in agents.iter_mut().enumerate() {
            for id in fixture.repository.list_manifests() {
                if !agent.visible_ids.contains(&id) && arrival_rounds[&id][index] <= round {
                    agent.receive_manifest(&fixture, id);
                }
            }
            let written_id = match round {
                0 => Some(
                    fixture.commit(&[root], &[(&index.to_string(), fixture.write_text("work"))]),
                ),
                _ => agent.merge_all_heads(&fixture, policy, round),
            };
            if let Some(id) = written_id {
                agent.checkout = Some(id);
                agent.receive_manifest(&fixture, id);
                arrival_rounds.entry(id).or_insert_with(|| {
                    std::array::from_fn(|_| round + random.random_range(1..=max_delay))
                });
            }
        }
        agents
            .iter()
            .all(|agent| agent.checkout == agents[0].checkout)
    });
    if settled_round.is_some() {
        assert_eq!(
            fixture.list_files(agents[0].checkout.unwrap()).len(),
            AGENT_COUNT
        );
    }
    (settled_round, arrival_rounds.len() - 1 - AGENT_COUNT)
}

#[test]
fn agents_with_equal_views_make_one_merge() {
    assert_eq!(
        run_storm(0, 1, Policy::DeterministicWithBackoff, 5),
        (Some(1), 1)
    );
    assert_eq!(run_storm(0, 1, Policy::Unique, 5), (None, 4 * AGENT_COUNT));
}

#[test]
fn agents_with_staggered_views_reach_one_head() {
    for (seed, max_delay) in (0..).zip([2, 2, 3, 3, 5, 10]) {
        let (settled_round, _) = run_storm(seed, max_delay, Policy::DeterministicWithBackoff, 400);
        assert!(settled_round.is_some(), "seed {seed}");
    }
}

#[test]
#[ignore = "prints the table in docs/performance/history.md"]
fn compare_storm_policies() {
    for (policy, round_limit) in [
        (Policy::Unique, 40),
        (Policy::Deterministic, 40),
        (Policy::DeterministicWithBackoff, 1_000),
    ] {
        for max_delay in [1, 2, 5, 20] {
            let (mut rounds, mut counts): (Vec<_>, Vec<_>) = (0..11)
                .map(|seed| run_storm(seed, max_delay, policy, round_limit))
                .unzip();
            rounds.sort_by_key(|round| round.unwrap_or(usize::MAX));
            counts.sort_unstable();
            println!(
                "{policy:?}, delay up to {max_delay}: median and worst rounds {:?}, merges {:?}",
                [rounds[5], rounds[10]],
                [counts[5], counts[10]]
            );
            assert!(policy != Policy::DeterministicWithBackoff || rounds[10].is_some());
        }
    }
}
