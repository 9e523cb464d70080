# git took a former tip for an ancestor of later landings

**Found by** an independent tester (a model).

**How it showed.** After `branch unprotect main`, a fork, and `branch protect`, the first tip was the fork, and the former tip conflicted with it. In a tree's `.git`, later landings
descended from the former tip. `git merge` said that it was merged already, or used it as the base, and its work was dropped. 0.4.0 did so only if git had a branch or a tag on the former tip first.

**Cause.** `.git` took the landings of a branch for one chain, in the order of their terms and times. A new protection leaves landings outside that chain. So do a rebuild or a restore that loses a tip,
and a deposed leader's proposal. [Times can also go backwards](landing-times-reverse-git-ancestry.md).

**Fix.** `ManifestHeader::is_landed_before` is deleted. Times only choose the pair to ask about, and a link needs a parent in a header, or a merge base from the leaf's history or a hub.
The parents that 0.4.0 gave to fork points are checked in the same way, and a replacement hides a false one.

**Rejected.** Comparing epochs too: one term can hold two protections. A chain id in the header: stored landings have none, and an uncommitted proposal would have one.

A scoped leaf that reaches no hub needed [another fix](offline-leaf-assumes-ancestry.md).

**Cost.** One merge-base query for each new fork point, and a few more if git has a tag or a private branch. The first one for a tag walks every manifest since the tag, at about 3 µs each; later ones start at the previous fork point. A scoped
leaf that lacks the history between two landings, and gets no answer in 5 s, omits the tag, until `weir pull`. Not measured.

**Tests.** `landing_of_an_earlier_protection_is_no_ancestor_of_a_later_landing`, `false_parent_from_an_earlier_release_is_replaced` and `scoped_leaf_without_a_hub_does_not_order_landings_by_their_headers` in `crates/weir/tests/e2e/git_directory/ancestry.rs`.
