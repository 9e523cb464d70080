# A test's deleted file kept its disk full

**Found by** CI: `store_into_an_unedited_file_needs_no_disk_space_after_its_open` failed once.

**Cause.** The test fills a tmpfs with a file, and deleted that to free the space. The tests share one process, so a child that another test starts has a copy of every descriptor until its `exec`. The space stayed in use, and the next step failed with `ENOSPC`. The product was right.

**Fix.** The test truncates the file. Its assertions are unchanged.

**Test.** Beside four threads that start processes, it failed 7 of 40 times before, and 0 of 40 after.

**The same mistake elsewhere.** All end-to-end tests were run with a preloaded library that keeps each closed descriptor of the test process open for 60 ms. Six failed, because a hook that they had just written could not start (`ETXTBSY`). Another process now writes such files (`write_executable`), and the six pass with the library.
