# Replacing a killed server detaches the mounts below its tree

**Open. Found by** a tester (a model). 0.6.0 has it too.

**How it shows.** A mounted tree lies in an ignored directory of another, whose server is killed. The inner path is then an empty, writable directory until a command mounts it again, and a write there blocks that. Its edits survive. A user's own mount below the tree goes too.

**Cause,** from the mount table. Detaching the dead mount detaches those below it, and the new one gets only `.weir` and `.git`.

**No fix was tried.** The likeliest is to clone the other mounts into the new one before it is attached.

**Test:** `nested_tree_stays_mounted_when_the_server_of_the_outer_one_is_replaced`, an expected failure.
