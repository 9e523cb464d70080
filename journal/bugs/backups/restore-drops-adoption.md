# A restore dropped the landing of a newly protected branch's heads

**Found by** the authors (models), while fixing [the same bug in a rebuild](../landing/rebuild-drops-adoption.md).

**How it showed.** A backup was made while the leader was landing the heads. After a restore of every hub, the remaining ones stayed forks.

**Cause.** Only the tip log knew that an adoption was unfinished, and a backup has only branch records.

**Fix.** Each record has the flag `is_adopting`, which a hub computes as it applies the entry. It reaches stores and backups with the record, and a new group starts from it.
It replaces the state's set of adopting branches and the list in a consent.

| Rejected | Why |
|---|---|
| `backup create` waits for the adoption | An adoption without a leader would stop backups, and an interrupted update can be restored too |
| `backup.json` lists the adopting branches from a hub's status | The status and the pulled records are of different moments |

**Cost.** One bit of a record's state byte, within the unreleased protocol version 4. 0.4.0 cannot read such a record. A backup that 0.4.0 made has no flag, and behaves as before.
As after a change of leader, the resumed adoption also lands heads that arrive before it begins.

**Test:** `formation::test_restore_keeps_an_unfinished_adoption` in weir-consensus, which was an expected failure.
On the real programs, in one run each, a branch with 50 heads had 1 of them in its tip after the restore, and all 50 with the fix.
