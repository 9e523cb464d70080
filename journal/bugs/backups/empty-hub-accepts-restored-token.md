# Before `bootstrap`, an empty hub answered a token that was revoked after the backup

**Found by** a tester (a model), as a lead. A model reproduced it.

**How it showed.** Every data directory is lost, and the position files are intact. One hub is restored from a backup. An empty one then gave its status and `/v1/membership` to a token that had been revoked since.

**Cause.** An empty hub with its position file knows only the configured tokens, whose revocations that file has, so it accepts tokens from its start. It went on doing so after it had copied the backup's tokens from the restored peer.

**Fix.** That exemption ends with the first admin record that the hub stores, unless a serving peer or a started group has supplied the revocations by then.

**Cost.** Between a restore and `bootstrap`, such a hub too answers only the token `admin`.

**Test.** `empty_hub_with_its_position_file_answers_no_revoked_token_before_bootstrap` fails without the fix.
