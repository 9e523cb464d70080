# Checks that were eased

A checker that is changed after a failing run may hide the bug that it found. A model that wrote none of the changes judged each by two questions:
was the old check wrong, and is the new one as strict as the promise allows? Two changes, both in 0376223, hid a bug of the product.

## Up to c3cb4a4

| Change | Verdict | Now |
|---|---|---|
| 1cb4ef8: the simulator's checks of tips after a lost record or leader | The old checks were right. 20273dc restored their files exactly | |
| 531c172, 1cb4ef8: without a majority, closed heads and refusals as reverted work are not checked | Too wide. Closing a head needs a leader, but a wrong refusal or a closed tip is wrong without one | Those two are checked in every run |
| 531c172: a second loss of data waits until the group has settled | Right. Before that it is a second simultaneous loss, which P1 and P6 exclude | Kept |
| de5a525: a deferred acknowledgement is no second copy | The old check was wrong, since that acknowledgement does not cover absent references. It counts again once they are acknowledged | Kept |
| 93ca210: a restored fork has no client's intent | The old check was wrong. The new one requires the branch, the parent, a landing of it and its tree | Kept |
| 40b10d6: any `already_exists` from a leaf that lost its disk | Too wide. It excused every command and name for the rest of the run | The error must name a branch that had a commit before the loss |
| 40b10d6: the upgrade test sorts `log --all` | Acceptable: the same manifests are compared, and other tests check the order | Kept |
| 9342406: reverts are compared by slot | The old check was wrong, since a tip can undo one slot and edit another | Kept |
| 9c5c930: an epoch without a change may end without a rebuild | The old count was wrong, and also missed an ended epoch with no later tip | Kept |
| d4f6ba5: the fleet benchmark compares tips, not digests | The old check was wrong, since a pull also fetches the tree's branch. The new one is weaker, and the figure claims only tips. The simulator compares a scoped leaf's heads | Kept |
| fe30d6f: the tree's model predicts two refusals | The old model was wrong, and a predicted refusal is also required. But no default seed reached them | Seeds 195 and 663 always run. Each fails without its prediction |
| e82aa96: 40 seeds of that model on mounts | Eased only for speed | 150 |
| a3c9af5: the differential test flushes both trees after each call | Only the plain tree needs it. It hid every unflushed state of the mount | Only the plain tree is flushed |

After these changes, 1,500 seeds each of `all`, `data-loss`, `landing` and `rollback` had no violation, both with and without position files at the first start.

## Since c3cb4a4

| Change | Verdict | Now |
|---|---|---|
| Simulated hubs first start with an empty position file | Eased: no run had a first start without one | One seed in eight has none |
| A removal from recovering hubs is retried | The wait is needed, but the test allowed any error for 60 s | Only `unavailable`, for under 5.5 s |
| A mount's power loss writes the synced log to its copy too | Too kind, since the copy is never fsynced | The copy is emptied |
| Two new configurations of the recovery model were made smaller | They did not finish | Larger ones are sampled: `random/disk-loss` holds for 100 million steps each, and finds the planted bug in 4 million |
| The planted bug `apply-delayed-check-result` | No longer caught in 2,000 seeds, because fences also refuse the delayed copy | With fences disabled too, one sweep of 2,000 seeds caught it and another did not. A protocol test now catches the original edit |
| The simulator accepts a refusal for one undone slot or file | It follows the new rule. It still cannot see a missing refusal, which weir-landing's tests cover | Kept |
| The model's lone voter checks for an unfinished removal | It follows the product's fix, and the old rule is kept as a check that must fail | Kept |
| Tests stop two hubs at once; a plain `remove-hub` must fail before `--force`; releases are read on copies | Each keeps its situation under the new rules, and no assertion went | Kept |
| The test of pruning bounds the packs in every round | The old one depended on the phase of the cycle. The bound is the documented 16, and git's own | Kept |
| The comparison with `git merge` allows conflicts across repeated lines | It follows the fix of wrong clean merges. Each such conflict must have a repeated line in its base, and the required share of equal results stayed | Kept |
| The history checker asks a rolled-back hub for its status with the administrator's token | The old check was wrong, since that hub cannot know which tokens are revoked. A client's token must still get an answer or a retryable error | Kept |
| 0376223: the history check with mounted trees leaves `cargo test` | The test was right, and had found [a bug](../merging/repeated-abort-finds-no-merge.md) | Restored |
| 0376223: the checker waits for a new position file before it rolls a voter back | The fault was right, and had found [a bug](../replication/rollback-within-a-second.md) | The wait is gone |
| The history checker accepts a pull whose `hub` is `null`, only on a relay's client | The old check was wrong: that leaf kept its feed when all hubs were paused, and had no hub by the end of the pull. The old check failed on reading the result, and had no hub to compare with | Kept |
| 8a8cff98: a test [waits for a deferred landing](deferred-chain-test-precedes-landing.md) | The old test was wrong: a deferred write lands after it becomes visible. Its assertion stayed | Kept |
| The test of a lost batch took the hub's first stream | Once leaders wrote empty batches, that was another stream, and the test compared nothing. The planted bug `never-replace-lost-batch` showed it | It finds the stream of its pushes |
| The planted bug `read-uncommitted-ledger-page` | About one seed in 500 caught it, and after a change of the landing code none of 2,000 did | A directed test reads two forked chains, and always catches it |
| The simulator's check of a refusal as reverted work compares files by their bytes, not their references | The old check was wrong. In seed 930173782 a landing filled a file that was a chunk list of three empty blobs, and a later tip made it the empty blob | Kept |
| The simulator accepts a restored fork that is a proposal's first parent | The old check was wrong: the source of an uncommitted fast-forward is hidden by the next proposal, and must be restored too (seed 2513002366, and 2511100378 of `landing`). A first parent that is a landing manifest is still a violation, but a committed fast-forward is not | Kept, and too wide by that case |
| 0251f8d0: the test of an offline rebase hides a link from git | Weaker: weir itself no longer sees unlinked landings | A second test leaves them unlinked, unless the machine is slow |
| 0251f8d0: the test that an offline leaf does not order landings by their headers | It was right. That part of the fix was undone, since it caused a likelier loss | An expected failure |
| ed17292e: a rebuilt cluster no longer updates a backup of 0.4.0 | The old test required an unsafe waiver | Kept |
| 52669bc3: the link of a moved tree stays for a day | The old bound on the number of links lost commits | Kept |
| 52669bc3: a merge rule was undone, and its case replaced an expected failure | Weaker, since one wrong merge was left without a test | Both are expected failures |
| Assertions that build directories are bind mounts | The mounts are gone, and every assertion on behaviour stayed | Kept |
| Aborts, retried reverts, a repeated `branch protect`, absent LFS objects, streams without their last line, unidentified file systems, backups | The old tests asserted the bugs, or relied on them. The new ones assert the right results | Kept |
| `a_hub_that_is_short_of_cpu_converges_within_a_minute` runs the slow hub once a second, not once in ten pushes | The old test paused the hub for as long as a push waited, so under any delay it became a dead hub. The pushes, the window and the 60 s are the same, no push may fail any more, and it fails without the fix | Kept. A tester (a model) found it no weaker |
| Two tests in `former_members` remove their first dead hub with `--force` | They need a push with one copy, which a plain removal [no longer leaves](../administration/removal-leaves-one-copy.md). Their assertions are the same | Kept. A tester (a model) found it as strict |
| The expected failure for a restore's epoch moved from weir-consensus to weir-sync | It required rising epochs from hubs with no memory and no clock. The new one keeps the position files, and a second test covers their loss | A tester found it weaker. The old test is back unchanged, with a known issue, and the new one also restores each hub alone |
| `verification_reports_a_log_that_ends_before_its_checkpoint` flushes before its last verification | A start that writes nothing used to erase the evidence. The test now asserts that it does not | Kept. A tester (a model) found it as strict |
| `position_files_of_every_release_decode` expects a checksum after a header | The format of 0.5.0 changed; the cases of earlier releases did not | Kept. A tester (a model) found it as strict |
| Two former expected failures expect a refusal first: the import of a tree's `.git`, and the upgrade of a submodule in a private commit | Each then follows the error's hint, and makes its old assertion | Kept. A tester (a model) found it as strict |
| `dead_hub_is_replaced_beside_a_draining_one` reads the draining state from `cluster status` | It failed 3 of 104 runs although the hub was draining. It looked that hub up in `client.toml`, which drops it if the removal is acknowledged. The assertion is the same | Kept. A tester (a model) found it as strict |

## The changes of 0.6.0

An audit (a model) listed these. A second model, which wrote none of them, read each and gave the verdict. It also made the repairs that name no commit, which [a third model read](#a-further-reading-of-070).

| Change | Verdict | Now |
|---|---|---|
| 787ddd6b: the history checker calls `msync` before it unmaps | It hid a hang of the product | The call is gone (471dbfd7) |
| 5893d77b: its agents use a descriptor of a mounted tree, not its path | It hid the empty directory during a remount | They use the path again (6779309c) |
| 65b0b23b: the simulator waives liveness after a dead leader's demotion | It hid [a stall](../landing/demoted-voter-cannot-vote.md) | The waiver is gone. The seed no longer reaches the case, so a scripted test is the expected failure. The older waiver, for a hub that dies while the others lack a majority, still covers most such runs |
| 7ab55067: eight expected failures became passing tests | The two of rollbacks are fair. Six required a broken promise | All six assert the promise again. Two passed [until their fix was undone](../replication/minimum-rate-outruns-slow-hub.md), and four stayed expected failures |
| 280c12b4, 407b6086: commands pass `-C`, and "cannot enter directory" is retryable | They hid failures in a replaced mount | 6779309c removed that exemption and an extra `status`. I/O errors of a command whose server was killed are still retried |
| 3ee9f729: one hub's `pushed_by` is enough | It hid a fault | 985034e8 requires every hub's last answer, which is as strict as the promise |
| df747255: the read-only sandbox and a planted bug were deleted | The set-up was wrong, and was not replaced | 441b3fd3 has a sandbox whose token the hubs refuse, and the planted bug again |
| 480c0d75, 246db4d1: failures during the inspection of disks are excused | Too wide: it excused pushes beside two running hubs | Without a majority it excuses only landings, pulls and the leader's other requests. It excuses the rest only while fewer than two hubs run |
| 77b324fc: faults leave one copy of each ledger page | The old faults were wrong, but the run had also shown [a wrong answer](../replication/lost-ledger-page-hides-result.md) | Fixed in e35ceca5. `a_query_of_a_ledger_whose_page_no_hub_can_read_fails_on_both_hubs` has the double loss |
| 72454edd: a refusal as reverted work may rest on one restored line | Right, since the leader refuses for one hunk. Comparing sets also accepts a tip that has the line elsewhere in the file. An exact check would repeat the product's diff | Kept, and too wide by that case |
| e6d33063: on an unprotected branch, any of its commits may have undone the work | The old check was wrong, but this accepted commits from after the refusal | Only commits that existed then. The checker does not know which of them the leader had |
| 7ad6e4bd: a task retries `DamagedWrite` | The router was wrong, and the waiver too wide | The wait goes only to the identity that wrote the commit, and the waiver is gone |
| a9067ce3, 5373597b: what a leaf with a lost frame must acknowledge and pull | Fair: both need the injected fault and the leaf's own report | Kept |
| The loss of a last frame waives P3 if the product's recovery reports none | Too wide: the product decided its own check | Only if the node was down, or had met an I/O error or a flipped bit. In those cases the product still decides |
| 8a65b055: a mapped store waits for a paused daemon | It weakened no test, and left the failed writeback untested | 471dbfd7 replaced that code |
| 44b73bac: 3 attempts of a race in place of 20 | Weaker, now that the untracked cache is back | 20 |
| c7a1440f: three tests clone with `--no-git` | Fair. Each needs a leaf without some history, which a `.git` now fetches, and no assertion changed | Kept |

After the repairs, 400 new seeds each of `rollback`, `data-loss`, `identities`, `landing` and `leaf-disks` had no violation.

## The changes of 0.7.0, up to 180665c6

The same model read the removed and changed lines of existing tests and checkers since 787ddd6b, apart from those of the benchmarks. These became weaker. The others follow a fix, or are stricter.

| Change | Verdict |
|---|---|
| Merges of repeated lines may conflict once in 200 more than git's | The stated cost of fixing wrong clean merges |
| A killed server no longer keeps unsynced stores into an edited file. The test syncs them, and requires the mark | The cost of removing passthrough. The loss is reported |
| The confinement test accepts any open head by `Person` outside `main` that `main` contains | Wider than the fix: it goes by the author, not by whether git pushed the branch |
| A test of conflicting branch names lands with `weir land`, not with `git push` | It follows a fix, and no longer covers that push |
| Three tests of upgrades no longer assert a refusal before finalization, and one of a 0.5.0 command line is gone | Right, since 0.6.0 has those features |
| Two tests of the old index of landings went with it: a landed copy of an import, and near heads | The new index has a comparison with the walk that includes imports, and a bound on reads. Neither names those cases |
| 2d04b0bc: restored hubs need not refuse a revoked token's connection before bootstrap | The assertion went with a fix of this release that was undone |
| ba838d84: the simulator's coverage is judged on 100 seeds, not 20 | As strict: still one of each kind of work for each seed |

## A further reading of 0.7.0

A model that wrote none of these read each diff beside the product's code. One change was weaker.

| Change | Verdict | Now |
|---|---|---|
| 0af8ce2d: the test of a new git config's sync looks before its rename | The old check was wrong, but the new one was weaker. Its trace gained the renames, whose paths and directories could satisfy the three searches that stand for a sync | Those searches read only the syncs. The product passes |
| 10dfda25: `token` commands may fail while the checker keeps two hubs stopped | The old check was wrong: `create` and `revoke` both need all hubs but one, as documented. One stopped hub, a final error, and the time from 60 s after the restart still count | Kept |
| 5b6810c1: `a_hung_hub_delays_heavy_load_only_while_...` no longer requires the delay | The old assertion required the bug. The full rate after 33 s is still asserted, and the full rate before that became an expected failure. It excuses nothing that is not a known issue | Kept |
| f9940dc1: a pause is resumed over HTTP on a new connection | Fair. The 503 on an idle one is [the cost of a fix](../landing/retransmitted-request-replaces-a-later-result.md), has a test of its own, and the result's assertion is the same | Kept |
| 48c0386e: two tests of git's monitor recognize a mounted tree by `.weir/mount` | Right, and as strict: a mounted tree again has to open exactly the expected directories | Kept |
| a4086d3d: the leaf's `push` fails after a confined token's commit was dropped | Stricter. The old test required a success while a commit was on no hub | Kept |
| 618b5b08, 92c74199, c803170e: the repairs of the audit of 0.6.0 | Each narrows a waiver or restores an assertion. The router no longer sends a wait for a commit to identities that did not write it, which is less coverage of those waits and no waiver | Kept |

It also followed the arguments that no rule fixes [a demoted voter](../landing/demoted-voter-cannot-vote.md) or [a removed hub that is rolled back](../landing/removed-hub-is-rolled-back.md), and ran no model.
Both hold: in each, two runs that need different answers give the hubs the same files and messages. The first shows only that the rule cannot be chosen after the demotion, as its entry says, so that bug stays open.

## New tests

Each was seen to fail without its fix.

| Fix | Test |
|---|---|
| A hub shows its stored tips after a lost frame | `hub_that_lost_the_frame_that_showed_a_tip_answers_with_no_older_tip`, also as a planted bug |
| A joining voter reports its bound after its snapshot is durable | `test_joining_hub_reports_its_bound_only_once_its_snapshot_is_durable`. Its 300 schedules never have a snapshot arrive during the flush that reaches the bound, so that half has `test_flush_that_began_before_a_snapshot_reaches_no_bound` |
| A pull does not trust a failed store | `a_pull_does_not_succeed_on_a_store_that_failed_during_a_promotion`, also as a planted bug |

Seventeen parts of 22c869d0, b53226b4 and c43d866d were disabled one at a time, and the related tests run. Eleven failed a test at once, and three fail one that was added:
the pull in `land`, the server's own refusal of a diverged push, and a source that stays open while its branch has a request. Three have no such test:

- An import that adds a pointer after a deletion leaves the pointer's parent unclosed. From reading, closing it would only add a closed head.
- A scoped leaf fetches the commit of a pointer before a pick. In each history that was tried, the leaf already had it.
- A hub gets its peers' refusals again after a failed request. That matters only for another branch's write in the same pass, and no set-up was found that holds this state.

Seeded mutations of a store's files found nothing in 20,000 seeds. They cannot forge a checksum, so the parsers behind one see only content that was moved.
Mutations of the HTTP API's bodies found [one fault](../commands/json-array-accepted-as-body.md). Neither is guided by coverage.

## Set-ups that changed with the ancestry in `.git`

No assertion was removed from the tests of `git_directory/ancestry.rs`.

- [Gap commits](../git-directory/git-takes-omitted-landings.md) make git's revert of a landing right. The tests that expect its refusal call `remove_gap_commits`, which restores their earlier state.
- [A pull now records the tip's ancestry](../git-directory/offline-leaf-assumes-ancestry.md). `pull_past_deletion` deletes that record, so its tests still run without it.
  `offline_scoped_leaf_replays_only_private_commits` keeps it, and no longer waits 4 s between the landings.
- `status_lists_a_commit_whose_landing_the_hubs_have_lost` expects `push` to land the commit, in place of the manual remedy.
  `scoped_leaf_lists_the_source_of_a_lost_landing_that_it_holds` deletes the log of landings, so that its source stays a fork.
- `a_tree_in_the_lower_layer_of_an_overlay_is_used_and_removed` commits on a task branch, so that its removal still needs no `--force`.
- [The simulated watch limit](simulated-watch-limit.md) no longer counts a watch that exists, as the kernel's does not. No assertion changed.
- `a_result_that_waited_at_a_paused_hub_does_not_replace_a_later_one` waits until `SIGSTOP` has stopped every thread. In 5 of 400 runs under load its request got 200, and the later result
  still stood, as when a hub answers before it stops. With the wait, 400 of 400 passed. Its assertions are unchanged. A tester (a model) found it as strict.
- `edit_after_a_hard_reset_is_committed_after_a_stash` is an expected failure, since [its fix caused a loss](../git-directory/edit-after-mixed-reset.md) and was undone.
- `edit_of_the_lines_that_a_mixed_reset_left_behind_is_refused` is weaker: two added checkouts make its file older than the last move of the tree. The other case is a known issue.
- `position_files_of_every_release_decode` had asserted [a bug](../landing/damaged-position-file-stops-landings.md): that a body without a checksum gives its commit. It now requires the opposite. A tester (a model) found it as strict.
- When [its fix](../merging/reverted-fast-forward-is-continued.md) was undone, `child_of_a_reverted_fast_forward_is_refused` became an expected failure without its two negative assertions, and
  `only_its_pusher_continues_a_fast_forward_that_was_wholly_reverted` was deleted. That is weaker, and the README has the issue.
- `landed_branch_does_not_mean_a_closed_child_of_its_commit`, a former expected failure, polls, since the leader closes a source after it answers. A tester (a model) found that weaker:
  it allows the old meaning for that moment. That was [a bug](../git-bridge/landed-branch-means-abandoned-child.md), and the single assertion is back.
- `a_hub_that_was_down_does_not_land_a_deferred_write_again_on_a_new_branch_of_its_name` polled until two hubs agreed. It again reads the restarted hub once, and compares with an id that is known in advance.
- When [the refusal after a reverted fast-forward](../merging/reverted-fast-forward-is-continued.md) was undone, its own test went too, and the earlier one is an expected failure again.
- `deleted_branch_does_not_mean_its_earlier_landing` and `landed_branch_takes_a_diverged_push_only_if_it_is_forced_and_can_be_deleted` first fetch the landed branch by name, since [a push sees only those](../git-bridge/pushes-see-every-landed-branch.md).
  A tester (a model) found that looser: without the fetch, the first forced push is refused, and a deletion finds no ref. Both fetches are gone again.
- Since [a pushed branch stays listed](../git-bridge/pushes-see-every-landed-branch.md), the tests of a pruning push and of a lease on an absent branch use an agent's branch, and the test of conflicting names prunes once more.
  The expected failure that a pruning push keeps a listed branch was wrong, since a stock remote deletes it. A comparison with one replaced it.
- `merge_moves_main_past_a_fork_point_whose_time_is_in_the_future` briefly asserted only after a further commit. Two testers found that looser, and it now asserts at both points.
- `commit_on_lost_history_fails_finally_and_blocks_no_later_work` [repeats `reclone`](reclone-test-needs-unpaused-hubs.md) while its hub is isolated, and has the default timeout in place of 10 s.
- `shallow_clone_has_exactly_the_files_of_its_manifest_while_the_branch_moves` [gives `daemon stop` 600 s](../commands/stop-waits-for-other-processes.md). That is looser for the stop, and the same for the clone's files.
- Since [pushes keep their minimum rate again](../replication/minimum-rate-outruns-slow-hub.md), `a_hub_that_is_slower_than_the_minimum_rate_converges` and `a_hub_converges_after_heavy_load_during_its_first_slow_flush` are expected failures, with their
  assertions unchanged. That is weaker, and the README has the issue. They were briefly replaced by tests that also accept a recovering hub.
  Those are deleted with the rule that stopped a stale hub, as are that rule's own tests. `a_slow_link_leaves_the_minimum_rate_to_the_other_hubs` required that the slow hub was current or recovering after 60 s.
  It now requires that it is current after 300 s, which is weaker. Its assertion on the rate is unchanged. A model that did not write it accepted that: the test first had only that assertion, and the expected failures keep the 60 s.
  `a_hung_hub_delays_heavy_load_only_while_its_flush_may_be_a_slow_one` is deleted, since the stricter `a_hung_hub_delays_no_push_under_heavy_load` passes.
- The upgrade's timed agents repeat a command after [the early exit of a stopping 0.6.0 daemon](../commands/stopping-daemon-exits-early.md), once for each leaf and only if that daemon's log shows it.
  That is weaker, since the release cannot be changed. A model that did not write it has read and accepted it.
- `store_into_an_unedited_file_needs_no_disk_space_after_its_open` [truncates its padding](child-process-holds-deleted-file.md). `a_manifest_that_a_hub_stores_once_stays_visible_after_damage_and_is_repaired_from_a_peer`
  [pins its leaf](preferred-hub-is-not-pinned-in-tests.md) to the damaged hub, after one timeout whose cause is not proven. A model that wrote neither read both, and found no assertion, limit or load changed.
  The first (362f8a09) is as strict: truncation frees the same bytes, and the disk is as full at each step that needs it, also in the other test that shares the helper.
  The second (1d2705c6) is stricter for the clone: its scope is the same, and only the damaged hub can serve it. It no longer covers by chance a repair after the leaf has left that hub.

## The changes from 5ff95518 to f9757c99

Models that wrote none of them read the changed and deleted tests, apart from those of 22dcec45, e8f3e660, f686a9c2 and f9757c99. These were weaker or needed a verdict. The others are as strict, or stricter.

| Change | Verdict | Now |
|---|---|---|
| The expected failure on `rel/1` after `rel` became a comparison with a stock remote | Weaker. A stock remote refuses `rel/1` while `rel` exists, and the new test passed because both failed | Restored in 7fd8e56b |
| The test of a nested tree allows `ENOTCONN` until its own mount is back | Weaker by that, which a killed server's own tree also gives. Stricter otherwise: three kills, and never `ENOENT` | Kept |
| The test of a restart beside a slow voter allows 5 s, not 20, in 32 cases | Stricter, but it dropped the check for a leader after the links are repaired | To be restored |
| The administrator's timeout no longer includes the helper's own `cluster status` | As strict: the limit is the same | Kept |
| `a_hub_converges_after_heavy_load_during_its_first_slow_flush` passes, and a heavier load is the expected failure | Stricter | Kept |
| `committed_squash_from_a_copy_is_refused` is an expected failure again, and the test that a clone's squash is an edit was deleted | The fix was undone. The deletion was needless | That test is back |
| 700edcb2: the checker records the kill of a second daemon | Right: it made that kill before too, and the 60 s count from the last fault | Kept |
| 082f601f: a timed-out clone and a forced removal are repeated until they have stored something, and a query's hub is told by connections | Looser by the repeats, which the manual asks for. Each now also checks every attempt's result, and no limit changed | Kept |
