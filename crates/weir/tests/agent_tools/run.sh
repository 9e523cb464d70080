#!/bin/bash
# Usage: run.sh TOOLS_DIRECTORY [UNITTEST_ARGUMENT]...
# Runs real harnesses and build tools in the trees of the `weir` on PATH. The first run installs them, 2.4 GB, into
# TOOLS_DIRECTORY. It needs Python 3.11, cargo, micromamba and iproute2. CLONE_OPTIONS is passed to `weir clone`.
set -euo pipefail
tools=$(realpath --canonicalize-missing "$1")
shift
export PATH=$tools/py/bin:$tools/aider/bin:$tools/js/node_modules/.bin:$tools/conda/bin:$PATH

if [[ ! -e $tools/installed ]]; then
    python3.11 -m venv "$tools/aider" "$tools/py"
    "$tools/aider/bin/pip" install aider-chat==0.86.2
    "$tools/py/bin/pip" install mini-swe-agent==3.1.0 pre-commit==4.7.0 setuptools-scm==10.3.4 hatch-vcs==0.5.0 \
        build ruff setuptools wheel dulwich GitPython pygit2
    micromamba create --yes --prefix "$tools/conda" --channel conda-forge go-nocgo=1.26 ripgrep fd-find 'nodejs>=22'
    npm install --prefix "$tools/js" jest@30 vitest@3 vite@7 turbo@2 nx@24 lint-staged@17 husky@9
    touch "$tools/installed"
fi

# In a network namespace with only loopback, no tool can reach another host.
cd "$(dirname "$0")"
exec unshare --map-root-user --mount --net bash -c 'ip link set lo up && exec python3 -B -m unittest "$@"' - "$@"
