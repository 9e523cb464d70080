#!/bin/bash
# Upgrades a three-hub cluster one hub at a time, while leaves of both versions hand work to each other.
# Usage: rolling_upgrade.sh OLD_WEIR_BINARY NEW_WEIR_BINARY   (needs jq)
set -euo pipefail

declare -A binaries=([old]=$(realpath "$1") [new]=$(realpath "$2"))
directory=$(mktemp -d)
cd "$directory"
unset WEIR_TOKEN
leaves=()

# A leaf's name starts with the version that runs it.
run_in() { "${binaries[${1%%-*}]}" -C "$1" --json "${@:2}"; }
run_cluster_command() { "${binaries[$1]}" cluster "${@:2}" --directory cluster --json; }

clean_up() {
    for leaf in "${leaves[@]}"; do run_in "$leaf" daemon stop >/dev/null || true; done
    run_cluster_command new down >/dev/null || true
    rm -rf "$directory"
}
trap clean_up EXIT

clone_leaf() {
    "${binaries[${1%%-*}]}" clone cluster/client.toml "$@" >/dev/null
    leaves+=("$1")
}

# Each leaf in turn commits on the previous commit. Every other leaf checks that out, and compares the files.
hand_off() {
    for sender in "${leaves[@]}"; do
        echo "$1 $sender" >> "$sender/text"
        head -c 5M /dev/urandom > "$sender/large"
        id=$(run_in "$sender" commit -m "$1" --push | jq -er .id)
        for receiver in "${leaves[@]}"; do
            run_in "$receiver" checkout "$id" | jq -e .id >/dev/null
            diff -r --exclude .weir "$sender" "$receiver"
        done
    done
    echo "ok: $1"
}

# Stops the hub $1, and starts it with the new version, on an empty disk if $2 says so.
upgrade_hub() {
    pid=$(<"cluster/$1.pid")
    kill "$pid"
    timeout 30 bash -c "while '${binaries[new]}' cluster status --directory cluster | grep -q 'pid $pid\b'; do sleep 0.1; done"
    hand_off "$1 is down"
    [ "${2:-}" != empty ] || rm -r "cluster/$1.data"
    run_cluster_command new up >/dev/null
    hand_off "$1 is new"
}

run_cluster_command old up --hubs 3 >/dev/null
for version in old new; do
    clone_leaf $version-1 --hub hub-1
    clone_leaf $version-3 --hub hub-3
    clone_leaf $version-scoped --branch main --depth 1
done
clone_leaf old-relayed --relay new-1
clone_leaf new-relayed --relay old-3
hand_off "every hub is old"
upgrade_hub hub-1
upgrade_hub hub-2 empty
clone_leaf old-late --hub hub-2
clone_leaf new-late --hub hub-3
upgrade_hub hub-3

for hub in hub-1 hub-2 hub-3; do
    "${binaries[new]}" verify --data-directory cluster/$hub.data --json | jq -er .visible_digest
done > digests
for leaf in {old,new}-{1,3,relayed,late}; do run_in "$leaf" verify | jq -er .visible_digest; done >> digests
[ "$(sort -u digests | wc -l)" = 1 ]
echo "ok: every full replica has the same digest"
grep -h -e WARN -e ERROR cluster/*.log ./*/.weir/daemon.log | cut -d ' ' -f 2- | sort | uniq -c || true
