# `/v1/push` reported `landed: false` for a manifest that `main` contains

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A client whose response was lost sent a manifest again, together with a child that conflicts. The first manifest had landed, and
was reported with the child's conflict, in a file that it never touched.

**Cause.** Only the newest manifest of each line is landed, and its outcome was copied to its ancestors. That is right for a success, and not for a failure.

**Fix.** If an ancestor would inherit a failure, the hub confirms the tips with the leader, and walks the tip's history once. Ancestors that it finds
are `landed: true`. If no majority answers, they are `null`.

**Rejected.** Requesting a landing for each ancestor would land commits that the client meant to land only with their child. The hub's own tip is not
enough after a refusal, which carries no record, so a lagging hub would give the same wrong answer. The merge bases of the source and the tip miss an
ancestor that lies below a base outside the request.

**Cost.** One more round to the leader, only for a push of several manifests whose landing fails. It was not measured.

**Test.** `a_repeated_manifest_is_reported_as_landed_although_its_child_is_not`, in crates/weir/tests/e2e/http/landings.rs. It failed without the fix.
