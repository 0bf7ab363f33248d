#!/usr/bin/env bash
# Publishes nightlies of a game of small files, each with one changed, and keeps the last ten. After
# each given number of them it empties the edge, and says what that fetches and stores, and how soon
# it is healthy. It also says what the origin and the registry hold. The first line, with no history, is what ten nightlies need.
#
#   benches/history.sh 10 50 100
#
# Needs curl and jq, and 3 MB of TMPDIR a nightly. FILES is the number of files.
set -euo pipefail
source "$(dirname "$0")/local-cluster.sh"
kept=10

field() { jq -r ".nodes[] | select(.id == \"$1\") | .$2" "$scratch/cluster.json"; }
edge() { field edge-0 "$1"; }
metric() { curl -s --noproxy '*' "$1/metrics" | awk "/^ridgeline_$2[ {]/ { print \$NF }"; }
since() { awk "BEGIN { print $EPOCHREALTIME - $1 }"; }
megabytes() { awk "BEGIN { printf \"%.1f MB\", ($1) / 1e6 }"; }
disk() { megabytes "$(du -s --block-size=1 "$1" | cut -f1)"; }
memory() { megabytes "$(awk '/^RssAnon/ { print $2 * 1024 }' "/proc/$(field "$1" pid)/status")"; }
holds() { echo "$(disk "$(field "$1" data_dir)") on disk and $(memory "$1") in memory"; }

measure() {
  # Long enough for a compaction to be made, passed on and taken up.
  sleep 20
  local running command began
  running=$(disk "$(edge data_dir)/catalogue")
  kill -KILL "$pid"
  while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
  rm -rf "$(edge data_dir)"
  mapfile -t command < <(edge 'command[]')
  began=$EPOCHREALTIME
  "${command[@]}" >/dev/null 2>&1 &
  pid=$!
  disown
  until curl -sf --noproxy '*' "$(edge admin)/healthz" >/dev/null; do sleep 0.02; done
  printf '%s nightlies: a new edge is healthy in %.2f s, fetches %s and stores %s.' "$1" \
    "$(since "$began")" \
    "$(megabytes "$(metric "$(edge admin)" follower_page_bytes_total)+0")" "$(disk "$(edge data_dir)/catalogue")"
  echo " The edge before it stored $running."
  echo "  The origin has $(holds origin-0), and the replica $(holds registry-0)."
  began=$EPOCHREALTIME
  "$ridgeline" ls /studio >/dev/null
  printf '  The history quota counts %s. The last nightly took %.1f s, and ls %.1f s.\n' \
    "$(megabytes "$("$ridgeline" publisher list --json | jq '.publishers[0].history_bytes')")" \
    "$took" "$(since "$began")"
  "$ridgeline" get "/studio/nightly/$1/version" -o - | cmp - "$scratch/game/version"
}

start_cluster --registries 1 --origins 1 --cores 1 --edges 1
pid=$(edge pid)
trap 'kill "$pid"; jobs -p | xargs -r kill; wait; rm -rf "$scratch"' EXIT
mkdir -p "$scratch"/game/assets/{0..99}
for ((file = 1; file < ${FILES:-18000}; file++)); do
  echo "$file" >"$scratch/game/assets/$((file % 100))/asset-$file.dat"
done
for ((nightly = 1; nightly <= ${*: -1}; nightly++)); do
  start=$EPOCHREALTIME
  echo "$nightly" >"$scratch/game/version"
  "$ridgeline" publish "$scratch/game" "/studio/nightly/$nightly" --channel /studio/latest >/dev/null
  if ((nightly > kept)); then
    "$ridgeline" retire "/studio/nightly/$((nightly - kept))" --recursive >/dev/null
    "$ridgeline" retire "/studio/nightly/$((nightly - kept))" --recursive --now >/dev/null
  fi
  took=$(since "$start")
  if [[ " $* " == *" $nightly "* ]]; then measure "$nightly"; fi
done
