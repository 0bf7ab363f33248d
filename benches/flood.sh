#!/usr/bin/env bash
# Runs rows of docs/performance/flood.md, and prints a line for each.
# Usage: benches/flood.sh ROWS [BINARY] [OPTIONS...], as root, with jq, curl and 16 cores for each lane.
# ROWS is a pattern for their names, such as 'kind/.*|all'. `list` prints the names, and `soak` runs that.
# The options go to every `lab bench`, such as --set filter.xdp=false.
#   PLAYERS       any of own (the default), http, real and nginx: each row runs with each that applies
#   LANES         the rows that run at once, each on cores of its own
#   RAMP, WINDOW  the seconds of attack before and during the measurement
set -euo pipefail
source "$(dirname "$0")/rows.sh"
source "$(dirname "$0")/lanes.sh"

# Prints: kept, MB/s in peace, p99 and slowest first byte in ms, failures, thousands of attack packets
# a second, and the percent of the worker's and the receive core's time in peace. ">" joins peace to attack.
measure() {
  report "$1" bench --ramp "${RAMP:-3}" --seconds "${WINDOW:-3}" "${@:2}" "${common[@]}" <<'JQ'
    def each(f): [.quiet, .flooded | f | if . then round else "never" end] | join(">");
    "\(.percent_kept | round)% \(.quiet.megabytes_per_second | round)"
      + " \(each(.p99_ms)) \(each(.first_byte_max_ms)) \(each(.failed))"
      + " \(.flooded.attack_per_second / 100 | round / 10)k"
      + " \(.quiet | [.server_cores, .receive_cores | . * 100 | round] | join("+"))"
JQ
}

# A row's name, its number of fast players, and its other options. 400 real ones fill the receive core.
row() {
  is_chosen "$@" || return 0
  for players in ${PLAYERS:-own}; do
    local options=(--players "$2" "${@:3}")
    case $players:$1 in
      own:*) ;;
      *:kind/dishonest-child | *:uplink/tickets | real:one-address) continue ;;
      http:*) options+=(--via plain-http) ;;
      real:*) options=(--real-players --players 400 "${@:3}") ;;
      nginx:*) [[ " ${connections[*]} scattered " = *" ${1#kind/} "* ]] || continue
        options+=(--via plain-http --nginx) ;;
      *) echo "no players are called $players" >&2 && exit 2 ;;
    esac
    in_lane measure "${1#kind/},$players" "${options[@]}"
  done
}

# Ten minutes of flood on one edge while a player downloads, then a revocation.
soak() {
  cd "$(mktemp -d)"
  "$ridgeline" up --edges 1 --cores 1 >/dev/null 2>&1 &
  trap 'kill $(jobs -pr); wait; rm -r "$PWD"' EXIT
  until [ -f .ridgeline/cluster.json ]; do sleep 1; done
  edge() { jq -r ".nodes[] | select(.id == \"edge-0\") | .$1" .ridgeline/cluster.json; }
  key=$("$ridgeline" publisher add studio --json | jq -r .key_id)
  head -c 32M /dev/urandom >file
  "$ridgeline" publish file /studio/patch >/dev/null
  for stream in fake-roots=2000000 missing-names=1000000 bots=300000; do
    "$ridgeline" lab attack "${stream%=*}" --rate "${stream#*=}" --target edge-0 --seconds 615 \
      --name /studio/patch &
  done
  good=0 bad=0
  for minute in $(seq 10); do
    for ((end = SECONDS + 60; SECONDS < end; )); do
      if "$ridgeline" get /studio/patch -o - | cmp -s - file; then ((++good)); else ((++bad)); fi
    done
    echo "minute $minute: $(grep VmRSS "/proc/$(edge pid)/status" | xargs), $good good, $bad failed"
  done
  began=$(date +%s%3N)
  "$ridgeline" key revoke "$key" >/dev/null
  until [ "$(curl -sI -o /dev/null -w '%{http_code}' "http://$(edge http)/studio/patch")" = 410 ]; do :; done
  echo "refused $(($(date +%s%3N) - began)) ms after the revocation began"
  curl -s "http://$(edge admin)/metrics" |
    grep -E '^ridgeline_(filter_drops|data_cuts|relay_(sign|refusals)).*_total'
  sleep 20
}

if [ "$chosen" = soak ]; then soak && exit; fi

edge=(--turnover --receive-cores 1)
warm=("${edge[@]}" --files 8)
uplink=(--uplink 10000 --set serve.uplink_mbit=10000)
# Nearly every byte crosses a link from the core that is the limit.
cold=("${edge[@]}" --files 64 --skew 0 --parent-uplink 4000 --set relay.memory_mib=256 --set relay.disk_mib=0)
# Bots can send only as fast as the edge reads, and players need the other cores to fill it.
few=(--attack-cores 2)
blind=(replays hellos) bots=(bots turncoats nonces unread)
connections=(connections handshakes slow-readers missing-urls)
readers=(mimics spread-mimics one-prefix)

# Options for these kinds, each at the rate that comes first.
at() { for kind in "${@:2}"; do echo --attack "$kind=$1"; done; }

# The blind flood on edges that are too small for it. blind-flood.sh has its main rows.
row flood/64-players 64 "${edge[@]}"
row flood/one-core-third 64 --turnover --attack fake-roots=666666 --attack missing-names=333333
row flood/one-core 64 --turnover

for kind in "${blind[@]}"; do row "kind/$kind" 256 "${warm[@]}" --attack "$kind=3000000"; done
row kind/small-files 256 --receive-cores 1 --files 50000 --file-size 4KB --set relay.memory_mib=24 \
  --attack small-files=30000
for kind in "${bots[@]}"; do row "kind/$kind" 256 "${warm[@]}" "${few[@]}" --attack "$kind=3000000"; done
for kind in "${connections[@]}"; do row "kind/$kind" 256 "${warm[@]}" --attack "$kind=20000"; done
row kind/scattered 256 "${warm[@]}" --attack scattered=20000
for kind in "${readers[@]}"; do row "kind/$kind" 256 "${warm[@]}" --attack "$kind=30000"; done
row kind/sweep 256 "${edge[@]}" "${few[@]}" --files 64 --skew 2 --set relay.memory_mib=512 --attack sweep=3000000
row kind/refetch 256 "${warm[@]}" "${uplink[@]}" --attack refetch=3000
for kind in drops tiny-ranges; do row "kind/$kind" 32 "${cold[@]}" --attack "$kind=8000"; done
row kind/dishonest-child 64 --receive-cores 1 --files 8 --target core --attack dishonest-child=2000000

others=(sweep refetch drops tiny-ranges small-files)
# shellcheck disable=SC2046
{
  # A third of the files do not fit in memory.
  row all 256 "${edge[@]}" --files 48 --skew 0 --set relay.memory_mib=512 --set relay.disk_mib=0 \
    $(at 680000 fake-roots missing-names "${blind[@]}") $(at 50000 "${bots[@]}") \
    $(at 5000 "${connections[@]}") $(at 7500 "${readers[@]}" "${others[@]}")
  row one-address 1000 "${warm[@]}" --players-per-address 100000 --attack-from-players \
    $(at 10000 "${bots[@]}" mimics "${others[@]}") $(at 500 "${connections[@]}")
}
row uplink 256 "${warm[@]}" "${uplink[@]}" --attack spread-mimics=30000
row uplink/tickets 256 "${warm[@]}" "${uplink[@]}" --attack spread-mimics=30000 --tickets
wait
