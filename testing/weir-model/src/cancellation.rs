//! The answer to the cancellation of a fork, beside delayed landings of it and changes of the leader.
//!
//! The ledger and the branch have separate queues, which share the tip log. A job of the branch's queue decides by the
//! ledger as it had committed when the job started, and proposes later.

use crate::runner::Outcome::{Fails, Holds};
use crate::runner::Runner;
use stateright::{Model, Property};

const MAX_ELECTION_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    Cancellation,
    Landing,
}

/// What a job of the branch's queue has decided.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Decision {
    Land,
    AlreadyLanded,
    Refuse,
}

/// What the leader loses with its term.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Leader {
    shows_closing_manifest: bool,
    has_request: bool,
    uncommitted_entries: Vec<Entry>,
    job: Option<Decision>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    leader: Leader,
    election_count: u8,
    is_cancelled: bool,
    is_landed: bool,
    /// The field `cancelled` of the answer.
    answer: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    ShowClosingManifest,
    RequestCancellation,
    StartDelayedLanding,
    FinishJob,
    CommitEntry,
    /// The entries that have not committed never will.
    ElectLeader,
    Answer,
}

/// When the leader answers a cancellation.
#[derive(Clone, Copy, PartialEq)]
enum CancellationModel {
    /// Once it shows the closing manifest, and its queue is empty. It writes no entry.
    WithoutEntry,
    /// Once the entry has committed, by the committed tip.
    AtCommit,
    /// As `AtCommit`, but also after the proposed landings have committed.
    AfterProposals,
    /// Once the entry has committed, with the outcome of a delayed landing that it queues then.
    Production,
}

impl CancellationModel {
    fn can_answer(self, state: &State) -> bool {
        let leader = &state.leader;
        let has_no_proposal = !leader.uncommitted_entries.contains(&Entry::Landing);
        let has_empty_queue = has_no_proposal && leader.job.is_none();
        leader.has_request
            && match self {
                Self::WithoutEntry => leader.shows_closing_manifest && has_empty_queue,
                Self::AtCommit => state.is_cancelled,
                Self::AfterProposals => state.is_cancelled && has_no_proposal,
                Self::Production => state.is_cancelled && has_empty_queue,
            }
    }
}

fn decide_delayed_landing(state: &State) -> Decision {
    if state.is_landed || state.leader.uncommitted_entries.contains(&Entry::Landing) {
        Decision::AlreadyLanded
    } else if state.is_cancelled || state.leader.shows_closing_manifest {
        Decision::Refuse
    } else {
        Decision::Land
    }
}

impl Model for CancellationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([
            Action::ShowClosingManifest,
            Action::RequestCancellation,
            Action::StartDelayedLanding,
            Action::FinishJob,
            Action::CommitEntry,
            Action::ElectLeader,
            Action::Answer,
        ]);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let leader = &mut state.leader;
        match action {
            Action::ShowClosingManifest => leader.shows_closing_manifest = true,
            Action::RequestCancellation if leader.shows_closing_manifest && !leader.has_request => {
                leader.has_request = true;
                if *self != Self::WithoutEntry {
                    leader.uncommitted_entries.push(Entry::Cancellation);
                }
            }
            Action::StartDelayedLanding if leader.job.is_none() => {
                leader.job = Some(decide_delayed_landing(previous))
            }
            Action::FinishJob => {
                let is_landing = leader.job.take() == Some(Decision::Land);
                let entry = is_landing.then_some(Entry::Landing);
                leader.uncommitted_entries.extend(entry);
            }
            Action::CommitEntry if !leader.uncommitted_entries.is_empty() => {
                match leader.uncommitted_entries.remove(0) {
                    Entry::Cancellation => state.is_cancelled = true,
                    Entry::Landing => state.is_landed = true,
                }
            }
            Action::ElectLeader if state.election_count < MAX_ELECTION_COUNT => {
                *leader = Leader::default();
                state.election_count += 1;
            }
            Action::Answer if state.answer.is_none() && self.can_answer(previous) => {
                state.answer = Some(!state.is_landed)
            }
            _ => {}
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("P6", |_, state: &State| {
            state.answer != Some(state.is_landed)
        })]
    }
}

pub(crate) fn run_checks(runner: &mut Runner) {
    for (name, expected, model) in [
        ("without-entry", Fails, CancellationModel::WithoutEntry),
        ("at-commit", Fails, CancellationModel::AtCommit),
        ("after-proposals", Fails, CancellationModel::AfterProposals),
        ("production", Holds, CancellationModel::Production),
    ] {
        runner.check_model(&format!("quick/cancellation/{name}"), expected, model);
    }
}
