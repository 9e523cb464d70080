# A repeated `branch protect` removed the policy

**Found by** the authors (models), whose manual described it.

**How it showed.** `branch protect main`, as a provisioning script would repeat it, let every token land without checks again.

**Cause.** The leader took a request without conditions for the policy that allows everything.

**Fix.** Such a request keeps the present policy, and the command prints the committed one. `--allow-token '*'` removes it. The leader decides this in the branch's queue;
having the command read the policy and send it back was rejected, because that could undo a concurrent change.

**Cost.** A script that removed a policy with the plain command must add `--allow-token '*'`.

**Test:** `policy::only_an_allowed_token_lands`.
