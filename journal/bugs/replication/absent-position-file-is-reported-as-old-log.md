# A hub without its position file blamed its log

**Found by** an independent tester (a model).

**How it showed.** An intact hub without that file said that its log is behind the position that it last recorded, and nothing named the file.

**Cause.** A file that is absent, empty or unreadable silently counts as ahead of every log.

**Fix.** The hub logs a warning with the file's path. Its status names both possible causes.

**Test:** `hub_logs_the_path_of_its_absent_position_file` failed before.
