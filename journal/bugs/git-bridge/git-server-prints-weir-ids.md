# The git server told git users weir's ids

**Found by** a tester (a model).

**How it showed.** The id in "landed on main with the merge ID, which `git pull` fetches" was a `bad revision` in the clone.

**Fix.** The server exports the landing, and prints its git id. A fast-forward prints none, since git does.

**Cost.** The push waits until the server's leaf shows the landing, and for its export, which the next fetch would need anyway.

**Test.** `report_of_a_landing_names_the_git_id_of_its_merge`, in crates/weir/tests/e2e/git_server/merged_branches.rs.
