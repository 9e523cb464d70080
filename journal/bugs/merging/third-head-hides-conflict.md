# An unrelated third head made a conflicting merge clean

**Found by** an independent tester (a model).

**How it showed.** `weir merge b` conflicted among repeated lines. `weir merge b c`, where `c` only added another file, was clean, and kept the wrong line. A `directory_rename` conflict could vanish too.

**Cause.** With three heads each conflicted file is merged again, to find a head that has resolved it. That merge used the rules of a virtual base, which guess the order among repeated lines, and see no directory.

**Fix.** Each clean step of that merge must also be clean under the rules of an output. A `directory_rename` conflict goes only if [the heads that have the resulting path](resolved-directory-rename-conflicts-again.md) give the resulting file.

**Rejected.** The stricter rules in the placeholders themselves: a recorded resolution would no longer match its conflict. Merging only if a head is superseded: the unrelated head is one.

**Cost.** A conflict among repeated lines or of a directory can be reported although a third head has resolved it, if one of the first two has edited that file since.

**Measured.** In 28 histories of the tester's generator, an unrelated head hid 7 conflicts before, and none after. The counts of clean and conflicting merges were otherwise the same.

**Tests.** `an_unrelated_third_head_hides_no_conflict_among_repeated_lines` and `an_unrelated_third_head_hides_no_move_into_a_renamed_directory` in crates/weir-history/tests/history/replay.rs.
