# A killed `git export` failed every repeat

**Found by** an independent tester (a model), from reading. A developer (a model) showed it by killing `git fast-import` as it gave its pack the final name.

**How it showed.** Each repeat failed with "cannot create keep file: File exists".

**Cause.** `git fast-import` creates `pack-HASH.keep` exclusively, and then moves the pack and its index into place. The repeat writes the same pack.
After a later kill the index exists, so git has the objects, and the repeat succeeded.

**Fix.** An export with new commits first removes each `.keep` file that has no index, and whose text is `fast-import` or the start of that. A git server removes all
of them in its mirror, but an export's destination is the user's repository, where the others may be deliberate.

**Cost.** One listing of `objects/pack`. git's temporary files remain until `git gc`.

**Test.** `export_succeeds_after_a_fast_import_that_was_killed_before_it_renamed_its_pack` in `crates/weir/tests/e2e/git/durability.rs`. It failed without the fix.
