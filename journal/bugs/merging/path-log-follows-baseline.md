# A path's log and `blame` followed a merge's baseline

**Found by** an independent tester (a model), by comparison with git on random histories.

**How it showed.** If both sides of a merge had the same file, `log main -- PATH` could omit the commits of `main`, and `blame` named another author than git.

**Cause.** The log jumped to a manifest's baseline, which may lie behind either parent, and compared parents in the order of their ids.

**Fix.** It compares the mainline first, and jumps only along first parents. A skip delta that is not marked as such is followed through the graph index to its
baseline or to the first merge. Marking more manifests was rejected, since it would change their ids.

**Cost.** Outside a sequence of landings, a path's log reads an index entry for each commit and a manifest for each merge. Not measured.

**Test:** `log::path_log_follows_the_first_parent_that_has_the_path_whichever_is_the_baseline` in weir-history.
