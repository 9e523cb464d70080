# A copied or moved `--no-git` leaf lost its token

**Found by** a tester (a model). It was a regression from [the fix for archives](archive-had-token.md), in no release.

**How it showed.** After `cp -r`, `tar`, or `mv` to a file system without extended attributes, `push` failed with `unauthenticated`, and its hint blamed a deleted `.git`. `mv` had deleted the only copy.

**Cause.** The token was only in an extended attribute of an empty file.

**Fix.** The file's content is the token [encrypted under a key of the user](../../design/token-location.md). Opening the leaf restores a missing attribute. For a user without the key, the hint names that cause.

**Cost.** Not measured. Reading such a token also reads the key. The user's first one creates it.

**Test.** `copy_without_attributes_has_the_token_only_for_the_user_with_the_key`.
