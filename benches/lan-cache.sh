#!/usr/bin/env bash
# Launchers update at once behind one cold `ridgeline cache`. Prints the copies of the patch that edges
# sent through the line of 1 Gbit/s, with Ethernet's headers. Every install is compared with the build.
#
#   benches/lan-cache.sh [LAUNCHERS [FILES [BYTES]]]   # as root, with iproute2 and jq
#
# The patch is FILES new files of random bytes, BYTES in all. TMPDIR needs room for it LAUNCHERS times.
# The cluster and the cache get the cores SERVER_CORES, and the launchers LAUNCHER_CORES: by default, all.
set -euo pipefail
[ -n "${HAS_OWN_NETWORK:-}" ] || HAS_OWN_NETWORK=1 exec unshare --net "$0" "$@"
source "$(dirname "$0")/local-cluster.sh"

launchers=${1:-200} files=${2:-54} bytes=${3:-26000000}
all_cores=$(awk '/Cpus_allowed_list/ { print $2 }' /proc/self/status)
export XDG_CACHE_HOME=$scratch/home
cd "$scratch"
ip link set lo up mtu 1500
taskset -pc "${SERVER_CORES:-$all_cores}" $$ >/dev/null
start_cluster

# Updates every install, and leaves each launcher's JSON beside it.
update_all() {
  local seat running=()
  for seat in $(seq "$launchers"); do
    taskset -c "${LAUNCHER_CORES:-$all_cores}" \
      "$ridgeline" update /studio/stable "seats/$seat" --config seat.toml --json >"seats/$seat.json" &
    running+=($!)
  done
  wait "${running[@]}" || true
}

mkdir build seats
echo 1 >build/version
"$ridgeline" publish build /studio/1 --channel /studio/stable >/dev/null
"$ridgeline" overlay export launcher cafe >/dev/null
"$ridgeline" cache --config cafe/ridgeline.toml --listen 127.0.0.1:7400 --dir kept >ready &
until [ -s ready ]; do kill -0 $!; sleep 0.1; done
{ echo 'caches = ["127.0.0.1:7400"]'; cat cafe/ridgeline.toml; } >seat.toml
update_all

for file in $(seq "$files"); do head -c $((bytes / files)) /dev/urandom >"build/track-$file.pak"; done
"$ridgeline" publish build /studio/2 --channel /studio/stable >/dev/null

tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 1gbit burst 256k cburst 256k quantum 65536
for port in $(jq -r '.nodes[] | select(.role == "edge") | .udp, .http | sub(".*:"; "")' cluster.json); do
  tc filter add dev lo parent 1: protocol ip u32 match ip sport "$port" 0xffff flowid 1:1
done
began=$(date +%s.%N)
update_all
ended=$(date +%s.%N)
carried=$(tc -s class show dev lo classid 1:1 | awk '$1 == "Sent" { print $2 }')

wrong=0
for seat in $(seq "$launchers"); do
  diff -rq -x .ridgeline build "seats/$seat" >/dev/null || wrong=$((wrong + 1))
done
jq -rs --argjson carried "$carried" --argjson bytes "$bytes" --arg wrong "$wrong" \
  --argjson began "$began" --argjson ended "$ended" '
  def short: . * 100 | round / 100;
  ([.[].report.edges[]? | select(.id | startswith("edge")) | .bytes] | add // 0) as $direct
  | "\(length) launchers: \($carried / $bytes | short) copies, of which \($direct / $bytes | short) "
    + "were content past the cache; \($ended - $began | short) s; \($wrong) failed"' seats/*.json
[ "$wrong" = 0 ]
