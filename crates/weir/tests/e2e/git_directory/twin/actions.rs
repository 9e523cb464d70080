//! The steps of an episode.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Action {
    /// Another agent lands a new file.
    LandAddition,
    /// Another agent lands the deletion of a recent file.
    LandDeletion,
    /// Another agent lands an edit of the shared file.
    LandEdit,
    /// `weir checkout main --new-branch NAME --force`.
    StartTask,
    /// The same without `--force`.
    SwitchTask,
    /// `git branch NAME`.
    KeepBranch,
    /// `git commit` of a new file.
    CommitPrivately,
    /// `git commit` of an edit of the shared file.
    EditPrivately,
    /// `weir commit --push` of a new file.
    Commit,
    /// `Commit`, and `weir merge main`.
    Merge,
    /// `Commit`, and `weir land`.
    Land,
    /// Installs a `pre-commit` hook with this script.
    InstallHook(&'static str),
    /// A git command. `KEPT` is a branch of `KeepBranch`, `BASE` its merge base with `HEAD`, and `NEW` an unused name.
    /// `EXPORT` is an export of the repository, and `SIBLING` the other agent's tree.
    Git(&'static str),
    /// While no hub runs, `StartTask` and these git commands.
    Outage(&'static [&'static str]),
}

#[derive(Clone, Copy)]
pub(super) struct Step {
    pub action: Action,
    /// Chooses among the branches, files or lines that exist by then.
    pub choice: usize,
}

const WEIGHTED_ACTIONS: &[(Action, u32)] = &[
    (Action::LandAddition, 8),
    (Action::LandDeletion, 6),
    (Action::LandEdit, 5),
    (Action::StartTask, 7),
    (Action::SwitchTask, 4),
    (Action::KeepBranch, 10),
    (Action::CommitPrivately, 6),
    (Action::EditPrivately, 5),
    (Action::Commit, 7),
    (Action::Merge, 5),
    (Action::Land, 5),
    (Action::InstallHook(FORMATTING_SCRIPT), 1),
    (Action::InstallHook(STASHING_SCRIPT), 1),
];
/// Replaces `draft` with `final` in all files.
pub(super) const FORMATTING_SCRIPT: &str =
    "for path in $(grep -ls draft *); do sed -i s/draft/final/ $path; git add $path; done";
/// Changes nothing in the end.
const STASHING_SCRIPT: &str =
    "git diff --quiet HEAD || { git stash -q && git stash pop -q --index; }";

const GIT_COMMANDS: &[&str] = &[
    "checkout -b NEW KEPT",
    "checkout -b NEW KEPT",
    "merge KEPT",
    "merge KEPT",
    "checkout --detach KEPT",
    "checkout HEAD~1",
    "switch -c NEW",
    "merge main",
    "merge --squash KEPT",
    "rebase KEPT",
    "rebase main",
    "revert -m 1 main",
    "revert -m 1 --no-commit main",
    "revert -m 1 KEPT",
    "cherry-pick -m 1 KEPT",
    "cherry-pick -m 1 KEPT~1",
    "cherry-pick -m 1 HEAD..KEPT",
    "reset --hard KEPT",
    "reset --hard HEAD~1",
    "reset --soft main",
    "reset --soft HEAD~1",
    "reset --soft BASE",
    "checkout HEAD~1 -- .",
    "checkout BASE -- .",
    "commit --no-verify --amend -m Amended",
    "pull --no-rebase EXPORT main",
    "pull --rebase EXPORT main",
    "pull --no-rebase --squash EXPORT main",
    "pull --no-rebase SIBLING main",
    "pull --rebase SIBLING main",
    "pull --no-rebase --squash SIBLING main",
];
/// A rebase onto an older commit is absent: without a hub it replays no landing, where git replays them all.
const OFFLINE_GIT_COMMANDS: &[&[&str]] = &[
    &["merge KEPT"],
    &["merge --squash KEPT"],
    &["checkout -b NEW-old KEPT", "rebase NEW"],
];

pub(super) fn generate_steps(seed: u64) -> Vec<Step> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let choose_actions = |random: &mut ChaCha8Rng, count| {
        let choose = |_| WEIGHTED_ACTIONS.choose_weighted(random, |(_, weight)| *weight);
        Vec::from_iter((0..count).map(choose).map(|entry| entry.unwrap().0))
    };
    let mut actions = vec![Action::StartTask];
    actions.extend(choose_actions(random, 10));
    for _ in 0..4 {
        actions.push(match random.random_ratio(1, 32) {
            true => Action::Outage(OFFLINE_GIT_COMMANDS.choose(random).unwrap()),
            false => Action::Git(GIT_COMMANDS.choose(random).unwrap()),
        });
        let count = random.random_range(0..3);
        actions.extend(choose_actions(random, count));
    }
    actions.extend([Action::LandDeletion, Action::Land]);
    let steps = actions.into_iter().map(|action| Step {
        action,
        choice: random.random_range(0..100),
    });
    steps.collect()
}
