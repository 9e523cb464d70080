# Two forks that one manifest closed still landed

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A closing manifest over HTTP had two forks as its parents. `weir push` landed one, and the other, a deferred write, landed by itself.

**Cause.** Closing a merge does not abandon its parents, so the search from the closed heads stopped at each manifest with several parents. That included the closing manifest itself.

**Fix.** It stops only at merges that close nothing.

**Cost.** None.

**Test:** `closing::a_closing_manifest_abandons_each_of_its_parents` in weir-landing.
