# A branch from git vanished once `main` merged it

**Found by** two testers (models), one through the git server and one through repeated imports.

**How it showed.** git merged a long-lived `stable` or `develop` into `main`. After the push or import, clones and exports lacked the branch. Another import printed it as imported, and left it closed.

**Cause.** A landing into `main` closed every head that it brought in, as a finished task. It also closed its source, so `git push origin stable:main` did the same.
The import took that closing manifest for `weir land`, and so its own source for outdated.

**Fix.** Once the cluster is finalized at 0.7.0, a landing closes no included head that an import or a git push wrote, and a git push does not close such a source. `weir land` still does.
A later leader cannot tell the two requests apart, so it closes no source from git, and `weir land` of one is answered only once it is closed.

A closing manifest has its landing's number and time. If no landing with that number has the closed commit as its source, no request named the branch. The next import then reopens it; a hub decides that for a scoped leaf.
A git push is shown such a branch without a commit, since git would otherwise send nothing. A forced push of it is refused once, and that reopens it.

A branch that 0.6.0 closed as the source of a git push has [its own entry](source-of-git-push-stays-closed.md).

**Rejected.** Closing the merged branches that an import's source lacks: a clone has only the branches that were checked out. Reopening every landed branch:
that brings back [an earlier bug](stale-import-reopens-landed-branch.md). Walking the mainline for the landing: it costs time for each landing since.

**What remains.** `weir land` of a branch that `main` already contains looks like a merge, so the next import that has the branch reopens it.

**Cost.** A merged branch stays in `heads --open` until it is deleted. A landing reads the manifest of its source and of each included head.
An import lists the heads of each branch of its source, and reads the timeline since the oldest of their landed commits from git. None of this was measured.

**Tests.** crates/weir/tests/e2e/git_server/merged_branches.rs, and upgrades/git_branches.rs with the hubs of 0.6.0.
