#!/bin/bash
# Fuzzes every parser at once, each for SECONDS (default 120) under a memory cap.
# Needs `cargo install --locked cargo-fuzz`. A failing input is saved in fuzz/artifacts/TARGET/.
# Usage: fuzz/run.sh [SECONDS [TARGET...]]
set -euo pipefail
cd "$(dirname "$0")/.."
seconds=${1:-120}
targets=("${@:2}")
[ ${#targets[@]} -gt 0 ] || mapfile -t targets < <(cargo fuzz list)

cargo run --quiet --package weir-fuzz -- fuzz/corpus
# The sanitizers need a nightly compiler. Overflow checks and debug assertions stay on.
options=(--sanitizer none --debug-assertions)
for target in "${targets[@]}"; do cargo fuzz build "${options[@]}" "$target"; done

pids=()
for target in "${targets[@]}"; do
    cargo fuzz run "${options[@]}" "$target" -- -max_total_time="$seconds" -rss_limit_mb=512 -timeout=5 \
        >"fuzz/target/$target.log" 2>&1 &
    pids+=($!)
done
status=0
for index in "${!targets[@]}"; do
    wait "${pids[index]}" || status=1
    echo "${targets[index]}: $(tail -n 1 "fuzz/target/${targets[index]}.log")"
done
exit $status
