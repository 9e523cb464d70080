# After an upgrade, `branch protect` omits the heads of a valid token

**Found by** an independent tester (a model), on the real programs. It is a regression of d4f964c6.

**How it showed.** A token was rotated under 0.4.0, and the new one pushed two heads. After the upgrade, `branch protect` did not land both, and the log called the token revoked.

**Cause,** by the tester's reading: `read_adopted_head` gives a batch of 0.4.0 the revocation count 0.

**Open.** There was no time to test a fix or a revert, or to write an expected failure. The heads remain as forks.
