# `reclone` failed with `EXDEV` on a leaf in a container image

`reclone` exchanged the two stores with `RENAME_EXCHANGE`. Without `redirect_dir`, overlayfs refuses to rename a directory that
exists in a lower layer, so a leaf that was cloned into an image could never be recloned.

| Option | Result |
|---|---|
| Delete the old store, then rename the new one | A crash in between leaves part of a store, or none, and a leaf creates an empty one |
| Move the files one by one | Each rename of an old file copies it up, and a crash leaves a mixture |
| A symlink or a file that names the current store | Changes the layout of every leaf, for one file system |
| **On `EXDEV`, rename the new store to `store-pending`, sync, delete the old store, and rename again** | Chosen. The first rename is the commit point: every start finishes the rest, and a read-only one reads `store-pending` |

The exchange stays for other file systems, since it lets the old store be deleted after commands have resumed. The cost is two `stat` calls when a
leaf is opened. A download that an interrupted `reclone` left in the image cannot be renamed either. It is deleted, and the command ends with status 4.
