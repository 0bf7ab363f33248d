#!/usr/bin/env bash
# Measures the full flood of forged packets against a node, for
# docs/performance/flood.md, and prints a line for each row.
# Usage: benches/blind-flood.sh [ROW...] [-- OPTIONS...], as root, with jq and 32 cores.
#
# A row is TARGET[,TRAIT...]. With none given, it runs each target warm and cold.
#   targets: two-queues, one-queue (an edge's worker and its receive cores), four-cores (four workers
#            that also receive), two-and-two (two workers and two receive cores), core, origin, registry
#   traits:  cold, real (players on lines of their own), http (plain HTTP), no-xdp,
#            private (parents on a link of their own)
# A line has: kept, MB/s in peace, the median, p99 and slowest first byte in ms, failures, and packets
# a second that were sent and that found the receive queue full. ">" joins peace to flood.
# The options go to every `lab bench`. $RIDGELINE names the program.
set -euo pipefail
ridgeline=${RIDGELINE:-target/release/ridgeline}
export TMPDIR=${TMPDIR:-/dev/shm}
source "$(dirname "$0")/lanes.sh"

rows=()
while [ $# -gt 0 ] && [ "$1" != -- ]; do rows+=("$1") && shift; done
[ $# = 0 ] || shift
[ ${#rows[@]} -gt 0 ] || rows=({two-queues,one-queue,four-cores,two-and-two}{,\,cold} registry)

has() { [[ ,$row, == *,$1,* ]]; }

target() {
  case ${row%%,*} in
    two-queues) echo --receive-cores 2 ;;
    one-queue) echo --receive-cores 1 ;;
    four-cores) echo --workers 4 ;;
    two-and-two) echo --workers 2 --receive-cores 2 ;;
    core | origin) echo --target "${row%%,*}" --receive-cores 1 ;;
    registry) echo --target registry --receive-cores 3 ;;
    *) echo "no target is called ${row%%,*}" >&2 && exit 2 ;;
  esac
}

# Enough players to fill the edge. Cold fast ones fetch each file once.
players() {
  local row=${row/two-and-two/four-cores}
  if has four-cores && has real; then
    echo --real-players --players 10000 --line-rate 0.5-1 --files 128 --skew 0
  elif has real; then
    echo --real-players --players 100 --files 128 --skew 0
  elif has four-cores && has cold; then
    echo --players 10000 --file-size 256KiB --files 16384
  elif has four-cores; then
    echo --players 10000 --file-size 1MiB --files 512
  elif has cold; then
    echo --players 16 --files 64
  else
    echo --players 256 --turnover --files 16
  fi
}

for row in "${rows[@]}"; do
  words="$(target) $(players)"
  ! has cold || words+=" --cache cold"
  ! has http || words+=" --via plain-http"
  ! has private || words+=" --private-link"
  ! has no-xdp || words+=" --set filter.xdp=false"
  # shellcheck disable=SC2086
  report "$row" bench $words "$@" <<'JQ'
    def each(f): [.quiet, .flooded | f | if . then round else "never" end] | join(">");
    def millions(f): (.flooded | f) / 100000 | round / 10;
    "\(.percent_kept | round)% \(.quiet.megabytes_per_second | round) \(each(.p50_ms)) \(each(.p99_ms))"
      + " \(each(.first_byte_max_ms)) \(each(.failed)) \(millions(.attack_per_second))M"
      + " \(millions(.overflowed_per_second))M"
JQ
done
