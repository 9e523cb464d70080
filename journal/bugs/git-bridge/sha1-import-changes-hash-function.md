# The import of a side branch changed the hash function of new git servers

**Found by** an independent tester (a model).

**Symptom.** After a SHA-1 repository was imported beside a SHA-256 history, a new server gave `main` other ids than the old one.

**Cause.** A new repository took the hash function of the imported root whose id sorted first.

**Fix.** If the roots differ in it, the oldest imported commit among the first parents of `main` decides.

**Cost.** In that case, one walk of `main` for each new repository.

**Test.** `a_new_repository_has_the_hash_function_of_main_after_both_were_imported` in crates/weir-git/tests/bridge/repositories.rs.
