# The search for credentials on every path that adds new work

## Problem

`commit` refused a new token or private key, and git pushes and HTTP writes did not, although all three replicate permanently. A review of the manual's caveats found it.
Blobs are replicated whether or not a manifest follows, so a refusal must come before the blob is stored, and not at the manifest or the landing.

## Options

None of these was timed.

| Option | |
|---|---|
| Search on the hub, where every record is verified | One place for all interfaces. But a record has no path and no previous version, replication and imports would be refused too, and the override would need a new message |
| Search only content that is inline in a manifest | The first plan for HTTP. A client that uploads its blobs first, as the example client does, would never be searched |
| For git, a pass over the pack with `git cat-file` before the import | It reads each blob twice, and a finding needs a second search for its path |
| Search where each interface first has the bytes (chosen) | The import already holds a blob until a commit gives its path, so the search adds no read. The scanner moved to `weir-history`, and the rule for "new" is written once |

## Choices

- **A git push is refused whole,** not ref by ref. The import stops at the blob, and no later commit can undo an earlier one's leak, so the message says to remove it from every commit.
- **Content without a path** (an upload, a Git LFS object, a pushed file over 4 MiB) cannot use the exemptions for test directories and previous versions. It is refused in doubt, and the override decides.
- **A stream is searched as it passes.** The splitter holds up to 4 MiB back, so the chunk with the credential is not stored. Earlier chunks are, and no manifest names them.
- **The previous versions of a push** are those of the stored commits that it continues, and not of each commit's own parent. Those trees are loaded only after a finding.
- **Two overrides for git.** `-o allow-credentials` is what git users expect. git-lfs uploads in its `pre-push` hook and sends no push options, but it does send `http.extraHeader`.
- **New refs are searched too.** A tag's name and message, and the name of a branch at a stored commit, are in no new commit, so the first version missed them.
- **The example client** uploads first, and sends a refused file inline instead, so that the exemptions by path apply.
- Imports are exempt: their history exists already, and cannot be changed without changing its ids.

## Wrong guess

We expected git-lfs to print the text of a refusal. It printed a dump of its URL structure, since it reads a message only from a JSON body of its own media type. Every LFS error has that form since.

**Tests.** `http/credentials.rs` and `git_server/credentials.rs` in the end-to-end tests.
