# A push of 2,500 refs took 53 s

**Found by** a tester (a model).

**Cause.** To confirm that a commit keeps its id, the server exported each ref's commit alone, and ran `git rev-parse` for it.

**Fix.** One export covers the push, and only an annotated tag is peeled.

On an overloaded machine, 2,500 new branches then took 12 s and 16 s in a development build. A release build without the fix, run once between those, had not finished after 100 s.

**Left.** Each tag still takes git processes of its own and a request to the leader.

**Test.** `push_of_many_branches_starts_no_git_process_for_each`, in crates/weir/tests/e2e/git_server/faults.rs.
