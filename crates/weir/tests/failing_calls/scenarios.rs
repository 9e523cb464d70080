//! The commands whose calls are failed, each with the state that it starts from.

/// A command line. `{trial}` in it stands for a name that no other trial has.
pub type CommandLine = &'static str;

pub enum Step {
    /// Runs `weir` in the leaf. It must end with exit status 0, or 3 for conflicts.
    Run(CommandLine),
    RunGit(CommandLine),
    /// Writes a file, relative to the leaf's root.
    Write(&'static str, &'static str),
    Remove(&'static str),
    /// Makes the first path a symlink to the second.
    Link(&'static str, &'static str),
}
use Step::{Link, Remove, Run, RunGit, Write};

pub struct Scenario {
    pub name: &'static str,
    /// What follows a clone of [`REPOSITORY`].
    pub setup: &'static [&'static [Step]],
    pub command: CommandLine,
    /// What follows the command, so that its effect shows in a working tree.
    pub epilogue: &'static [Step],
    /// Whether the command's whole output is compared too.
    pub is_query: bool,
}

/// Creates `main`, and `other` with one change of each kind.
pub const REPOSITORY: &[Step] = &[
    Write(".gitignore", "*.env\n"),
    Write("edited", "base\n"),
    Write("source/shared", "1\n2\n3\n4\n5\n"),
    Write("obsolete/file", "base\n"),
    Run("commit -m base --push"),
    Write(".gitignore", "*.o\n"),
    Write("source/shared", "other\n2\n3\n4\n5\n"),
    Write("added/file", "other\n"),
    Link("link", "added/file"),
    Remove("obsolete/file"),
    Run("commit -m other --branch other --push"),
];

/// No command may lose the first file, or commit the second.
const EDITS: &[Step] = &[
    Write("edited", "uncommitted\n"),
    Write("secret.env", "ignored\n"),
];
const CHANGES: &[Step] = &[
    Write("source/shared", "1\n2\n3\n4\ntask\n"),
    Write("task/file", "task\n"),
    Remove("obsolete/file"),
];
const COMMIT: &[Step] = &[Run("commit -m task --branch task")];
const CONFLICTING_COMMIT: &[Step] = &[
    Write("source/shared", "task\n"),
    Run("commit -m task --branch task"),
];
const MERGE: &[Step] = &[Run("merge other")];
const LANDING_TARGET: &[Step] = &[
    Write("target", "target\n"),
    Run("commit -m target --branch target-{trial} --push"),
    Run("checkout main --new-branch {trial}"),
];
const GIT_REPOSITORY: &[Step] = &[
    Write("../git/file", "imported\n"),
    RunGit("-C ../git init -q -b imported --template="),
    RunGit("-C ../git add file"),
    RunGit("-C ../git -c user.name=test -c user.email=test@example.com commit -qm imported"),
];
const NESTED_TREE: &[Step] = &[
    Run("worktree add ../second"),
    Write("../second/a.env/nested/.weir/config.toml", ""),
    Write("../second/a.env/nested/work", ""),
];

pub fn list_scenarios() -> Vec<Scenario> {
    let create = |name, setup, command| Scenario {
        name,
        setup,
        command,
        epilogue: &[],
        is_query: false,
    };
    let create_query = |name, setup, command| Scenario {
        is_query: true,
        ..create(name, setup, command)
    };
    vec![
        create_query("preview", &[EDITS, CHANGES], "commit --dry-run"),
        create_query("diff", &[EDITS, CHANGES], "diff"),
        create_query("log", &[], "log --all"),
        create("commit", &[EDITS, CHANGES], "commit -m task"),
        create(
            "commit-push",
            &[EDITS, CHANGES],
            "commit -m task --branch {trial} --push",
        ),
        create("checkout", &[EDITS], "checkout other"),
        create(
            "restore",
            &[EDITS, CHANGES],
            "restore source obsolete added --from other",
        ),
        create("merge", &[CHANGES, COMMIT, EDITS], "merge other"),
        create("conflict", &[CONFLICTING_COMMIT, EDITS], "merge other"),
        create(
            "resolve",
            &[CONFLICTING_COMMIT, MERGE],
            "resolve source/shared",
        ),
        create(
            "abort",
            &[CONFLICTING_COMMIT, EDITS, MERGE],
            "merge --abort",
        ),
        create("revert", &[CHANGES, COMMIT, EDITS], "revert HEAD"),
        create(
            "close",
            &[CHANGES, &[Run("commit -m task --branch {trial}")]],
            "close HEAD",
        ),
        create(
            "land",
            &[LANDING_TARGET, CHANGES, &[Run("commit -m task")]],
            "land --into target-{trial}",
        ),
        create("worktree-add", &[], "worktree add ../second other"),
        create(
            "worktree-remove",
            &[&[Run("worktree add ../second")]],
            "worktree remove ../second",
        ),
        create(
            "worktree-refusal",
            &[NESTED_TREE],
            "worktree remove ../second",
        ),
        create("clone", &[], "clone ../client.toml ../second --no-daemon"),
        create(
            "scoped-clone",
            &[],
            "clone ../client.toml ../second --no-daemon --branch other --depth 1",
        ),
        Scenario {
            epilogue: &[Run("checkout imported")],
            ..create("git-import", &[GIT_REPOSITORY], "git import ../git")
        },
        Scenario {
            epilogue: &[RunGit("clone -q -b other ../export.git ../exported")],
            ..create("git-export", &[], "git export ../export.git")
        },
        Scenario {
            epilogue: &[Run("verify --data-directory ../backup.data")],
            ..create(
                "backup-create",
                &[],
                "backup create ../client.toml ../backup.data",
            )
        },
        Scenario {
            epilogue: &[Run("verify --data-directory ../hub-1.data")],
            ..create(
                "backup-restore",
                &[&[Run("backup create ../client.toml ../backup.data")]],
                "backup restore ../backup.data --config ../hub-1.toml",
            )
        },
    ]
}
