#!/usr/bin/env bash
# Runs the measurements of a relay's memory and disk, and prints a line for each row.
# Usage: benches/caches.sh ROWS [BINARY] [OPTIONS...], as root, with jq, nginx, 8 GB free in /var/tmp and 14 in /dev/shm.
# ROWS is a pattern for their names, such as 'crowd|idle' or '.*'. `list` prints the names. The crowds
# need 32 cores, and our client over 20,000 descriptors. The options go to the lab, such as --relay-program FILE.
set -euo pipefail
source "$(dirname "$0")/rows.sh"
export TMPDIR=/var/tmp
ulimit -n 100000 2>/dev/null || true

row() {
  is_chosen "$1" || return 0
  { "${@:2}" 2>/dev/null || true; } | sed "s|^|$1: |"
}

relay() {
  "$ridgeline" lab relay "$@" --json "${common[@]}" | jq -r '.error // (.rows[] | .name + ": "
    + (del(.name) | to_entries | map("\(.key) \((.value // 0) * 10 | round / 10)") | join(", ")))'
}

# The work, the servers and other options. The ratio is that of the first to the last.
peers() {
  "$ridgeline" lab peers --rig nic --repeats 1 --seconds 5 --work "$1" --servers "$2" "${@:3}" "${common[@]}" |
    awk -F ' *\\| *' '$4 ~ /\/.*s$/ {
      line = line $3 " " $4 " (failed " $7 ", cores " $8 ($9 ? ", " $9 : "") "); "
      last = $4 + 0; if (!first) first = last
    } END { print line "ratio " (last ? first / last : "none") }'
}

idle() {
  folder=$(mktemp -d)
  "$ridgeline" up --dir "$folder" --edges 1 --cores 1 >/dev/null &
  until [ -f "$folder/cluster.json" ]; do sleep 1; done
  sleep 2
  edge=$(jq '.nodes[] | select(.id == "edge-0") | .pid' "$folder/cluster.json")
  awk '/VmRSS/ { print $2 / 1000 " MB" }' "/proc/$edge/status"
  kill $! && wait
  rm -r "$folder"
}

row crowd relay crowd --workers 8 --seconds 8
row crowd/touched relay crowd --workers 8 --seconds 8 --set relay.touch_memory=true
row crowd/http relay crowd --workers 8 --seconds 8 --plain-http
row crowd/half relay crowd --workers 8 --seconds 8 --plain-http --players 5000 --memory-mib 512
row hung-disk relay hung-disk --seconds 3
row beyond-memory peers beyond-memory-disk ridgeline,nginx
row cold-large peers cold-large-disk ridgeline,nginx
row cold-large/joined peers cold-large-disk ridgeline,nginx --private-link --joined-frames
row cold-small peers cold-small ridgeline,nginx
row four-workers peers cold-large ridgeline,four-workers
row idle idle
