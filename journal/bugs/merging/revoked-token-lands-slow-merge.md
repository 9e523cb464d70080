# A token that was revoked during a slow merge still landed

**Found by** an independent tester (a model), on the real programs.

**How it showed.** The token was revoked while the leader merged 12 large files. The request got 401, and `main` moved 2 to 4 s later.

**Cause.** The leader checked the token [only when it queued the request](../administration/revoked-token-lands-forwarded-request.md).

**Fix.** It checks again each time that the landing enters the sequencer, as it does after each slow job.

**Cost.** One lookup for each turn. A landing that the sequencer has taken for the last time still commits.

**Test:** `policy::a_revocation_applies_to_a_landing_whose_merge_began_before_it` in weir-landing.
