# An edit beside a search was lost, or hidden

**Found by** a developer (a model) who had not written the code, while checking the documented limit that a search's descriptor can keep the old content. No release had it.

An edit of a file that a search holds waits 0.1 s, and then [splits the file](../../design/shared-content.md#how-a-stored-file-is-served): the path gets a new node, and the kernel retries after `ESTALE`.

| Cause | Effect | Fix |
|---|---|---|
| A second edit waited meanwhile. The search then closed the file, and that edit went on with the replaced node | **Its bytes were lost** | An edit whose node was replaced during its wait gets `ESTALE` |
| A listing was answered before the split, and cached after the retry. It restored the old entry | Every later reader and `stat` saw the old file | The split invalidates the entry, which waits for the listing. A reader of the old node gets `ESTALE` |
| A search could open the new node too | A second split, and so `ESTALE` for a caller that has already retried | The new node is never passed through to an object |

The split waits at most 2 s for its notification, since `link` holds the directory's lock that it needs. Only if a listing is stalled for longer can a `stat` briefly show the old size.

**Tests.** `edit_that_waits_for_a_search_is_kept_if_another_splits_the_file` and `reader_that_opens_a_file_after_its_split_sees_later_edits` in crates/weir-worktree/src/tests/mounted/shared_content.rs,
and `listing_that_a_split_overtakes_does_not_restore_the_old_file` in delayed_replies.rs. All three failed without the fix.
