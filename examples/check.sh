#!/bin/bash
# Lints and type-checks the Python clients, validates the OpenAPI document, and runs the clients
# and the curl commands of docs/reference/http-api.md against a temporary cluster.
# Usage: examples/check.sh [WEIR_BINARY]   (default: a debug build of this checkout)
set -euo pipefail

weir=${1:+$(realpath "$1")}
cd "$(dirname "$0")"
if [ -z "$weir" ]; then
    cargo build --quiet --package weir
    weir=$(realpath "${CARGO_TARGET_DIR:-../target}/debug/weir")
fi

[ -x .venv/bin/pip ] || python3 -m venv .venv
.venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements-dev.txt
.venv/bin/ruff check .
.venv/bin/ruff format --check .
.venv/bin/mypy .
.venv/bin/openapi-spec-validator ../crates/weir-http/openapi.yaml

directory=$(mktemp -d)
trap '"$weir" cluster down --directory "$directory" >/dev/null || true; rm -rf "$directory"' EXIT
"$weir" cluster up --directory "$directory" >/dev/null
config=$directory/client.toml

# The system interpreter has none of the packages above, so this also checks the client's imports.
WEIR_BINARY=$weir WEIR_CLIENT_CONFIG=$config timeout 240 python3 -m unittest
timeout 400 python3 time_repairs.py "$weir" --seconds 15 --test-seconds 0.5 2>/dev/null
timeout 120 python3 time_tasks.py "$weir" --tasks 20
timeout 60 python3 weir_client.py "$config" push -m "Add the client" weir_client.py | grep '"visible"'
timeout 60 python3 weir_client.py "$config" follow --from-start --count 1 | grep '"parents"'

commands=$(sed -n '/^```sh$/,/^```$/{/^```/!p}' ../docs/reference/http-api.md)
(cd "$directory" && timeout 60 bash -euo pipefail -c "$commands") | diff - <(printf 'Hello\nREADME\n')
