# `cluster rebuild` dropped the landing of a newly protected branch's heads

**Found by** an independent tester (a model).

**How it showed.** A branch with 600 heads was protected, and two of three hubs lost their disks when 30 had landed. After `cluster rebuild` the other 570 stayed forks.

**Cause.** A new group starts from the members' branch records, which do not say whether the adoption has ended. It took every branch with a tip as adopted, so that lost tips and forks would not land.

**Fix.** A hub's consent lists the records of its log, applied or not, after which the adoption was unfinished. The new group resumes it if the branch starts from one of those. Taking one log's set of
adopting branches was rejected: that log may be older than another hub's stored tip, and forks from after the adoption would land.

**Cost.** One more list in a consent, within the unreleased protocol version 3. As after a change of leader, the resumed adoption also lands heads that were pushed meanwhile.

**Later.** A backup has no log, so a restore had the same bug. [Its fix](../backups/restore-drops-adoption.md) replaced the list with a flag in each record.
A head that an uncommitted landing had retired was [a bug of its own](rebuild-hides-checked-head.md).

**Test:** `formation::test_rebuild_keeps_only_the_unfinished_adoptions` in weir-consensus. `test_rebuild_after_a_lost_majority_keeps_the_newest_surviving_tip` had asserted the bug: it
expected no adoption after a rebuild, and had never ended that of `main`. It now ends it first, and keeps its assertions.
