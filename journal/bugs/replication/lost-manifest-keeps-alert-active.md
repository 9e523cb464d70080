# `WeirManifestStuck` stays active after a manifest is lost for good: not a bug

**Reported by** a reviewer (a model), from the documents.

A developer (a model) pushed a manifest whose blob does not exist, and committed the work again. `weir_deferred_oldest_age_seconds` kept growing.
A second such manifest raised `weir_deferred_manifests` from 1 to 2.

The alert is true. P4 and I8 require a hub to list the manifest and to request its blob without end, and a hub cannot tell a lost blob from one on a leaf
that is offline. A rule that cleared by itself would hide a manifest that can still be completed. Only the operator knows the difference.

The harm is that the active alert hides the next manifest. [The runbook](../../../docs/reference/runbooks.md#a-stuck-manifest) now gives an expression that leaves out a known number.
In `promtool`, run by hand, it was silent for one lost manifest and for a burst of four minutes, and fired for a second stuck one.
