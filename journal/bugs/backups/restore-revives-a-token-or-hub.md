# A restore made a revoked or lost token or hub valid again

**Found by** a tester (a model), in five forms. [The rule](../../design/restores-and-revocations.md) has the options.

| How it showed | Cause | Fix | Test, in `restores::` |
|---|---|---|---|
| The hubs lost a `token create`. The name was created again, and revoked. Restoring one hub then spread the first token, which landed | The backup keeps lost admin records, and `revoke` knew only the hubs' hashes | The directory records each token. `revoke` covers the lost ones of its name, and `rebuild` and `bootstrap` revoke all lost ones | `token_that_the_hubs_have_lost_stays_invalid_when_a_backup_brings_it_back`, `finalize_records_the_tokens_that_the_directory_lacks` |
| Hubs that came back with voters, as after a downgrade, accepted a revoked token | Only a command that started a group repeated the revocations | Every `bootstrap`, `rebuild` and `finalize` does | `commands_that_find_voters_still_repeat_the_revocations_that_the_hubs_have_lost` |
| A hub that was removed after the backup was a member again | Nothing recorded a removal | The directory does. `bootstrap` and `rebuild` revoke such a hub, or drain it first if the hubs list it | `bootstrap_revokes_a_hub_that_was_removed_after_the_backup`, `bootstrap_takes_the_backup_from_a_removed_hub_and_then_removes_it_again` |
| Before `bootstrap`, restored hubs gave their status to a revoked token | Hearing from every peer counted as knowing every revocation | It does only once a group is started | `restored_hubs_answer_no_revoked_token_before_bootstrap` |
| A git server gave current commits to a revoked token, while its hub was emptied and cut off | The server took a wire welcome for the proof of a token, and a recovering hub welcomes any that it knows | The server passes over a recovering hub. Refusing such tokens on the hub was tried and undone: two protocol tests push signed admin records there with one | `revoked_token_is_refused_*` in `git_server::faults` |

Each test fails with 0.6.0.

**Cost.** One small file and two fsyncs for each `token create`. Between a restore and `bootstrap`, monitoring needs the token `admin`.
