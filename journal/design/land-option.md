# `--land` is a separate option, and `--push` stays a push

## Problem

The agent guide taught `weir revert ID --push` and `weir commit --push` on `main`. Both exit with 0 once two hubs have the commit, also if it conflicts with the tip and stays a fork.
Only the field `landed` said so, and agents act on the exit status.

## Options

| Option | Result |
|---|---|
| `--push` fails if the commit does not land | A push needs any two hubs, and a landing a majority. Every handoff on `main` would fail in an outage that it survives today |
| Teach `commit` and then `land` | Correct, and it stays valid. But a repeat of the pair after a lost result reverts a revert, since `HEAD` has moved |
| **`--land`, as one operation with one record** | Chosen |

## Repeats

`land` moves the tree to the landing, so a repeat no longer finds the first attempt's commit checked out, or even its branch. The operation's record has that commit. If the tree is clean and
at another commit of the target, the repeat lands the recorded one, which returns the first landing. That test comes before the revisions are resolved. In every other state the
command's own rules for repeats apply.

The JSON of `commit` and of `land` both have `id`. `--land` keeps the commit's, as `--push` does, and has the landing in `landing_id`, so a program can change one option and read the same fields.

That first covered every clean tree in the target, whether or not the commit had landed. After a failed check, a fix on `task` and `weir checkout main`, `weir merge task --land` requested the old
merge again at every run. Deleting the record at a refusal, as `land` does, would make a repeat of `revert HEAD --land` revert the revert. So a command with revisions is resumed this way only if its commit is in the target.
Otherwise it fails once if a revision has changed its meaning, also when the tree is back at the commit where the attempt started.

## The target

It is `main`, as for `land`. The resolution of a conflicted `land --into` keeps that target, and so does its repeat, which finds the tree on the target already.

The first version also chose `main` on another protected branch. There `commit --land` landed all of `release` on `main`, and `revert HEAD --land` left `release` unchanged, both with exit status 0.

| Option on `release` | Result |
|---|---|
| Land on `main` | Whoever replaces `--push` with `--land`, as the guide advises on `main`, merges the release branch |
| Land on `release` | `commit --land` and `commit` followed by `land` would change different branches |
| **Require `--into`** | Chosen. The check precedes the commit |
