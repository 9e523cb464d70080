# A scoped leaf listed its landed tasks as open

**Found by** a tester (a model).

**How it showed.** `heads --open` listed a task 70 s after the tree had landed it. It also showed 11 of 47 open heads, without saying so.

**Cause.** Only a pull tells a scoped leaf what has become of the heads outside its scope.

**Fix.** If the list has such a head, the command pulls first, for at most 2 s. Without a hub it omits those that the leaf's tip of `main` contains. A notice says that the list is partial, unless the scope is `*`.

**Cost.** One pull for such a list.

**Test.** `e2e/landing_rules/scoped_heads.rs`.
