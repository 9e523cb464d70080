# The runbook for a committed secret dropped landings and a policy

**Found by** an independent tester (a model), who followed it word for word.

**Cause.** It exported a leaf without stopping the pushes or pulling, and did not mention the policy of `main`, tokens, check results or the exported repository.

**Fix.** The runbook has those steps. No test runs it.
