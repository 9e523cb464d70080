# After a reset or during a merge, the state decides, and not who made it

## The problem

Two checks guessed how git had reached a state, and each guess lost landed work.

- `git reset NEWER` leaves old files on a newer commit, and committing them undoes the commits in between. git does not record a reset's mode, so weir inferred it from birth times and the index's stat data.
  An editor that replaces the file, followed by `git add`, looked like `--hard`, and the commit undid landed lines. A stash after `--hard` looked like a mixed reset.
- weir's index of a pending merge had our submodules, and git's has the merged ones. So weir inferred who had merged, from the reflog and `MERGE_MODE`. A merge that git aborted, repeated and committed took an upgrade that git had left out.

## Options

| Option | Result |
|---|---|
| More evidence | Both pairs of histories end in the same files, index and refs |
| Do as git does | git loses the landed lines after a mixed reset, and agents land unreviewed |
| **Refuse in both histories** | Chosen |

After any reset to a newer commit, a file that has none of that commit's added lines needs `--allow`. The index of a pending merge has the merged submodules, and any difference from them needs `--allow`.
The birth times, the time of the last move, and the record of the last committed merge are deleted.

## Cost

- Replacing all of a newer commit's lines in a file directly after `git reset --hard` needs `--allow`. Other edits of that file do not.
- If a hook of `git commit` resets the index during a weir merge that upgrades a submodule, the commit is refused, with the `git update-index` that repairs it. So is such a merge that 0.5.0 left pending.
- The reflog still names the paths at risk. Without one, the result is git's.
