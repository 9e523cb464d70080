//! Who starts a group, which epoch it gets, and when a backup follows it.
//!
//! A group is established in one step, in which both hubs store its first record and write it to their position files.

use crate::runner::Outcome::{Fails, Holds};
use crate::runner::Runner;
use stateright::{Model, Property};

const MAX_COMMAND_COUNT: u8 = 3;

/// What a store, a position file or a backup holds.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Records {
    /// The greatest signed least epoch.
    min_epoch: u8,
    /// The epoch of the newest branch record.
    epoch: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Hub {
    has_log: bool,
    store: Records,
    position: Records,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    hubs: [Hub; 2],
    backup: Records,
    /// The file in the cluster's directory.
    counter: u8,
    command_count: u8,
    /// History variables.
    group_count: u8,
    last_epoch: u8,
    has_violation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    SignCommand,
    FormGroup,
    LoseDisk { hub: usize, keeps_position: bool },
    Restore { hub: usize },
    UpdateBackup { accepts_epoch: bool },
}

#[derive(Clone, Copy, PartialEq)]
enum EpochModel {
    Production,
    /// Hubs that know of no group form one without a command.
    FormUnasked,
    /// A command counts as used only if a store has a record of its epoch.
    IgnorePositionFile,
    /// The least epoch is one more than the hubs know.
    NoCounter,
    /// A backup follows any later epoch.
    BackupFollows,
}

impl Model for EpochModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.command_count < MAX_COMMAND_COUNT).then_some(Action::SignCommand));
        actions.extend((!state.hubs.iter().any(|hub| hub.has_log)).then_some(Action::FormGroup));
        for flag in [false, true] {
            actions.extend([0, 1].map(|hub| Action::LoseDisk {
                hub,
                keeps_position: flag,
            }));
            if state.hubs[0].has_log {
                actions.push(Action::UpdateBackup {
                    accepts_epoch: flag,
                });
            }
        }
        let empty_hubs = (0..2).filter(|&hub| state.hubs[hub].store == Records::default());
        actions.extend(empty_hubs.map(|hub| Action::Restore { hub }));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let find_max = |read: fn(&Hub) -> u8| previous.hubs.iter().map(read).max().unwrap_or(0);
        let known_epoch = find_max(|hub| hub.store.epoch.max(hub.position.epoch));
        let min_epoch = find_max(|hub| hub.store.min_epoch.max(hub.position.min_epoch));
        match action {
            Action::SignCommand => {
                let counter = if *self == Self::NoCounter {
                    0
                } else {
                    state.counter
                };
                state.counter = counter.max(known_epoch).max(min_epoch) + 1;
                state.command_count += 1;
                for hub in &mut state.hubs {
                    hub.has_log = false;
                    hub.store.min_epoch = state.counter;
                    hub.position.min_epoch = state.counter;
                }
            }
            Action::FormGroup => {
                let is_allowed = match self {
                    Self::FormUnasked => min_epoch > known_epoch || known_epoch == 0,
                    Self::IgnorePositionFile => min_epoch > find_max(|hub| hub.store.epoch),
                    _ => min_epoch > known_epoch,
                };
                if !is_allowed {
                    return None;
                }
                let epoch = min_epoch.max(known_epoch + 1);
                let records = Records { min_epoch, epoch };
                state.hubs = [Hub {
                    has_log: true,
                    store: records,
                    position: records,
                }; 2];
                state.group_count += 1;
                state.has_violation |=
                    state.group_count > state.command_count || epoch <= state.last_epoch;
                state.last_epoch = epoch;
            }
            Action::LoseDisk {
                hub,
                keeps_position,
            } => {
                let position = state.hubs[hub].position;
                state.hubs[hub] = Hub::default();
                if keeps_position {
                    state.hubs[hub].position = position;
                }
            }
            Action::Restore { hub } => state.hubs[hub].store = state.backup,
            Action::UpdateBackup { accepts_epoch } => {
                let store = state.hubs[0].store;
                let replaces_records = state.backup.epoch != 0 && store.epoch != state.backup.epoch;
                if replaces_records && !accepts_epoch {
                    if *self != Self::BackupFollows {
                        return None;
                    }
                    state.has_violation = true;
                }
                state.backup = store;
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let name =
            "each group has its own command and a higher epoch, and replaces no backup unasked";
        vec![Property::always(name, |_, state: &State| {
            !state.has_violation
        })]
    }
}

pub(crate) fn run_checks(runner: &mut Runner) {
    for (name, expected, model) in [
        ("form-unasked", Fails, EpochModel::FormUnasked),
        (
            "ignore-position-file",
            Fails,
            EpochModel::IgnorePositionFile,
        ),
        ("no-counter", Fails, EpochModel::NoCounter),
        ("backup-follows", Fails, EpochModel::BackupFollows),
        ("production", Holds, EpochModel::Production),
    ] {
        runner.check_model(&format!("quick/epochs/{name}"), expected, model);
    }
}
