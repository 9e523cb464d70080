# After an upgrade, `branch protect` omits the heads of a valid token

**Found by** an independent tester (a model), on the real programs. It is a regression of d4f964c6.

**How it showed.** A token was rotated under 0.4.0, and the new one pushed two heads. After the upgrade, `branch protect` did not land both, and the log called the token revoked.

**Cause,** by the tester's reading: `read_adopted_head` gives a batch of 0.4.0 the revocation count 0.

**Open, and no exact fix exists.** Such a batch has only the token's name, so the pushes of the revoked token and of its successor are equal on disk. Landing both would bring back
[the worse bug](reused-token-name-lands-head.md), so both stay forks.

**Test:** `an_adoption_lands_a_head_that_a_rotated_token_pushed_to_the_previous_release` in weir-landing is expected to fail.
