//! The order of a hub's removal and its revocation (P1).
//!
//! Hub 0 is removed, and may be cut off with any member. No member takes data from it after the revocation, so a
//! push that it acknowledges then has one copy.

use crate::runner::Outcome::{Fails, Holds};
use crate::runner::Runner;
use stateright::{Model, Property};

const HUB_COUNT: usize = 4;

/// How far a hub is in learning of the removal.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum Progress {
    #[default]
    Unaware,
    Applied,
    Stored,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    hubs: [Progress; HUB_COUNT],
    /// The members that the command has stopped waiting for.
    is_reported: [bool; HUB_COUNT],
    is_revoked: bool,
    has_push_with_one_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Apply(usize),
    Flush(usize),
    Restart(usize),
    Report(usize),
    Revoke,
    /// Hub 0 and this member acknowledge a push.
    Push(usize),
}

/// What the command waits for before the revocation.
#[derive(Clone, Copy)]
struct RemovalModel {
    progress: Progress,
    member_count: usize,
}

impl Model for RemovalModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for hub in 0..HUB_COUNT {
            actions.extend([Action::Apply(hub), Action::Flush(hub), Action::Restart(hub)]);
        }
        actions.extend((1..HUB_COUNT).flat_map(|hub| [Action::Report(hub), Action::Push(hub)]));
        actions.push(Action::Revoke);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let hubs = &mut state.hubs;
        match action {
            Action::Apply(hub) if hubs[hub] == Progress::Unaware => hubs[hub] = Progress::Applied,
            Action::Flush(hub) if hubs[hub] == Progress::Applied => hubs[hub] = Progress::Stored,
            Action::Restart(hub) if hubs[hub] == Progress::Applied => hubs[hub] = Progress::Unaware,
            Action::Report(hub) if hubs[hub] >= self.progress => state.is_reported[hub] = true,
            Action::Revoke => {
                let reports = state.is_reported.iter().filter(|&&is_reported| is_reported);
                state.is_revoked |= reports.count() >= self.member_count;
            }
            Action::Push(hub) if [hubs[0], hubs[hub]] == [Progress::Unaware; 2] => {
                state.has_push_with_one_copy |= state.is_revoked
            }
            _ => {}
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("P1", |_, state: &State| {
            !state.has_push_with_one_copy
        })]
    }
}

pub(crate) fn run_checks(runner: &mut Runner) {
    for (name, expected, progress, member_count) in [
        ("two-members-store", Fails, Progress::Stored, 2),
        (
            "every-member-applies",
            Fails,
            Progress::Applied,
            HUB_COUNT - 1,
        ),
        ("production", Holds, Progress::Stored, HUB_COUNT - 1),
    ] {
        let model = RemovalModel {
            progress,
            member_count,
        };
        runner.check_model(&format!("quick/removal/{name}"), expected, model);
    }
}
