#!/usr/bin/env bash
# Publishes two versions of a folder, installs the first, updates to the second and checks the
# result. Prints times, peak memory and bytes, beside rsync and zsync on the same pair.
#
#   benches/updates.sh OLD_FOLDER NEW_FOLDER
#   benches/updates.sh packs          two 512 MB packs; 20 inserts, 10 deletions and 10 moves
#   benches/updates.sh small-files    100,000 files of up to 8 KB; 100 of them change
#
# Needs GNU time, jq, nginx, rsync and zsync. Works in TMPDIR. RIDGELINE names the binary, and
# ORIGINS=1 saves disk space.
set -euo pipefail

ridgeline=$(realpath "${RIDGELINE:-target/release/ridgeline}")
work=$(mktemp -d)
started=()
trap 'kill "${started[@]}"; wait; rm -rf "$work"' EXIT
export RIDGELINE_CONFIG=$work/cluster/ridgeline.toml

# Bytes $2 to $2 + $3 of file $1.
slice() { dd if="$1" iflag=skip_bytes,count_bytes skip="$2" count="$3" bs=1M status=none; }

# Each pack is 20 assets of uneven lengths. Half get new bytes after them, and so on.
make_packs() {
  local pack asset length=25600003 new_bytes=0 insert
  RANDOM=1
  for pack in a b; do head -c $((20 * length)) /dev/urandom >"$old/$pack.pak"; done
  for pack in a b; do
    for asset in $(seq 0 19); do
      case $((asset % 4)) in
        0 | 2)
          insert=$((100000 + RANDOM * 60))
          new_bytes=$((new_bytes + insert))
          slice "$old/$pack.pak" $((asset * length)) $length
          head -c $insert /dev/urandom
          ;;
        1) slice "$old/$pack.pak" $((asset * length)) $((length - RANDOM * 100)) ;;
        3) slice "$old/$(tr ab ba <<<$pack).pak" $(((22 - asset) * length)) $length ;;
      esac
    done >"$new/$pack.pak"
  done
  echo "new bytes: $new_bytes"
}

make_small_files() {
  local folder
  for folder in $(seq 100); do
    mkdir "$old/$folder"
    head -c $((folder * 80000)) /dev/urandom | split -b $((folder * 80)) -a 3 -d - "$old/$folder/"
  done
  cp -r "$old/." "$new"
  for folder in $(seq 100); do echo changed >>"$new/$folder/500"; done
}

step() {
  local label=$1
  shift
  /usr/bin/time -o "$work/time" -f '%e s, %M KiB' "$ridgeline" --json "$@" >"$work/json"
  echo "$label: $(<"$work/time")$(jq -r '.bytes_downloaded // empty | ", \(.) bytes"' "$work/json")"
}

# zsync takes one file, so it gets each version as an archive, as its manual suggests.
zsync_bytes() {
  tar --sort=name --mtime=@0 -C "$old" -cf "$work/old.tar" .
  tar --sort=name --mtime=@0 -C "$new" -cf "$work/new.tar" .
  (cd "$work" && zsyncmake -u new.tar -o new.zsync new.tar)
  local port=$((20000 + $$ % 10000))
  cat >"$work/nginx.conf" <<CONF
daemon off; master_process off; pid $work/nginx.pid; events {}
http { log_format sent '\$bytes_sent'; access_log $work/sent sent;
  server { listen 127.0.0.1:$port; root $work; } }
CONF
  nginx -e "$work/nginx.log" -c "$work/nginx.conf" &
  started+=($!)
  until [ -e "$work/nginx.pid" ]; do sleep 0.1; done
  (cd "$work" && env -u http_proxy zsync -q -i old.tar -o got.tar "http://127.0.0.1:$port/new.zsync")
  cmp "$work/got.tar" "$work/new.tar"
  rm "$work"/{old,new,got}.tar
  echo "zsync: $(jq -s add "$work/sent") bytes"
}

rsync_bytes() {
  cp -r "$old" "$work/rsync"
  echo "rsync $*: $(rsync -rlc --no-whole-file --fuzzy --delete-after --stats --no-human-readable \
    "$@" "$new/" "$work/rsync" | awk '/^Total bytes/ { sum += $NF } END { printf "%.0f", sum }') bytes"
  rm -rf "$work/rsync"
}

"$ridgeline" up --dir "$work/cluster" --origins "${ORIGINS:-3}" >/dev/null 2>&1 &
started+=($!)
old=$work/old new=$work/new
mkdir "$old" "$new"
case ${1:-} in
  packs) make_packs ;;
  small-files) make_small_files ;;
  *) old=$(realpath "${1:?name two folders, packs or small-files}") new=$(realpath "$2") ;;
esac
until [ -e "$work/cluster/cluster.json" ]; do sleep 0.1; done
"$ridgeline" publisher add studio >/dev/null

step "publish old" publish "$old" /studio/1 --channel /studio/stable
step "install old" update /studio/stable "$work/game"
diff -r --no-dereference -x .ridgeline "$old" "$work/game"
step "publish new" publish "$new" /studio/2 --channel /studio/stable
step "update" update /studio/stable "$work/game"
diff -r --no-dereference -x .ridgeline "$new" "$work/game"
step "update again" update /studio/stable "$work/game"
step "verify" verify "$work/game"
echo "new release: $(jq '"\(.files) files, \(.bytes) bytes"' -r "$work/json")"
rm -rf "$work/game"

rsync_bytes --no-compress
rsync_bytes --compress
zsync_bytes
