# A sandbox inherited the credentials in git's settings

**Found by** a tester (a model).

**How it showed.** By reading: `http.extraHeader`, `url.*.insteadOf` and `credential.*` were copied into its `.git/config`.

**Cause.** Every section but six was inherited.

**Fix.** A sandbox gets only a list of sections that hold no credential.

**Test.** `a_sandbox_inherits_no_credential_from_gits_settings` in `crates/weir/tests/e2e/identities/secrets.rs`.
