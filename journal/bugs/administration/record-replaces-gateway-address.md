# The record of an added hub replaced a gateway's address

**Found by** an independent tester (a model).

A leaf reached the hubs through a gateway. After `add-hub` had issued a lost `NAME.toml` again, the leaf used the administrator's address of that hub, and could never push again.

**Cause.** The signed record has a higher generation than a configuration file, and the higher generation gave the address. That also overrode an edited address of any added hub, in leaves and hubs.

**Fix.** A node's configured address wins, since no command moves a hub. A name that an earlier release removed and added again still takes its record's address.

**Cost.** None.

**Test.** `a_configured_address_outlasts_the_record_of_its_hub` in `crates/weir-sync/tests/protocol/administration.rs`.
