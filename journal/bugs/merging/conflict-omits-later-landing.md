# A conflict's list omitted a path that conflicted with its tip

**Found by** an independent tester (a model).

**How it showed.** Of two concurrent landings, one conflicted. Its answer named the other's tip, but not the path at which the two conflicted. An HTTP client that resolved only the listed paths undid that landing.

**Cause.** A merge that searches for renames runs on an older tip. A conflicted result was reused if its conflicted paths were unchanged, whatever had become of the source's other paths.

**Fix.** It is reused only if all the source's paths are unchanged, as a clean one is.

**Cost.** Such a merge may run again. Not measured.

**Test:** `pipeline::conflicts_of_a_slow_merge_include_those_with_a_landing_during_its_job` in weir-landing.
