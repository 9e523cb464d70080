# The update of `.git` outlasts `--timeout`, or never ends

**Found by** testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| With silent hubs and no daemon, `pull --timeout 1` took 6 s | The update always allowed 5 s for hubs, and 5 s more for a tag | One deadline, capped by what remains of `--timeout` |
| Under `faketime` with a later clock, a commit hung | It waited for the kernel's coarse clock to pass a time from libc's | The wait ends after 20 ms. An earlier time only leaves more index entries without stat data |

**Tests:** `crates/weir/tests/e2e/git_directory/waits.rs`. The second is skipped without `faketime`.
