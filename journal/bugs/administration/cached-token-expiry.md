# A corrected clock left a valid token refused

**Found by** an independent tester (a model).

The leader knows a forwarded landing's token only by name, and refuses a name that has a revoked token and no valid one. It computed that set at each change of the membership,
with the clock of that moment. If the clock was ahead then, a token that had replaced a revoked one counted as expired until the next change.

The cache now holds each name's unrevoked tokens, and their expiry is evaluated at each use. The other checks of a token already did that.

The test is `a_token_that_replaced_a_revoked_one_lands_once_the_leaders_clock_is_corrected`.
