# What a commit takes

## Problem

weir has no staging area, and every commit is replicated at once and permanently. In git, `add` and `push` are two more chances to notice a mistake. Trying weir as its users would, a plain
`commit --push` published a copy of `client.toml`, files that only git's global excludes ignore, and a `.env` after a checkout of a revision without its rule. It also dropped a tracked
`reference.log` when its directory was renamed, deleted a file that a sandbox had masked with `/dev/null`, and finished a merge whose binary conflict nobody had looked at.

## Credentials

| Scanner, on 674 MB of published crates | CPU time | Files with a hit |
|---|---|---|
| 14 prefix rules | 0.8 s | 49, all test keys or examples |
| Kingfisher, 606 rules | 10 s | 68 |
| `ripsecrets` | 362 s | 67 |

Only prefix rules are cheap enough for the commit's path. A rule is a prefix, an alphabet and a length, on one Aho-Corasick automaton, so no regular expression is compiled in a process that lives for one command.

Refusing those 49 files would teach every agent to pass `--allow .`. So a private key is accepted below a path that says test or example, or beside Rust tests. Provider tokens and weir's own keys get no such
exception, since real ones do end up in tests. With that, 19,501 files of crates (384 MB, 20 files with a private key's header) gave one hit, in a README, which is now a test path too. 59,343 files of `/usr` (1.4 GB, with
binaries) gave none. Scanning ran at about 1 GB/s in a development build. Recall on real leaks was not measured.

I first meant to check inside the reader that stores a file, to read it once. But blobs are pushed whether or not a manifest follows, so the other files of a refused `secrets/`
directory would have been published. All files are now checked first, and read a second time. For five files of 12 KB that stage takes 0.67 to 0.79 ms instead of 0.48 to 0.55, on a busy machine. For one file of 300 MB the check costs about 0.4 s of CPU, in a development build.

A credential that the previous version had is not refused again. Otherwise `--allow` would be needed for every later edit.

## Ignored files after a checkout

| Option | Verdict |
|---|---|
| Keep the old rules for ever | New files that upstream wants tracked would be left out |
| Journal the old rules, and apply them at the next scan | Free for the checkout. But it cannot tell a file made after the checkout from an old one that an editor has replaced |
| **List the exposed files before the update** | Chosen. It reads the directories below a changed ignore file, without `stat` calls for tracked files, and only if a rule was removed or a negation added |

An exception ends when its file is deleted, tracked or ignored again, so the user's own later change of the rules takes effect.

## Renamed directories

git has `git mv`; weir sees a deletion, and an ignored file that it does not look at. If a deleted tracked file matches a rule or its directory is gone, the scan now looks for ignored files of the same name. Equal content
is taken, since that publishes nothing new. Different content could be an edit or someone's secret with a common name, so the commit asks.

## Conflicts without markers

Marker counting cannot show that a binary conflict was resolved. The pending merge now records what it left at each path, and a conflict is resolved once that has changed or `weir resolve` says so. The same record lets
`restore` return to the merge's result. It had returned to the checked-out version, which removed the other side's changes from a merge that then descended from them.

## `git clean`

`git clean -fdx` deleted `.weir`, with the unpushed commits. git skips a directory that holds a repository.

| Option | Verdict |
|---|---|
| An empty repository in `.weir/.git` | git then no longer reads `.weir/.gitignore`, and `git add -A` fails or adds a gitlink |
| Repositories deeper down, in the store | The configuration and the token are still deleted |
| **`.weir/.git` as a symlink to the enclosing `.git`** | `clean` and `stash --all` see a repository. `add` and `status` see that it is their own, and treat `.weir` as an ignored directory. Tried with git 2.47 |
