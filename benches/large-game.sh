#!/usr/bin/env bash
# Measures a player's time and memory for a game of many packs of 1 GB, of which a patch changes one.
# The others are hard links to one file, so the manifest has its true length, and TMPDIR needs only 8 GB.
#
#   cargo build --release --bins --example game_build -p ridgeline -p ridgeline-bench
#   benches/large-game.sh 100
#
# Needs GNU time. BESIDE=PATH names another program, which takes turns with it as the player.
set -euo pipefail
# shellcheck source=benches/local-cluster.sh
source "$(dirname "$0")/local-cluster.sh"

packs=${1:-100} game=$scratch/game

# Fills the folder $2 with links to the pack $1.
link_packs() { for number in $(seq 2 "$packs"); do ln "$1" "$2/$number.pak"; done; }

start_cluster --registries 1 --origins 1 --cores 1 --edges 1
for version in 0 1; do
  target/release/examples/game_build tight "$scratch/$version" $version
  # Once the origin has the pack, it needs no room for the links.
  "$ridgeline" publish "$scratch/$version/00/00/0.pak" /studio/$version.pak >/dev/null
  link_packs "$scratch/0/00/00/0.pak" "$scratch/$version"
  timed "publish $version" "$ridgeline" publish "$scratch/$version" /studio/$version --channel /studio/stable
done
for program in ${BESIDE:+"$BESIDE"} "$ridgeline"; do
  echo "$program"
  rm -rf "$game"
  "$ridgeline" channel set /studio/stable /studio/0 --no-estimate >/dev/null 2>&1
  timed "plan an install" "$program" update /studio/stable "$game" --dry-run
  mkdir -p "$game"
  cp -r "$scratch/0/00" "$game"
  link_packs "$scratch/0/00/00/0.pak" "$game"
  timed "adopt a copy" "$program" update /studio/stable "$game"
  timed "nothing to do" "$program" update /studio/stable "$game"
  timed "channel set" "$ridgeline" channel set /studio/stable /studio/1
  timed update "$program" update /studio/stable "$game"
  cmp "$scratch/1/00/00/0.pak" "$game/00/00/0.pak"
done
