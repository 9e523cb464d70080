# `branch protect` landed the heads of a revoked token

**Found by** an independent tester (a model), from reading. A test then showed it on the real programs.

**How it showed.** A token pushed a head and was revoked. Protecting the branch merged that head into the tip.

**Cause.** The sequencer checked the token only for a client's request.

**Fix.** It checks the pusher of each head that it lands. The head stays a fork, and the leader logs it. A push records only a name, so a new token of that name lifts this.
Refusing every name that was ever revoked would end such landings for good once `default` is rotated. The newest head still becomes the tip, since the branch's name already means it.

**Cost.** One lookup for each head.

**Test:** `policy::protecting_a_branch_does_not_land_a_head_of_a_revoked_token`.
