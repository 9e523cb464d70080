#!/bin/bash
# Runs one task in a new bubblewrap sandbox, which gets a tree with its own token and no privilege, token or network.
# The token commits only on BRANCH, and expires after a day. ISSUER_FILE is from `weir token create --issuer`.
# Run it as root, on a host whose leaf has a daemon. The tree stays if removing it would lose work.
# Usage: examples/run_sandboxed_task.sh LEAF ISSUER_FILE BRANCH COMMAND [ARGUMENT...]
set -euo pipefail

leaf=$1 issuer_file=$2 branch=$3
shift 3
weir=${WEIR_BINARY:-$(command -v weir)}
owner=${SANDBOX_UID:-65534}

token=$("$weir" token issue "$issuer_file" "${branch//\//-}" --branch "$branch")

parent=$(mktemp -d)
chmod 711 "$parent"
tree=$parent/tree
printf %s "$token" | "$weir" -C "$leaf" worktree add "$tree" --mount --token-file - --owner "$owner"

# The descriptor lets the owner bind a program that is in a directory which it may not search.
run_in_sandbox() {
    setpriv --reuid "$owner" --regid "$owner" --clear-groups \
        bwrap --unshare-all --cap-drop ALL --new-session --die-with-parent --clearenv \
        --ro-bind /usr /usr --ro-bind /bin /bin --ro-bind /lib /lib --ro-bind-try /lib64 /lib64 \
        --proc /proc --dev /dev --tmpfs /tmp --perms 0555 --ro-bind-data 3 /opt/weir \
        --bind "$tree" /workspace --chdir /workspace \
        --setenv PATH /opt:/usr/bin:/bin --setenv HOME /tmp --setenv WEIR_AUTHOR "$branch" \
        "$@" 3<"$weir"
}

status=0
run_in_sandbox sh -ec 'weir checkout main --new-branch "$0"; exec "$@"' "$branch" "$@" || status=$?
"$weir" -C "$leaf" worktree remove "$tree"
rmdir "$parent"
exit "$status"
