#!/bin/bash
# Runs membership_benchmark against a new cluster of five metas and one archiver on this machine:
#
#   benchmarks/membership_scale.sh DIRECTORY [--nodes 2400] [--gateways 300] [--busy]
#
# DIRECTORY must not exist, and is deleted at the end. STRIPELINE_BINARY_DIRECTORY selects another
# build of the servers. A stub gateway needs about 6 KB of
# memory for each node.
set -euo pipefail

directory=$1
shift
build_directory=$(dirname "$0")/../build/bin
PATH=${STRIPELINE_BINARY_DIRECTORY:-$build_directory}:$build_directory:$PATH
ulimit -n "$(ulimit -Hn)"

mkdir "$directory"
trap 'stripeline cluster down --dir "$directory" >&2; rm -r "$directory"' EXIT
stripeline cluster up --dir "$directory" --racks 3 --nodes-per-rack 1 \
  --only meta0 meta1 meta2 meta3 meta4 archiver0 >&2
membership_benchmark --dir "$directory" "$@"
