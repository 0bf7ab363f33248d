#!/usr/bin/env bash
# Runs rows of journal/earlier-overload.md, and prints a line for each.
# Usage: benches/overload.sh ROWS [BINARY] [OPTIONS...], as root, with jq and 16 cores for each lane.
# ROWS is a pattern for their names, such as 'edge-cpu/.*'. `list` prints the names.
# The options go to every `lab overload`.
#   PLAYERS  own (the default), http or both: each row runs with each
#   LANES    the rows that run at once, each on cores of its own
set -euo pipefail
source "$(dirname "$0")/rows.sh"
source "$(dirname "$0")/lanes.sh"

# Prints: goodput as a share of capacity, that in MB/s, the downloads that were finished, refused, never
# begun, broken and unfinished, the slowest first byte and longest stall in ms, and the seconds until normal.
measure() {
  report "$1" overload "${@:2}" "${common[@]}" <<'JQ'
    "\(.percent_of_capacity | round)% \(.capacity_megabytes_per_second | round)"
      + " \([.finished, .refused, .never_begun, .broken, .unfinished] | join("/"))"
      + " \(.first_byte_max_ms | round) \(.stall_max_ms | round) \(.normal_after_seconds * 10 | round / 10)s"
      + (.failures | to_entries | max_by(.value) | if . then " (\(.key[:80]))" else "" end)
JQ
}

surge() {
  is_chosen "$@" || return 0
  for players in ${PLAYERS:-own}; do
    local options=("${@:2}")
    [ "$players" = own ] || options+=(--plain-http)
    in_lane measure "$1,$players" "${options[@]}"
  done
}

for load in 10 2; do
  short=(--load "$load" --seconds 2)
  surge "edge-cpu/$load" "${short[@]}"
  surge "edge-link/$load" "${short[@]}" --uplink 4000 --set serve.uplink_mbit=4000
  surge "core-link/$load" "${short[@]}" --small-cache edge --link core=2000
  surge "origin-links/$load" "${short[@]}" --small-cache edge,core --link origin=700
  surge "1000-relays/$load" --load "$load" --edges 900 --cores 100 --small-cache edge,core \
    --set relay.memory_mib=32
done

surge arrivals --players 10000 --receive-cores 1 --file-size 1MiB --files 512 \
  --attack fake-roots=2000000 --attack missing-names=1000000

pair=(--load 0.7 --seconds 8 --edges 2 --cores 2 --small-cache "edge,core")
surge stalls "${pair[@]}"
for node in edge-0 core-0 origin-0 registry-0; do
  for fault in kill freeze; do surge "stalls/$fault-$node" "${pair[@]}" "--$fault" $node; done
done
wait
