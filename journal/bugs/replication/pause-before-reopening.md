# Pauses before a failed store is reopened

An independent tester (a model) once saw landings stop for 14 s after an I/O fault of 0.3 s that followed several others on all hubs, and did not trace it. We did not reproduce that run. It matches `run_hub`, which doubles its pause from 0.1 s with each
failure that comes within 30 s of the last start: the eighth is 12.8 s. The runbooks state this. The pause stays, since each start that appends adds origins to every version vector for good, so a disk that keeps failing must not be reopened at a high rate.
