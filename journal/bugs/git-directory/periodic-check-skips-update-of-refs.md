# git could miss a new tag or tip until the next command

**Found by** a developer (a model), in a run of the end-to-end tests under load: directly after `weir tag v3`, `git describe` gave the tag before it. It was seen once, and the cause comes from the code.

**Cause.** At its end a command updates git's tags and `origin/main`, unless another command holds the lock of `.git`. The daemon's check for deleted trees takes that lock once a second, and was taken for such a command.

**Fix.** The end of a command waits for that check.

**Left.** Beside another command in the same tree, the update can still be left to the next command.

**Test.** `release_of_deleted_directories_does_not_count_as_a_use`.
