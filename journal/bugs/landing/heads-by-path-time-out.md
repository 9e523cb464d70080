# `heads --open --path` failed, and kept every hub busy

**Found by** a tester (a model).

**Symptom.** With 90,000 open heads on as many landings, the command failed after 15 s, since each hub was silent for 5 s. All three still used a core 80 s later.

**Cause.** A page examined up to 100,000 heads with no deadline. The walk of `main` that the heads shared was dropped once it had 400,000 commits, and then repeated for every 512 heads.

**Fix.** A head's own commits come from the [mainline index](../../design/stored-mainline-index.md), so the cached walk is gone, and a page ends after 0.5 s. The command now ends after 64 s, and the hubs are then idle.

**Cost.** More and shorter pages, and lookups where a warm cache had none; the index's entry has that figure.

**Test.** `a_page_of_tasks_ends_at_its_deadline_with_a_cursor` in crates/weir-lib/src/local/tests.rs.
