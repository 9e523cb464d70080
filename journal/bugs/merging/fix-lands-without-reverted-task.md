# A fix landed without its reverted task

**Found by** the project lead, and an independent tester who read the code (both models).

**How it showed.** A task landed and was reverted, and its next commit landed alone with exit status 0. It took one of: a `merge main` in the task before the revert, a rename after
the revert, a revert of only a part, or a second landing of the task in between.

**Cause.** The leader examined only the landings of the merge bases, compared files by path, and refused only if every change was undone.

**Fix.** The search for merge bases also collects the landing of each commit on which the source builds, and follows the source's own branch through its last 16 landings.
Each added file, deleted file, mode and hunk of those is followed through renames. The source is refused if the tip has undone one that neither the source nor a merge base has.

A tester of this fix found three faults. An edit at a reverted hunk hid the revert, so such a hunk is now looked up in the file's last 256 versions since the merge base. And the refusal
named only the newest reverted landing, so its commands restored only that. It also took a moved empty file, which no merge pairs, for a reverted one; a copy with the same name now counts ([if one commit moved it](empty-file-hides-revert.md)). `crates/weir-landing/tests/landing/outcomes.rs` tests all three.

The simulator's check that each refusal is justified asked for a wholly undone landing. It now asks for an undone file or slot.

**Cost.** A task is also refused if someone has deliberately removed a part of its earlier work; `merge main` then lets it land. Only a source that continues landed work is checked.
That reads a file only if the tip has changed it since the merge base, and searches for renames only if a file is missing. It runs in the branch's queue, and was not measured.

**Tests:** `fix_is_refused_if_*` and `fix_lands_if_its_task_was_edited_renamed_or_restored` in `crates/weir/tests/e2e/unintended_landings.rs`.
