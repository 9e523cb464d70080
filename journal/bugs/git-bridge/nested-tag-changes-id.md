# A tag of a tag got another id

**Found by** an independent tester (a model).

**Symptom.** The push succeeded, and the pusher's `git fetch --tags` then failed with `would clobber existing tag`.

**Cause.** An annotation held only the outermost object, and an export made that name the commit.

**Fix.** The annotation holds the whole chain. A push compares the id that its tag would get with the pushed one, and fails if a concurrent push
created the tag with another annotation. A stream export warns, since it keeps only the outermost object.

**Cost.** A new form of annotation, which docs/internals/format.md describes. Stored tags are unchanged.

**Test.** `a_tag_of_a_tag_keeps_its_id` in crates/weir/tests/e2e/git_server/tags.rs. It fails with the previous release.
