# Leaves kept a tip and a tag that a restore had lost

**Found by** an independent tester (a model).

A branch was first protected, and the first tag made, after the backup. After the restore an older leaf still resolved the branch to its lost tip and listed the tag, with
`tips_confirmed: true`. A new clone had neither.

**Cause.** A new group writes each record that it keeps again, in its own epoch. For a name that it had never heard of it wrote nothing, and no node ever dropped a record.

**Fix.** Hubs send their clients the names of each group's records, and a confirmed pull has them in its answer. A hub or leaf replaces any other record of an earlier epoch with an
unprotected one at index 0 of the new epoch, which every real record outranks.

| Rejected | Why |
|---|---|
| Drop every record of an earlier epoch once a later one is seen | A branch whose new record waits for its tip would be unprotected meanwhile |
| Only on a confirmed pull | An idle leaf would not converge (P5) |
| Delete the record | A lagging hub could send it again |

**Cost.** One more message on each client's connection, with the names of the protected branches. A store with such a record of a ledger does not open in an earlier release. Speed was not measured.

**Tests.** `leaves_forget_a_protection_and_a_tag_that_the_restore_has_lost` in `crates/weir/tests/e2e/backups.rs`, and
`a_record_that_a_later_group_lacks_ends_whenever_it_arrives` in `crates/weir-sync/src/tips.rs`.
