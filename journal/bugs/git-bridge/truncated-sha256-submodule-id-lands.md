# A commit took the first 40 digits of a SHA-256 submodule's id

**Found by** an independent tester (a model), as a regression.

**How it showed.** `git add lib` and `weir commit --allow lib` landed an id that nobody can check out.

**Cause.** git 2.47 cuts the checkout's id to 20 bytes in a tree's SHA-1 index. weir refused only aliases.

**Fix.** A 40-digit id is refused if it replaces one of 64 digits, or its checkout uses SHA-256. The hint says to commit the change in a SHA-256 clone. Completing the id from the checkout was not tried.

**Cost.** Replacing a SHA-256 submodule with a SHA-1 one takes two commits.

**Test:** `truncated_id_of_a_submodule_is_not_committed`.
