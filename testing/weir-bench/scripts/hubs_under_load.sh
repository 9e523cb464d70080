#!/usr/bin/env bash
# Usage: hubs_under_load.sh BINARY_DIRECTORY OUTPUT_DIRECTORY KILL_SECOND [OPTIONS OF weir-bench fleet local]
#
# Runs `fleet local` with all hubs on the first allowed core, once the set-up has ended. The leader is killed KILL_SECOND
# seconds later, unless that is 0. OUTPUT_DIRECTORY gets the report, the hubs' logs and the time of the kill.
set -eu
binaries=$(realpath "$1")
mkdir -p "$2"
output=$(realpath "$2")
kill_second=$3
shift 3
cores=$(taskset -cp $$ | sed 's/.*: //')
hub_core=${cores%%[-,]*}

# The hubs size their thread pools for one core.
cat >"$output/weir" <<EOF
#!/bin/sh
case "\$*" in "cluster up "*) exec taskset -c $hub_core "$binaries/weir" "\$@" ;; esac
exec "$binaries/weir" "\$@"
EOF
chmod +x "$output/weir"
"$binaries/weir-bench" fleet local --weir "$output/weir" --directory "$output" "$@" >"$output/report" 2>"$output/errors" &
benchmark_pid=$!

wait_until() {
    until "$@"; do
        kill -0 $benchmark_pid
        sleep 0.2
    done
}
has_cluster() { compgen -G "$output/*/cluster/client.toml" >/dev/null; }
set_hub_cores() { for path in "$cluster"/hub-*.pid; do taskset -acp "$1" "$(head -n 1 "$path")" >/dev/null || true; done; }

wait_until has_cluster
cluster=$(dirname "$output"/*/cluster/client.toml)
wait_until "$binaries/weir" cluster wait --directory "$cluster" >/dev/null 2>&1
ln "$cluster"/hub-*.log "$output"
set_hub_cores "$cores"
wait_until grep -q '^set up' "$output/errors"
set_hub_cores "$hub_core"
date -u +'load %T.%3N' >"$output/events"
if [ "$kill_second" != 0 ]; then
    sleep "$kill_second"
    leader=$(grep 'became the leader' "$output"/hub-*.log | sort -t: -k2 | tail -n 1 | cut -d: -f1)
    kill -KILL "$(head -n 1 "$cluster/$(basename "$leader" .log).pid")"
    date -u +'kill %T.%3N' >>"$output/events"
fi
wait $benchmark_pid
