//! Tip resolution (I11), confirmed pulls through learners, I9, and epochs after a rebuild.
//!
//! The voters are one linearizable register here. Two learner hubs and one leaf follow it.

use crate::runner::Outcome::{Fails, Holds};
use crate::runner::Runner;
use stateright::{Model, Property};

const MAX_LANDINGS: u8 = 3;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Tip {
    epoch: u8,
    index: u8,
    /// A bit mask of the landings in its ancestry.
    landings: u8,
}

impl Tip {
    fn is_older_than(self, other: Tip) -> bool {
        (self.epoch, self.index) < (other.epoch, other.index)
    }

    fn advance_to(&mut self, other: Tip) {
        if self.is_older_than(other) {
            *self = other;
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Hub {
    applied: Tip,
    /// A bit mask of the landings whose manifests are visible.
    visible: u8,
    resolved: Tip,
    /// I9: the hub answers nothing until it has caught up with a peer.
    is_recovering: bool,
    /// The result of a ReadIndex whose response is in flight.
    read: Option<Tip>,
    /// History variable: the newest tip that it showed, limited to what its peer had at a rollback.
    shown: Tip,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Pull {
    hub: usize,
    /// History variable: the committed tip when the pull began.
    expected: Tip,
    read: Tip,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    committed: Tip,
    hubs: [Hub; 2],
    leaf: Tip,
    pull: Option<Pull>,
    landing_count: u8,
    rebuild_count: u8,
    has_restarted: bool,
    has_wrong_confirmation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Land,
    ApplyLog { hub: usize },
    FetchContent { hub: usize },
    Restart { hub: usize },
    RollBack { hub: usize },
    CatchUpWithPeer { hub: usize },
    StartReadForOtherLeaf { hub: usize },
    StartPull { hub: usize },
    ConfirmPull,
    RebuildFromBackup,
}

#[derive(Clone, Copy, PartialEq)]
enum TipModel {
    Production,
    /// A pull is confirmed once the hub has applied the read index, even if that tip is not visible.
    ConfirmWhenApplied,
    /// A pull shares a ReadIndex that was already in flight.
    JoinReadInFlight,
    /// A hub shows a tip before it is durable. `raft` requires no fsync for a new commit index.
    ShowBeforeSync,
    /// Tips travel only in the Raft log, for which I9 does not wait.
    CatchUpWithoutTips,
    /// A rebuild adds 1 to the epoch that is in the backup.
    IncrementEpoch,
}

impl Model for TipModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_rebuilds = matches!(self, TipModel::Production | TipModel::IncrementEpoch);
        actions.push(Action::ConfirmPull);
        actions.extend((state.landing_count < MAX_LANDINGS).then_some(Action::Land));
        actions
            .extend((has_rebuilds && state.rebuild_count < 2).then_some(Action::RebuildFromBackup));
        for hub in 0..state.hubs.len() {
            actions.extend([Action::ApplyLog { hub }, Action::FetchContent { hub }]);
            if state.hubs[hub].is_recovering {
                actions.push(Action::CatchUpWithPeer { hub });
            } else {
                actions.extend([
                    Action::StartReadForOtherLeaf { hub },
                    Action::StartPull { hub },
                ]);
            }
            if !state.has_restarted {
                actions.extend([Action::Restart { hub }, Action::RollBack { hub }]);
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Land => {
                state.committed.index += 1;
                state.committed.landings |= 1 << state.landing_count;
                state.landing_count += 1;
            }
            Action::ApplyLog { hub } => state.hubs[hub].applied = state.committed,
            Action::FetchContent { hub } => state.hubs[hub].visible |= state.committed.landings,
            Action::Restart { hub: index } | Action::RollBack { hub: index } => {
                let (hub, peer) = (&mut state.hubs[index], previous.hubs[1 - index]);
                if matches!(action, Action::RollBack { .. }) {
                    let shown = if peer.resolved.is_older_than(hub.shown) {
                        peer.resolved
                    } else {
                        hub.shown
                    };
                    *hub = Hub {
                        shown,
                        ..Hub::default()
                    };
                } else if *self == TipModel::ShowBeforeSync {
                    (hub.applied, hub.resolved) = Default::default();
                }
                hub.is_recovering = true;
                hub.read = None;
                state.has_restarted = true;
                state.pull.take_if(|pull| pull.hub == index);
            }
            Action::CatchUpWithPeer { hub } => {
                let (peer, hub) = (previous.hubs[1 - hub], &mut state.hubs[hub]);
                hub.visible |= peer.visible;
                hub.is_recovering = false;
                if *self != TipModel::CatchUpWithoutTips {
                    hub.resolved.advance_to(peer.resolved);
                }
            }
            Action::StartReadForOtherLeaf { hub } if *self == TipModel::JoinReadInFlight => {
                state.hubs[hub].read = Some(state.committed);
            }
            Action::StartReadForOtherLeaf { .. } => return None,
            Action::StartPull { hub } => {
                let read = state.hubs[hub].read.unwrap_or(state.committed);
                state.pull = Some(Pull {
                    hub,
                    expected: state.committed,
                    read,
                });
            }
            Action::ConfirmPull => {
                let Pull {
                    hub,
                    expected,
                    read,
                } = state.pull.take()?;
                let hub = state.hubs[hub];
                state.leaf.advance_to(hub.resolved);
                let reached = if *self == TipModel::ConfirmWhenApplied {
                    hub.applied
                } else {
                    state.leaf
                };
                if reached.is_older_than(read) {
                    return None;
                }
                state.has_wrong_confirmation = expected.landings & !state.leaf.landings != 0;
            }
            Action::RebuildFromBackup => {
                state.rebuild_count += 1;
                // `rebuild_count` stands for the counter in the cluster's directory, which no backup restores.
                let epoch = if *self == TipModel::IncrementEpoch {
                    1
                } else {
                    state.rebuild_count
                };
                state.committed = Tip {
                    epoch,
                    ..Tip::default()
                };
                state.hubs = Default::default();
                state.pull = Default::default();
            }
        }
        for hub in &mut state.hubs {
            if hub.applied.landings & !hub.visible == 0 {
                hub.resolved.advance_to(hub.applied);
            }
            if !hub.is_recovering {
                hub.shown.advance_to(hub.resolved);
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("P6 and I11", |_, state: &State| {
            !state.has_wrong_confirmation
                && state
                    .hubs
                    .iter()
                    .all(|hub| hub.is_recovering || !hub.resolved.is_older_than(hub.shown))
        })]
    }
}

pub(crate) fn run_checks(runner: &mut Runner) {
    for (name, expected, model) in [
        ("confirm-when-applied", Fails, TipModel::ConfirmWhenApplied),
        ("join-read-in-flight", Fails, TipModel::JoinReadInFlight),
        ("show-before-sync", Fails, TipModel::ShowBeforeSync),
        ("catch-up-without-tips", Fails, TipModel::CatchUpWithoutTips),
        ("increment-epoch", Fails, TipModel::IncrementEpoch),
        ("production", Holds, TipModel::Production),
    ] {
        runner.check_model(&format!("quick/tips/{name}"), expected, model);
    }
}
