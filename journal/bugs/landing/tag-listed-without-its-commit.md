# A hub listed a tag whose commit it lacked

**Found by** an independent tester (a model).

**How it showed.** A hub with slow links listed the tag of a commit of 12 MB, and answered `unknown_id` for that commit until it arrived.

**Cause.** A page of tags does not reference its commits, so it can arrive before them.

**Fix.** A hub or a full leaf lists a tag once its commit is visible. `weir tag --list` waits for such a commit, so that it still has every tag that a pull confirmed, and says so if it omits one.
Resolving the name stays a retryable error meanwhile. Making pages reference commits was rejected: it changes the format, and would make scoped leaves fetch every tagged tree.

**Cost.** A lookup for each listed tag.

**Test:** `tag_is_listed_only_once_its_commit_is_visible` in `crates/weir-lib/src/local/tests.rs`.
