//! Pipelined landings, content (I10), answers and closing manifests, on three voters.
//!
//! Raft is abstract here: an election is one step, and no disk is rolled back. Sources are stored on
//! two learners (P1), so a voter can always fetch them. A landing manifest, with its merged blobs,
//! starts on the leader that made it.

use crate::runner::Outcome::{Fails, Holds};
use crate::runner::Runner;
use stateright::{Model, Property};

const VOTER_COUNT: usize = 3;
const SOURCE_COUNT: u8 = 2;

/// A log entry. If `source` is set, it also identifies the landing manifest.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    term: u8,
    index: u8,
    source: Option<u8>,
}

#[derive(Clone, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Manifest {
    entry: Entry,
    /// The earlier landings on its first-parent chain.
    ancestors: Vec<Entry>,
    is_visible: [bool; VOTER_COUNT],
    is_closed: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Voter {
    term: u8,
    is_leader: bool,
    log: Vec<Entry>,
    commit_index: u8,
    /// By source: the entry whose commit releases the answer.
    pending_answers: [Option<Entry>; SOURCE_COUNT as usize],
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    voters: [Voter; VOTER_COUNT],
    manifests: Vec<Manifest>,
    committed: Vec<Entry>,
    is_acknowledged: [bool; SOURCE_COUNT as usize],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Elect {
        leader: usize,
        supporter: usize,
    },
    Land {
        leader: usize,
        source: u8,
    },
    StoreManifest {
        node: usize,
        manifest: usize,
    },
    Replicate {
        leader: usize,
        node: usize,
        length: u8,
    },
    Restart {
        node: usize,
    },
    Close {
        leader: usize,
        manifest: usize,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Production,
    /// Answers once the tip that the source was merged with has committed.
    AnswerAfterParent,
    /// Answers `already_landed` at once if the source is in the newest proposed tip.
    AncestryOfProposedTip,
    /// Answers once the commit index reaches the entry's index, whatever its term.
    AnswerByIndex,
    /// The leader may store its entry before the manifest. Followers still obey I10.
    LeaderStoresEntryFirst,
    /// Followers do not obey I10.
    FollowerStoresEntryFirst,
    /// A leader closes each visible landing manifest that is not in its log.
    CloseIfAbsent,
    /// As `CloseIfAbsent`, but only for manifests of an earlier term.
    CloseIfAbsentAndOlder,
}

struct LandingModel {
    variant: Variant,
    max_term: u8,
    max_manifests: usize,
}

impl State {
    fn get_manifest(&self, entry: &Entry) -> Option<&Manifest> {
        self.manifests
            .iter()
            .find(|manifest| manifest.entry == *entry)
    }

    fn shows_all(&self, node: usize, entries: &[Entry]) -> bool {
        entries
            .iter()
            .filter_map(|entry| self.get_manifest(entry))
            .all(|manifest| manifest.is_visible[node])
    }

    /// Whether `node` has the manifest on disk, or in memory as the leader that made it.
    fn can_send(&self, node: usize, manifest: &Manifest) -> bool {
        let voter = &self.voters[node];
        manifest.is_visible[node] || (voter.is_leader && voter.term == manifest.entry.term)
    }

    /// With any one other voter dead, the newest leader can still supply every manifest in its log.
    fn can_replicate(&self) -> bool {
        let highest_term = self.voters.iter().map(|voter| voter.term).max();
        let is_newest_leader = |voter: &Voter| voter.is_leader && Some(voter.term) == highest_term;
        let Some(leader) = self.voters.iter().position(is_newest_leader) else {
            return true;
        };
        self.voters[leader]
            .log
            .iter()
            .filter_map(|entry| self.get_manifest(entry))
            .all(|manifest| {
                self.can_send(leader, manifest)
                    || (0..VOTER_COUNT).all(|node| node == leader || self.can_send(node, manifest))
            })
    }
}

impl LandingModel {
    fn may_close(&self, voter: &Voter, entry: &Entry) -> bool {
        let committed = &voter.log[..voter.commit_index as usize];
        match self.variant {
            Variant::CloseIfAbsent => !voter.log.contains(entry),
            Variant::CloseIfAbsentAndOlder => !voter.log.contains(entry) && entry.term < voter.term,
            _ => {
                !committed.contains(entry)
                    && committed.last().is_some_and(|last| last.term > entry.term)
            }
        }
    }

    fn land_source(&self, state: &mut State, leader: usize, source: u8) -> Option<()> {
        let voter = &mut state.voters[leader];
        if let Some(entry) = voter.log.iter().find(|entry| entry.source == Some(source)) {
            voter.pending_answers[source as usize] = Some(*entry);
            state.is_acknowledged[source as usize] |=
                self.variant == Variant::AncestryOfProposedTip;
            return Some(());
        }
        if state.manifests.len() == self.max_manifests {
            return None;
        }
        let parent = *voter.log.last()?;
        let entry = Entry {
            term: voter.term,
            index: parent.index + 1,
            source: Some(source),
        };
        let ancestors = voter
            .log
            .iter()
            .copied()
            .filter(|entry| entry.source.is_some())
            .collect();
        let mut is_visible = [false; VOTER_COUNT];
        is_visible[leader] = self.variant != Variant::LeaderStoresEntryFirst;
        voter.log.push(entry);
        voter.pending_answers[source as usize] =
            Some(if self.variant == Variant::AnswerAfterParent {
                parent
            } else {
                entry
            });
        state.manifests.push(Manifest {
            entry,
            ancestors,
            is_visible,
            is_closed: false,
        });
        Some(())
    }

    fn replicate_log(
        &self,
        state: &mut State,
        leader: usize,
        node: usize,
        length: u8,
    ) -> Option<()> {
        let term = state.voters[leader].term;
        let entries = state.voters[leader].log[..length as usize].to_vec();
        let has_content =
            self.variant == Variant::FollowerStoresEntryFirst || state.shows_all(node, &entries);
        if state.voters[node].term > term || !has_content {
            return None;
        }
        if entries.last()?.term == term {
            state.voters[leader].commit_index = state.voters[leader].commit_index.max(length);
            if entries.len() > state.committed.len() {
                state.committed = entries.clone();
            }
        }
        let commit_index = state.voters[leader].commit_index.min(length);
        let follower = &mut state.voters[node];
        follower.term = term;
        follower.is_leader = false;
        follower.commit_index = follower.commit_index.max(commit_index);
        if !follower.log.starts_with(&entries) {
            follower.log = entries;
        }
        Some(())
    }

    fn send_answers(&self, state: &mut State) {
        for voter in &mut state.voters {
            for (source, pending) in voter.pending_answers.iter_mut().enumerate() {
                if let Some(entry) = pending.take_if(|entry| entry.index <= voter.commit_index) {
                    state.is_acknowledged[source] |=
                        self.variant == Variant::AnswerByIndex || voter.log.contains(&entry);
                }
            }
        }
    }
}

impl Model for LandingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        Vec::from_iter(self.next_state(
            &State::default(),
            Action::Elect {
                leader: 0,
                supporter: 1,
            },
        ))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (id, voter) in state.voters.iter().enumerate() {
            let others = (0..VOTER_COUNT).filter(|other| *other != id);
            let manifests = 0..state.manifests.len();
            actions.extend(others.clone().map(|supporter| Action::Elect {
                leader: id,
                supporter,
            }));
            actions.extend(
                manifests
                    .clone()
                    .map(|manifest| Action::StoreManifest { node: id, manifest }),
            );
            if voter.is_leader {
                actions.push(Action::Restart { node: id });
                actions.extend((0..SOURCE_COUNT).map(|source| Action::Land { leader: id, source }));
                actions.extend(manifests.map(|manifest| Action::Close {
                    leader: id,
                    manifest,
                }));
                for node in others {
                    actions.extend((1..=voter.log.len() as u8).map(|length| Action::Replicate {
                        leader: id,
                        node,
                        length,
                    }));
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Elect { leader, supporter } => {
                let [candidate, voter] = state.voters.get_disjoint_mut([leader, supporter]).ok()?;
                let term = candidate.term.max(voter.term) + 1;
                if term > self.max_term || candidate.log.last() < voter.log.last() {
                    return None;
                }
                voter.term = term;
                voter.is_leader = false;
                candidate.term = term;
                candidate.is_leader = true;
                candidate.log.push(Entry {
                    term,
                    index: candidate.log.len() as u8 + 1,
                    source: None,
                });
            }
            Action::Land { leader, source } => self.land_source(&mut state, leader, source)?,
            Action::StoreManifest {
                node,
                manifest: index,
            } => {
                let manifest = &previous.manifests[index];
                state.manifests[index].is_visible[node] |= previous
                    .shows_all(node, &manifest.ancestors)
                    && (0..VOTER_COUNT).any(|sender| previous.can_send(sender, manifest));
            }
            Action::Replicate {
                leader,
                node,
                length,
            } => self.replicate_log(&mut state, leader, node, length)?,
            Action::Restart { node } => {
                state.voters[node].is_leader = false;
                state.voters[node].pending_answers = Default::default();
            }
            Action::Close { leader, manifest } => {
                let manifest = &mut state.manifests[manifest];
                manifest.is_closed |= manifest.is_visible[leader]
                    && self.may_close(&previous.voters[leader], &manifest.entry);
            }
        }
        self.send_answers(&mut state);
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(
            "landing invariants",
            |_, state: &State| {
                let is_landed = |source| {
                    state
                        .committed
                        .iter()
                        .any(|entry| entry.source == Some(source))
                };
                let is_closed_tip = |manifest: &Manifest| {
                    manifest.is_closed && state.committed.contains(&manifest.entry)
                };
                (0..SOURCE_COUNT)
                    .all(|source| !state.is_acknowledged[source as usize] || is_landed(source))
                    && !state.manifests.iter().any(is_closed_tip)
                    && state.can_replicate()
            },
        )]
    }
}

pub(crate) fn run_checks(runner: &mut Runner) {
    for (name, variant) in [
        ("answer-after-parent", Variant::AnswerAfterParent),
        ("ancestry-of-proposed-tip", Variant::AncestryOfProposedTip),
        ("answer-by-index", Variant::AnswerByIndex),
        ("leader-stores-entry-first", Variant::LeaderStoresEntryFirst),
        (
            "follower-stores-entry-first",
            Variant::FollowerStoresEntryFirst,
        ),
        ("close-if-absent", Variant::CloseIfAbsent),
        ("close-if-absent-and-older", Variant::CloseIfAbsentAndOlder),
    ] {
        runner.check_model(
            &format!("quick/landing/{name}"),
            Fails,
            LandingModel {
                variant,
                max_term: 3,
                max_manifests: 2,
            },
        );
    }
    for (group, max_term, max_manifests) in [("quick", 3, 2), ("full", 4, 2)] {
        let model = LandingModel {
            variant: Variant::Production,
            max_term,
            max_manifests,
        };
        runner.check_model(&format!("{group}/landing/production"), Holds, model);
    }
}
