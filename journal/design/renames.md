# Choosing among renames

## Problem

Edits followed renames into the wrong file, cleanly. weir compared only the deleted files that the other side had changed, and took the most similar target. When three modules moved near-identical files,
the one edited file took another module's target. A moved file also lost to a new sibling that was 5% more similar.

## Options

| Option | |
|---|---|
| git's rule, that a unique file name wins from 75% | Fixes the sibling, but not the modules, whose names are all equal |
| One score from content and path | Some weight always decides, also when it is a guess |
| A partial order, and a conflict where no pair is the best for both its files (chosen) | A wrong file is permanent on a protected branch, and a conflict costs one agent a minute |

Unchanged sources must compete too, or an edit of a deleted file follows its sibling's rename. My first search followed rivals transitively, and among 1,500 similar files it used up the million comparisons. It now
takes the four best by content and by path, for three steps.

In 26,526 generated merges the rule added one conflict that git does not have, where a file had become two exact copies. In the 6,464 merges of Flask and pytest it added none.

## Directories

A file added to a renamed directory could move cleanly. But its content often names the old directory, as a package or an import, so it moves and conflicts, which is git's default too. Virtual bases infer no directory
renames: the resolution is then an ordinary recorded edit.
