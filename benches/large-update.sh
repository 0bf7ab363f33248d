#!/usr/bin/env bash
# Times a large update beside the time that its bytes need on a capped line. Every install is compared
# with its source.
#
#   benches/large-update.sh OLD NEW    two folders of a real build
#   benches/large-update.sh FILE       two packs that are cut from FILE. About half of the second is new,
#                                      and in the rest one value of a byte differs
#
# Needs root, tc, GNU time and jq. It runs in a network namespace of its own, and works in TMPDIR, which needs
# about eight times the build. These variables change what it does:
#   PLAYERS="A B"        programs that take turns as the player. The first also runs the nodes
#   PLAYER_CORES="0-7"   sets of cores, each of which every player is run on
#   GAME_IN=FOLDER       where the install is
#   MBIT=1000 ROUNDS=3
set -euo pipefail
[ -n "${IS_INSIDE:-}" ] || IS_INSIDE=1 exec unshare --net "$0" "$@"

read -ra players <<<"${PLAYERS:-target/release/ridgeline}"
ridgeline=${players[0]} mbit=${MBIT:-1000}
work=$(mktemp -d)
game=$(mktemp -d -p "${GAME_IN:-$work}")
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work" "$game"' EXIT
export RIDGELINE_CONFIG=$work/cluster/ridgeline.toml

versions=("${1:?name a file or two folders}" "${2:-}")
if [ -f "$1" ]; then
  versions=("$work/0" "$work/1")
  mkdir "$work/pieces" "${versions[@]}"
  split -b 300000 -d -a 6 "$1" "$work/pieces/"
  # The share of new pieces rises and falls, so that patches of both methods are made.
  printf '%s\n' "$work"/pieces/* | awk -v work="$work" 'BEGIN { srand(1) } {
    lot = rand()
    if (lot > 0.45 + 0.35 * sin(NR / 100)) print >work "/0.list"
    if (lot < 0.95) print >work "/1.list" }'
  xargs cat <"$work/0.list" | tr '\373' '\375' >"$work/0/pack"
  xargs cat <"$work/1.list" >"$work/1/pack"
  rm -r "$work/pieces"
fi

ip link set lo up
"$ridgeline" up --dir "$work/cluster" --registries 1 --origins 1 --cores 1 --edges 1 >/dev/null 2>&1 &
until [ -e "$work/cluster/cluster.json" ]; do sleep 0.1; done
"$ridgeline" publisher add studio >/dev/null
for version in 0 1; do
  "$ridgeline" publish "${versions[version]}" "/studio/$version" --channel /studio/stable >/dev/null
done

# Installs the old version on a free line, and updates it with the words in $@.
update() {
  tc qdisc del dev lo root 2>/dev/null || true
  rm -rf "$game/game"
  "$ridgeline" channel set /studio/stable /studio/0 --no-estimate >/dev/null 2>&1
  "$ridgeline" update /studio/stable "$game/game" >/dev/null
  "$ridgeline" channel set /studio/stable /studio/1 --no-estimate >/dev/null 2>&1
  tc qdisc add dev lo root tbf rate "${mbit}mbit" burst 256k latency 30ms
  /usr/bin/time -o "$work/time" -f '%e %U %S %M' "$@" --json update /studio/stable "$game/game" >"$work/out"
  diff -r -x .ridgeline "${versions[1]}" "$game/game"
}

# This fills the edge's cache.
update "$ridgeline"
echo "cores  seconds  line  ratio   cpu    MB  player"
for _ in $(seq "${ROUNDS:-3}"); do
  for cores in ${PLAYER_CORES:-0-7}; do
    for player in "${players[@]}"; do
      update taskset -c "$cores" "$player"
      awk -v bytes="$(jq .bytes_downloaded "$work/out")" -v mbit="$mbit" -v cores="$cores" -v player="$player" '{
        line = bytes * 8 / mbit / 1e6
        printf "%-6s %6.2f %6.2f %6.2f %5.1f %5d  %s\n", cores, $1, line, $1 / line, $2 + $3, $4 * 1024 / 1e6, player }' "$work/time"
    done
  done
done
