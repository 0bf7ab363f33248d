#!/usr/bin/env bash
# Runs one set of the measurements in docs/performance/overload.md, and prints a line for each.
# Usage: benches/overload.sh SET [BINARY] [OPTIONS...], as root, with jq and 32 cores.
# The options go to every `lab overload`: `--plain-http` gives the same rows for players like curl.
set -euo pipefail
ridgeline=$(realpath "${2:-target/release/ridgeline}")
common=("${@:3}")

surge() {
  printf '%s: ' "$1"
  "$ridgeline" lab overload --json --rig nic "${@:2}" "${common[@]}" 2>/dev/null | jq -r '
    .error // "\(.percent_of_capacity | round)% of \(.capacity_megabytes_per_second | round) MB/s,"
      + " \(.finished)/\(.players) done, \(.refused) refused, \(.never_begun) never begun,"
      + " \(.broken) broken, \(.unfinished) unfinished, first byte \(.first_byte_max_ms | round),"
      + " stall \(.stall_max_ms | round), drained \(.drained_after_seconds | round) s,"
      + " normal \(.normal_after_seconds | round) s"
  ' || true
}

case $1 in
  tiers)
    for load in 2 10; do
      surge "edge's core x$load" --load $load --seconds 2
      surge "edge's link x$load" --load $load --seconds 2 --uplink 4000 --set serve.uplink_mbit=4000
      surge "core's link x$load" --load $load --seconds 2 --small-cache edge --link core=2000
      surge "origins' links x$load" --load $load --seconds 2 --small-cache edge,core --link origin=700
    done
    ;;
  all)
    for load in 2 10; do
      surge "1,000 relays x$load" --load $load --edges 900 --cores 100 --small-cache edge,core \
        --set relay.memory_mib=32
    done
    ;;
  arrivals)
    surge "10,000 players, flooded" --players 10000 --receive-cores 1 --file-size 1MiB --files 512 \
      --attack fake-roots=2000000 --attack missing-names=1000000
    ;;
  stalls)
    pair=(--load 0.7 --seconds 8 --edges 2 --cores 2 --small-cache "edge,core")
    surge "no fault" "${pair[@]}"
    for node in edge-0 core-0 origin-0 registry-0; do
      for fault in kill freeze; do surge "$fault $node" "${pair[@]}" "--$fault" $node; done
    done
    ;;
  *) echo "no set is called $1" >&2 && exit 2 ;;
esac
