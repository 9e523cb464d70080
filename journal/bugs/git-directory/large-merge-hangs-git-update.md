# Merges past 1,000 commits were slow or hung

**Found by** an independent tester (a model).

**How it showed.** In a tree in which git had run, a merge of 1,500 heads did not end in 60 s. Repeated merges of 16 heads took over 2 s each once the task had 1,000 commits.

**Cause.** Each commit past the limit was a boundary, and each pair of a boundary and a head cost a merge-base query.

**Fix.** A commit whose parents are already planned is no boundary. Nor is a manifest that has a complete commit from an earlier update. After 4,096 answers, further boundaries get no parents.
On a loaded machine the large merge takes 1 s, or 10 s with two commits for each head, and the repeated ones at most about 1.2 s.

**Cost.** Past 4,096 answers git finds no merge base. Past 1,000 commits, each update still writes them all again.

**Test.** `crates/weir/tests/e2e/git_directory/large_histories.rs`. The repeated merges differ only in time, and have none.
With the fix reverted, that test hung for 150 s in place of failing, so its merge now has the tests' usual timeout.
