# `git describe` names an older tag

**Found by** testers (models).

**How it showed.** After an import with v1.1 to v1.12, a scoped leaf's tree named v1.9. A full leaf's skipped a release that `main` had merged from another branch.

**Cause.** A scoped leaf fetched only the tag that was created last, and an import's tags all tie. The search took only ancestors on the same branch, and went on to older tags if a hub did not answer.

**Fix.** One function finds the tag by git's rule, and a scoped leaf asks a hub to run it ([design](../../design/nearest-tag.md)). Without an answer, git sees no tag that could be wrong.

**Tests:** `crates/weir/tests/e2e/git_directory/tags.rs`.
