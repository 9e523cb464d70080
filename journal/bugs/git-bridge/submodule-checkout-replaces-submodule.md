# A commit replaced a checked-out submodule with its files

**Found by** an independent tester (a model).

**How it showed.** After `git submodule update --init`, a commit of an unrelated edit deleted the submodule and added its files.

**Cause.** A scan takes the files of a nested repository, and files at a submodule's path replace it.

**Fix.** The files of a nested repository are left out if a tracked `.gitmodules` declares it and it has no tracked file. `--allow` takes them.

**Cost.** With a `.gitmodules`, one `stat` for each untracked directory. The submodule's files are still scanned.

**Test.** `files_of_a_checked_out_submodule_do_not_replace_it` in `crates/weir/tests/e2e/git_directory/other_repositories.rs`.

**A submodule that an update had moved** was committed at its old path, as a tester (a model) found. A repository in `.git/modules` now counts without a declaration.
Test: `files_of_a_submodule_that_is_no_longer_declared_are_not_committed`.
