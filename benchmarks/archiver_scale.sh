#!/bin/bash
# Runs archiver_benchmark against a new cluster of five metas and one archiver on this machine:
#
#   benchmarks/archiver_scale.sh DIRECTORY NODES BLOCKS job [--seconds 120]
#   benchmarks/archiver_scale.sh DIRECTORY NODES BLOCKS restart [--nodes 1000]
#   benchmarks/archiver_scale.sh DIRECTORY NODES BLOCKS fsck full|quick|changes [--orphan-fraction 0.03]
#   benchmarks/archiver_scale.sh DIRECTORY NODES BLOCKS plan [RUN_COUNT]
#
# LOAD_OPTIONS may hold --small-objects=N or --without-digests.
# DIRECTORY must not exist, and is deleted at the end. The archiver needs two descriptors a node.
set -euo pipefail

directory=$1 node_count=$2 block_count=$3
shift 3
PATH=${STRIPELINE_BINARY_DIRECTORY:-$(dirname "$0")/../build/bin}:$PATH
metas=(meta0 meta1 meta2 meta3 meta4)
benchmark=(archiver_benchmark --config "$directory/stripeline.toml")
ulimit -n "$(ulimit -Hn)"

mkdir "$directory"
trap 'stripeline cluster down --dir "$directory" >&2; rm -r "$directory"' EXIT
stripeline cluster up --dir "$directory" --racks 3 --nodes-per-rack 1 --only "${metas[@]}" >&2
stripeline cluster down --dir "$directory" >&2
"${benchmark[@]}" load --nodes "$node_count" --blocks "$block_count" ${LOAD_OPTIONS:-}
stripeline cluster up --dir "$directory" --only "${metas[@]}" archiver0 >&2
if [ "$1" != plan ]; then
  "${benchmark[@]}" "$@"
  exit
fi
coproc exec "${benchmark[@]}" stubs --end "$node_count"
export STRIPELINE_CONFIG=$directory/stripeline.toml
trap 'kill $COPROC_PID; stripeline cluster down --dir "$directory" >&2; rm -r "$directory"' EXIT
until [[ $(stripeline status || true) =~ Nodes\ +$node_count\ up ]]; do
  kill -0 "$COPROC_PID"
  sleep 1
done
TIMEFORMAT='plan_s=%R'
for _ in $(seq "${2:-1}"); do
  { time stripeline archive plan --older-than 0s --window 6h --json; } 2>&1
done
