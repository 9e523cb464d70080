# A guard that git would apply is applied, or the commit fails

## The problem

Field reports, tried on 0.5.0, put a secret on a shared branch with exit status 0 in five ways.

| Guard | Why weir missed it |
|---|---|
| A required clean filter, such as git-crypt's | No filter ran, and nothing said so |
| `hook.NAME.event`, since git 2.54 | weir looked only for files |
| `includeIf "gitdir:"` through a symlink, `worktree:`, `%(prefix)`, `core.ignoreCase` | gitoxide and git evaluate them differently |
| The hooks and excludes of the tree that ran `worktree add`, and `init.templateDir` | A new `.git` was empty |
| Any hook, in a commit through the socket | The daemon runs none |

The common cause is that "weir found no guard" was taken for "there is none".

## Options

| Option | Result |
|---|---|
| Keep up with git in gitoxide | Each release of git adds a condition, and the failure is silent |
| Run `git config --list` in every command | 1.9 to 2.0 ms for each command, on a loaded machine. The answer is needed before the request, so nothing overlaps it. It opens `HEAD`, which makes the daemon write a `.git` that nobody reads, and update it after each later command. The daemon may not run git, so the socket still needs another way |
| Cache git's answer | The key is every file, variable and condition that git read, so it needs the same parser. The daemon would trust a file of the sandbox |
| **Read everything that git may read, and let git decide what is not plain** | Chosen |

weir follows every include, whatever its condition, and marks the entries behind a condition as uncertain. So is a path that only git can expand, and a file that weir cannot parse.
If no setting that a commit uses is uncertain, no condition can change the answer, and no process starts. An `includeIf` that selects an identity is such a case.
Otherwise the command line asks git. Without git it gets an error for that setting, and the commit fails if it needs it. The daemon tries every value that git could choose, and fails unless they agree on the commit.
weir evaluates no condition, so a future one is safe too.

## Cost

Reading the configuration and finding the three hooks takes 58 to 76 µs (medians of three runs of 1,000). A commit through the socket reads the configuration twice more than before.

The table has the median ms of `commit --push` of two files, for 150 commits that alternate between the builds. They are optimized debug builds, on 32 cores at a load of 50 to 80, so the noise is about 2 ms and exceeds the expected 0.1 ms.

| Interface | Before | After |
|---|---|---|
| Socket | 13.8, 13.5, 15.0, 11.0, 8.4, 7.4 | 13.3, 13.6, 16.2, 10.3, 7.5, 9.1 |
| Command line | 33.9, 25.3, 20.3, 14.2, 19.6, 15.6 | 33.8, 25.7, 22.7, 15.7, 18.6, 15.8 |

With the rules for [hooks](hooks-during-merges.md) and [resets](resets-by-content.md), the code for git grew by about 900 lines. Filters, configured hooks, inheritance and the temporary commit outweigh the deleted guesses.

## Decisions

- **A required filter refuses, and does not run.** A tree's files equal its manifest's byte for byte: `status`, checkouts, merges and mounts rely on that. Running the clean filter alone would leave the file modified forever.
  The check needs no process, so it holds for the socket too. `no_verify` does not skip it, as in git: agents pass that option by habit. `git check-attr` cannot answer, since weir's `info/attributes` turns filters off.
- **A new tree gets copies.** git shares one directory. A link would dangle once the source is removed, or in a sandbox that sees one tree, and the guard would be silently absent.
  The first plan copied only the settings that weir reads, but git-secrets keeps its patterns in a section of its own.
- **The command line says `caller.runs_hooks`, and not `no_verify`.** The parameters identify a repeated command, and a daemon of 0.5.0 refuses unknown ones.
- **`prepare-commit-msg` runs too,** since it can stop `git commit`. So do the hooks of a `.git` that weir did not make.

## Wrong guesses

The daemon first refused every new file if `core.excludesFile` or `core.ignoreCase` was behind a condition, and every commit if `core.hooksPath` was. One `includeIf "gitdir:~/work/"` in a global file so stopped
each socket client of that user, in trees to which no guard applied. Evaluating `gitdir:` does not help, since git also matches the caller's `PWD`, through any symlink. So the daemon scans with the rules that all values share,
and tests the new files against each value: one that all ignore is left out, and one that only some ignore fails the commit. Plain settings have one value, and cost nothing more.

gitoxide was trusted to locate the global files. It takes an empty `XDG_CONFIG_HOME` as a relative path, where git uses `~/.config`, so a globally ignored file was committed.
Of about 50 configurations that were compared with `git ls-files --others`, that one and an empty `core.excludesFile`, which turns the default file off, gave other files than git.

git runs a hook without a `#!` line in the shell. weir first failed on it with `ENOEXEC`.

The system file is not always `/etc/gitconfig`. A git in `/usr/local` or from conda reads its own `etc`, which 0.5.0 never opened. weir reads the one of the first `git` on the `PATH`, and takes `/etc/gitconfig` as uncertain.
A build with a third location is seen only when git is asked for another reason, or through `GIT_CONFIG_SYSTEM`.

## Caveats that stay

| Caveat | Verdict |
|---|---|
| `pre-push` never runs | A choice. A daemon replicates each commit at once, so no later moment exists at which a hook could stop it |
| `merge`, `land`, `revert` and `cherry-pick` run no hook | git runs no `pre-commit` for a clean one either, and they add no content that is not already replicated. `pre-merge-commit` and `commit-msg` are left out by choice, since a hub makes most merges. A resolution is a `weir commit` |
| `git checkout OLD -- .` undoes landed work | git's own behaviour: it is an edit, and leaves no record |
| `text` and `eol` are not applied | A choice, for the reason that filters do not run. Nothing is disclosed |
| Passwords pass | A limit: no pattern tells one from other text. A scanner in a hook does run |
| Private keys pass under `tests` or `docs` | A choice: test fixtures have them |
