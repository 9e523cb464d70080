# A forced git push hid a dropped commit from the next import

**Found by** a model, by reading, and reproduced by another.

**How it showed.** git's `main` dropped a commit, and `git push --force` landed its replacement as a merge, which kept the dropped file. An import of that repository then exited with 0.

**Cause.** The import compared its source only with git's last commit on `main`. After an import that is enough, since that import was compared or had `--allow-divergence`. A push is never compared.

**Fix.** Every git push that lands as a merge has the trailer `Landed-By: git push`. The search goes on past those landings, to the last import or fast-forward, or to a landing that a later push contains. The source must have all of their commits.

**Cost.** Ancestry queries for each such landing since the pusher last pulled. After two people's pushes have merged, an import from either clone is refused until it has pulled; before, only the first one's was.

**Left.** A landing by a git server of 0.6.0 has no trailer.

**Test.** `import_refuses_a_source_whose_dropped_commit_a_forced_push_has_kept`, in crates/weir/tests/e2e/git_server/merged_branches.rs.
