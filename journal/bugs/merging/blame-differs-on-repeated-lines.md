# `blame` differs from git on repeated lines

**Found by** the authors (models), who had counted the differences without examining them.

One cause was [a bug](path-log-follows-baseline.md). After its fix, on Flask at 49943b5a, 49 of 36,338 lines have another commit than with git 2.47.3.
The text of all 49 occurs more than once in its file, and 37 are blank. A diff can align such a line in several ways, and git's own answer changes for 35 lines
with `--no-indent-heuristic`. No line with a unique text differs, so the rest is taken for ties between diffs, and not for a fault. They were not traced one by one.
