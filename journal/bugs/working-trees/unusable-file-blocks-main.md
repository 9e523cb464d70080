# One bad symlink or oversized ignore file made `main` unusable for every agent

**Found by** an independent tester (a model), on the real programs, as two bugs.

**How it showed.** An HTTP write named a symlink's target by `id`. The blob was empty, had a NUL, or was over 4,095 bytes. It landed, and then every
`clone` and `checkout main` failed. A `.gitignore` of over 16 MiB landed too. A tree that had checked it out could not check out its removal, even with `--force`.

**Cause.** A manifest is validated without its content, which may arrive later. Only inline symlink targets were checked, and only over HTTP. A checkout
read the ignore file that it was about to replace, and failed on its size.

**Fix.**
- The leader checks each symlink and ignore file that a landing changes, in a merge and in a fast-forward. Every interface lands through it, and it also
  sees an ignore file that a merge makes too large.
- An HTTP write is refused at once if its content is inline or on the hub.
- An update replaces an oversized ignore file without reading it. Its rules never applied, and the update that wrote it has already excluded the files
  that the earlier rules ignored.

**Rejected.** A check in the store would reject stored artifacts, and an acknowledged deferred manifest could then never become visible. A checkout that
refuses an oversized ignore file would refuse commits that earlier releases check out. Skipping its rules would commit the files that they ignore.

**A failed attempt.** The HTTP check first asked the store whether the content `is_complete`. That is false for every blob, so the check never ran, and the
test showed it. It now reads the content, and passes over what is missing.

**What remains.** The first commit of an empty branch became its tip unchecked, which was [fixed](../landing/first-tip-skips-file-validation.md) later. A child that deletes the file
lands. A commit with a bad symlink on a task branch cannot be checked out; the error names the path, and the tree is unchanged.

**Cost.** A fast-forward computes one diff. Each changed symlink or ignore file is read once more. It was not measured.

**Tests.** crates/weir/tests/e2e/http/invalid_files.rs. Both tests got 200 without the fix.
