# `git fetch` silently gave outdated tips

**Found by** the authors (models), who had listed it in the manual.

**Symptom.** If the hubs did not confirm the tips within 2 s, a fetch succeeded with what the server's leaf had, and could lack an acknowledged
landing.

**Cause.** The server only logged a failed pull, and ignored `tips_confirmed`.

**Fix.** A listing of refs waits up to 10 s for confirmed tips, which outlasts an election, and then fails with status 503. The server still starts
without them.

**Rejected.** A warning cannot be sent with a listing, and CI would not read it.

**Cost.** No clone or fetch succeeds while the hubs have no majority.

**Test.** `a_fetch_fails_if_the_hubs_cannot_confirm_the_tips` in crates/weir/tests/e2e/git_server/branches.rs. It fails with the previous release.
