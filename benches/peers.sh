#!/usr/bin/env bash
# Runs rows of journal/earlier-peers.md once each, and prints a line for each.
# Usage: benches/peers.sh ROWS [BINARY] [OPTIONS...], as root, with jq, a current nginx on PATH, and
# 16 cores or more. ROWS is a pattern for their names, such as 'real|large'. `list` prints the names.
# The options go to every `lab peers`, such as --repeats 3, or --relay-program OLD --servers ridgeline.
# WINDOW is the seconds that each server is measured for.
set -euo pipefail
source "$(dirname "$0")/rows.sh"

# A row is its name, its servers and its other options.
row() {
  is_chosen "$@" || return 0
  local defaults=()
  [[ ${common[*]} = *--servers* ]] || defaults+=(--servers "$2")
  [[ ${common[*]} = *--repeats* ]] || defaults+=(--repeats 1)
  printf '%s: ' "$1"
  "$ridgeline" lab peers --json --rig nic --seconds "${WINDOW:-3}" "${@:3}" "${defaults[@]}" \
    "${common[@]}" 2>/dev/null | jq -r '
    def figure($work):
      if .line_percent then "\(.cpu_seconds_per_gb * 1000 | round / 1000) s/GB"
        + " \(.line_percent | round)% q\(.queue_p50_ms)/\(.queue_p99_ms)"
        + " drop\(.queue_overflow_percent * 10 | round / 10)"
      elif $work | startswith("small") then "\(.downloads_per_second | round)/s"
      else "\(.megabytes_per_second | round) MB/s" end
      + if .failed > 0 then " \(.failed) failed" else "" end;
    .error // ([.rows[] | .work as $work | "\(.server) \(.runs[(.runs | length - 1) / 2 | floor] | figure($work))"]
      | join(", "))
  ' || true
}

real=(--work real-players --shrink 4)
row real ridgeline,nginx "${real[@]}"
row real/https https,nginx-https "${real[@]}"
row real/stock nginx-cubic,nginx-bbr "${real[@]}"
row real/lossless ridgeline,nginx "${real[@]}" --line-loss 0
row real/lossy ridgeline,nginx "${real[@]}" --line-loss 1
row real/shallow ridgeline,nginx "${real[@]}" --line-queue 5
row real/busy ridgeline,nginx "${real[@]}" --players 240
row real/spread ridgeline,nginx "${real[@]}" --players 240 --line-players 3
row real/edges ridgeline "${real[@]}" --edges 3
row real/slow ridgeline,nginx "${real[@]}" --players 3000 --line-rate 0.5-1
row large ridgeline,nginx,four-workers --work large
row https https,nginx-https --work large
row small ridgeline,http,nginx --work small
row pipelined ridgeline,http,nginx --work small-pipelined
