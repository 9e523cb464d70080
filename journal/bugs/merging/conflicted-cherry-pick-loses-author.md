# A conflicted cherry-pick lost its author and message

**Found by** an independent tester (a model).

**How it showed.** The commit that resolved a `cherry-pick` had the picker as its author and the message "Resolve conflicts". A `revert` lost its message too.

**Cause.** The pending merge does not hold a description.

**Fix.** The pick saves it in `.weir/pick-description` before it changes a file, and `commit` uses it. Adding it to the tree's journal was rejected, since that
changes a stored format.

**Cost.** Two more fsyncs for each `revert` and `cherry-pick`. Not measured.

**Test:** `review::conflicted_cherry_pick_and_revert_keep_their_author_and_message`.
