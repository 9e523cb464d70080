# `branch protect` landed a revoked token's head once the name had a new token

**Found by** the authors (models), from reading. A test then showed it on the real programs.

**How it showed.** A token pushed a head, was revoked, and was created again. `branch protect` merged that head.

**Cause.** A batch had only its token's name.

**Fix.** It now also has [the number of that name's revoked tokens](reused-token-name-authorizes-request.md) when the push arrived. The leader leaves the head as a fork if the number has risen.

**Rejected.** Refusing every name with a revocation would refuse the new token's heads too.

**Cost.** A few bytes in the batches of such names. Older batches count as those of the name's first token, so after a rotation their heads need `weir land`.
A leader's own manifests, which stand for landed work, are still judged by name.

**Test:** `policy::protecting_a_branch_tells_the_heads_of_a_revoked_token_from_those_of_its_successor`.
