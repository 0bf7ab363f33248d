#!/usr/bin/env bash
# Publishes nightlies of a game of small files, each with one changed, and keeps the last ten. After
# each given number of them it empties the edge, and says what that fetches and stores, and how soon
# it is healthy. The first line, with no history, is what ten nightlies need.
#
#   benches/history.sh 10 50 100
#
# Needs curl and jq, and 40 MB of TMPDIR a nightly. FILES is the number of files.
set -euo pipefail
source "$(dirname "$0")/local-cluster.sh"
kept=10

edge() { jq -r ".nodes[] | select(.id == \"edge-0\") | .$1" "$scratch/cluster.json"; }
metric() { curl -s --noproxy '*' "$1/metrics" | awk "/^ridgeline_$2[ {]/ { print \$NF }"; }
megabytes() { awk "BEGIN { printf \"%.1f MB\", ($1) / 1e6 }"; }
disk() { megabytes "$(du -s --block-size=1 "$1/catalogue" | cut -f1)"; }

measure() {
  # Long enough for a compaction to be made, passed on and taken up.
  sleep 20
  local running command began
  running=$(disk "$(edge data_dir)")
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
    "$(awk "BEGIN { print $EPOCHREALTIME - $began }")" \
    "$(megabytes "$(metric "$(edge admin)" follower_page_bytes_total)+0")" "$(disk "$(edge data_dir)")"
  echo " The edge before it stored $running, and an origin stores $(disk "$(origin data_dir)")"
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
  echo "$nightly" >"$scratch/game/version"
  "$ridgeline" publish "$scratch/game" "/studio/nightly/$nightly" --channel /studio/latest >/dev/null
  if ((nightly > kept)); then
    "$ridgeline" retire "/studio/nightly/$((nightly - kept))" --recursive >/dev/null
    "$ridgeline" retire "/studio/nightly/$((nightly - kept))" --recursive --now >/dev/null
  fi
  if [[ " $* " == *" $nightly "* ]]; then measure "$nightly"; fi
done
