# A head that was older than a `merge` attribute counted as changing it back

**Found by** an independent tester (a model).

**How it showed.** A commit marked a file `-merge`, or removed its `merge=union`. Two later heads conflicted in it. With a third head that had forked earlier and only added another file, 8 of 12 such merges were clean.

**Cause.** Each step of a merge compared the attributes of all its heads with those of that step's bases. The old head differed from them, and so seemed to have made the change.

**Fix.** Where the heads disagree, each side's attribute is the result of the same rule on its own two sides. Reading the sides' merged `.gitattributes` was rejected, since those can have conflict markers.

**Cost.** For a file on which the heads disagree, one lookup for each earlier step. Not measured.

**Test.** `a_head_that_is_older_than_an_attribute_does_not_change_it_back` in crates/weir-history/tests/history/line_merges.rs.
