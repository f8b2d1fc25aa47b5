#!/bin/bash
# Loads OBJECTS into a new group of five metas on this machine, and runs `metalog_benchmark traffic`
# once for each further argument:
#
#   benchmarks/metadata_traffic.sh DIRECTORY 10000000 "--get-clients 3840" "--put-clients 3840"
#
# After the argument --split=N, the cluster grows to N groups during the next run.
# DIRECTORY must not exist, and is deleted at the end. STRIPELINE names another build of the servers.
set -euo pipefail

directory=$1 object_count=$2
shift 2
PATH=${STRIPELINE_BINARY_DIRECTORY:-$(dirname "$0")/../build/bin}:$PATH
cluster=("${STRIPELINE:-stripeline}" cluster)
metas=(meta0 meta1 meta2 meta3 meta4)
benchmark=(metalog_benchmark --config "$directory/stripeline.toml")
counts=(--records $((object_count / ${OBJECTS_PER_BLOCK:-250})) --objects "$object_count")

mkdir "$directory"
trap '"${cluster[@]}" down --dir "$directory" >&2; rm -r "$directory"' EXIT
"${cluster[@]}" up --dir "$directory" --racks 3 --nodes-per-rack 1 --only "${metas[@]}" >&2
"${cluster[@]}" down --dir "$directory" >&2
printf '%s\n' "${metas[@]}" | xargs -P 5 -I NAME "${benchmark[@]}" --name NAME load "${counts[@]}"
"${cluster[@]}" up --dir "$directory" --only "${metas[@]}" r0n0 r1n0 r2n0 >&2
for options in "$@"; do
  if [[ $options == --split=* ]]; then
    group_count=${options#*=}
    read -ra metas <<< "$(seq -s ' ' -f 'meta%g' 0 $((5 * group_count - 1)))"
    "${cluster[@]}" up --dir "$directory" --meta-groups "$group_count" --only "${metas[@]}" >&2
    "${cluster[0]}" metadata rebalance --config "$directory/stripeline.toml" --json &
    rebalance_pid=$!
    continue
  fi
  read -ra arguments <<< "$options"
  "${benchmark[@]}" traffic "${counts[@]}" "${arguments[@]}"
  [[ -z ${rebalance_pid:-} ]] || wait "$rebalance_pid"
  rebalance_pid=
done
