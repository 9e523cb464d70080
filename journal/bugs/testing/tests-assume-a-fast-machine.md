# Three tests assumed a fast machine

**Found by** runs of the end-to-end tests at a load of 170 to 270. Each failed once. The causes come from those failures' messages and from the code; none was reproduced.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `clone_that_times_out_keeps_its_download_for_the_same_command` | The error was not `resumable` | A clone that has stored nothing within its 3 s rightly leaves nothing | It repeats such an attempt, and requires that the directory exists exactly if the error is `resumable`. No single attempt can finish the download, as before |
| `restored_cluster_removes_two_hubs_whose_addresses_were_used_again` | `bootstrap` said that hub-4 does not answer | Every removal there ends with exit status 4 after its 6 s, whether or not it has reached the hubs. The test ignored the outcomes | It repeats each removal until all three members list the hub as revoked, and allows only exit status 0 or 4 |
| `leaf_without_a_preferred_hub_asks_the_same_one_each_time` | The first hub replied in 17 of 24 queries | It counted replies. After 350 ms of silence a query dials a second hub, and may end before the first replies | It counts connections, with the same threshold. A query makes one to each hub that it dials |

**Cost.** None: the product is unchanged.
