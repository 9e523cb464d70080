# A read-only directory or a masked dotfile refused every command

**Found by** a tester (a model).

**How it showed.** Real agents' sandboxes bind `.vscode` read-only, and mask absent dotfiles. `commit` and even `status` then failed.

**Cause.** A scan refused every mount that differed for the caller, unless its path was ignored.

**Fix.** A read-only view of the same files counts only for a write. An untracked masked path is left out with a notice, unless the command names it or it is an ignore file.

**Test.** `a_read_only_directory_or_a_mask_of_an_untracked_path_refuses_only_a_write_there` in `crates/weir/tests/e2e/identities/isolation.rs`.
