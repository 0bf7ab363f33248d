#!/usr/bin/env bash
# Measures what a 1% patch costs its publisher and a player: time, processor seconds, memory, bytes
# read and written, and spare room. Every install is compared with its source.
#
#   cargo build --release --bins --lib --example game_build -p ridgeline -p ridgeline-ffi -p ridgeline-bench
#   benches/update-costs.sh stable --megabytes 4000     a pack whose assets keep their offsets
#   benches/update-costs.sh tight --count 10            ten packs of 1 GB whose assets shift
#   benches/update-costs.sh aligned                     assets shift by whole pages, as reflinks need
#   benches/update-costs.sh files --count 200000
#   benches/update-costs.sh OLD NEW                     two folders of a real build
#
# Needs root, GNU time, jq and rsync. The player has a file system of its own, in an image in TMPDIR, and the
# builds and the cluster are in /dev/shm. These variables change what it does:
#   RIDGELINE=PATH     the program to measure
#   BESIDE=PATH        another program, which takes turns with it as the player, and publishes as a dry run
#   ROUNDS=3           repeats the install, the update and the run with nothing to do
#   LAUNCHER=1         updates through the C library beside each program
#   SECRET=1           publishes with a secret
#   DISK=xfs           the player's file system; ext4 by default
#   BUILDS_IN=FOLDER   keeps the builds and the cluster there, which takes about eight times the build
#   FREE_MB=1300       leaves only so much room for the update
#   PLAYER_CORES=0-5   runs the player on those cores
#   COLD=1             updates with none of the install in memory
#   PEERS=1            also times cp, rsync, and HDiffPatch if hdiffz and hpatchz are on the PATH
set -euo pipefail

project=$(realpath "$(dirname "$0")/..")
ridgeline=$(realpath "${RIDGELINE:-$project/target/release/ridgeline}")
work=$(mktemp -d)
fast=$(mktemp -d -p "${BUILDS_IN:-/dev/shm}")
disk=$work/disk game=$work/disk/game
trap 'jobs -p | xargs -r kill; wait; umount -q "$disk" || true; rm -rf "$work" "$fast"' EXIT
export RIDGELINE_CONFIG=$fast/cluster/ridgeline.toml TMPDIR=$fast
player=(${PLAYER_CORES:+taskset -c "$PLAYER_CORES"})

free_bytes() { df -B1 --output=avail "$disk" | tail -1; }

# Runs a command, and prints one row after the label in $1. A shell's counts include its ended children's.
row() {
  local label=$1 before watcher began ended status=0
  shift
  sync -f "$disk"
  before=$(free_bytes)
  while :; do free_bytes; sleep 0.02; done >"$fast/free" &
  watcher=$!
  began=$EPOCHREALTIME
  (
    /usr/bin/time -q -o "$fast/time" -f '%U %S %M' "$@" >"$fast/out" 2>"$fast/errors" || status=$?
    shell=$BASHPID
    cat "/proc/$shell/io" >"$fast/io"
    exit $status
  ) || status=$?
  ended=$EPOCHREALTIME
  kill $watcher
  wait $watcher || true
  if [ $status != 0 ]; then
    echo "$label: $(cat "$fast/out" "$fast/errors" | tail -1)"
    exit $status
  fi
  awk -v label="$label" -v began="$began" -v ended="$ended" -v before="$before" \
    -v least="$(echo "$before" | sort -n - "$fast/free" | sed -n 1p)" \
    -v network="$(jq '.bytes_to_send // .bytes_downloaded' "$fast/out" 2>/dev/null)" '
    NR == 1 { processor = $1 + $2; memory = $3 * 1024 }
    { count[$1] = $2 }
    END { printf "%-14s %6.2f %6.2f %5d %6d %7.1f %5d %8.2f\n", label, ended - began, processor, memory / 1e6,
      count["rchar:"] / 1e6, count["write_bytes:"] / 1e6, (before - least) / 1e6, network / 1e6 }' "$fast/time" "$fast/io"
}

remount() { [ -z "${COLD:-}" ] || { umount "$disk" && mount_disk; }; }

mount_disk() {
  local device
  device=$(losetup --find --show --direct-io=on "$work/image")
  mount "$device" "$disk"
  losetup --detach "$device"
}

# Brings the install to version $2, at no more than $3 bytes a second.
update() {
  "$ridgeline" channel set /studio/stable "/studio/$2" --no-estimate >/dev/null 2>&1
  remount
  if [ -n "${LAUNCHER:-}" ]; then
    row "$1" "${player[@]}" env -u SECRET ${SECRET:+"SECRET=$(<"$fast/secret")"} "RATE_LIMIT=${3:-0}" \
      "LD_LIBRARY_PATH=$(dirname "$program")" "$work/launcher" "$RIDGELINE_CONFIG" update /studio/stable "$game"
  else
    row "$1" "${player[@]}" "$program" --json update /studio/stable "$game" --limit-rate "${3:-0}" "${secret[@]}"
  fi
  diff -r --no-dereference -x .ridgeline "${versions[$2]}" "$game"
}

peers() {
  local copy=$disk/copy
  # shellcheck disable=SC2016 # The inner shell expands them.
  local synced=("${player[@]}" sh -c '"$@" && sync -f "$0"' "$disk")
  rm -rf "$game" "$disk/filler"
  cp -a "${versions[0]}" "$game"
  remount
  row "cp and sync" "${synced[@]}" cp -r --reflink=never "$game" "$copy"
  rm -r "$copy"
  if command -v hdiffz >/dev/null; then
    [ -e "$fast/patch" ] || row hdiffz hdiffz -d -s-1k -SD -c-zstd-9 "-p-$(nproc)" "${versions[0]}/" "${versions[1]}/" "$fast/patch"
    remount
    row hpatchz "${synced[@]}" hpatchz "$game" "$fast/patch" "$copy"
    diff -r "${versions[1]}" "$copy"
    rm -r "$copy"
  fi
  [ "$round" = 1 ] || return 0
  remount
  row rsync "${synced[@]}" rsync -a --delete --no-whole-file --inplace "${versions[1]}/" "$game"
  diff -r "${versions[1]}" "$game"
}

"$ridgeline" up --dir "$fast/cluster" --registries 1 --origins 1 --cores 1 --edges 1 >/dev/null 2>&1 &
versions=("${1:?name a shape or two folders}" "${2:-}")
if [ ! -d "$1" ]; then
  versions=("$fast/0" "$fast/1")
  "$project/target/release/examples/game_build" "$1" "$fast/0" 0 "${@:2}"
  "$project/target/release/examples/game_build" "$1" "$fast/built" 1 "${@:2}"
  # As in a real build, a file that has not changed keeps its time.
  find "$fast/0" -type f -exec touch -d yesterday {} +
  cp -a "$fast/0" "$fast/1"
  rsync -r --checksum --inplace "$fast/built/" "$fast/1"
  rm -r "$fast/built"
fi
mkdir "$disk"
truncate -s $(($(du -sB1 "${versions[1]}" | cut -f1) * 4 + (1 << 30))) "$work/image"
case ${DISK:-ext4} in
  ext4) mkfs.ext4 -q -m 0 -N 700000 -E lazy_itable_init=0,lazy_journal_init=0 "$work/image" ;;
  *) "mkfs.$DISK" -q "$work/image" ;;
esac
mount_disk
if [ -n "${LAUNCHER:-}" ]; then
  cc -O2 -o "$work/launcher" "$project/crates/player/ffi/examples/launcher.c" \
    "-I$project/crates/player/ffi/include" "-L$(dirname "$ridgeline")" -lridgeline_ffi
fi
until [ -e "$fast/cluster/cluster.json" ]; do sleep 0.1; done
"$ridgeline" publisher add studio >/dev/null
secret=()
if [ -n "${SECRET:-}" ]; then
  "$ridgeline" secret new "$fast/secret" >/dev/null
  secret=(--secret "$fast/secret")
fi

echo "(s and MB)       time    cpu   mem   read written spare  network"
for version in 0 1; do
  publish=(--json publish "${versions[version]}" "/studio/$version" --channel /studio/stable "${secret[@]}")
  if [ -n "${BESIDE:-}" ] && [ $version = 1 ]; then
    row "other, dry run" "$BESIDE" "${publish[@]}" --dry-run
  fi
  row "publish $version" "$ridgeline" "${publish[@]}"
done
for round in $(seq "${ROUNDS:-1}"); do
  for program in ${BESIDE:+"$(realpath "$BESIDE")"} "$ridgeline"; do
    echo "$program"
    rm -rf "$game" "$disk/filler"
    update install 0
    [ -z "${FREE_MB:-}" ] || fallocate -l $(($(free_bytes) - FREE_MB * 1000000)) "$disk/filler"
    update update 1
    update "nothing to do" 1
    if [ "$round" = 1 ]; then
      update "roll back" 0
      update "at 100 Mbit/s" 1 12500000
      row verify "${player[@]}" "$program" --json verify "$game" "${secret[@]}"
    fi
  done
  [ -z "${PEERS:-}" ] || peers
done
