#!/usr/bin/env bash
# Publishes successive builds to a new local cluster of three origins, and says what each publish cost the studio
# and the origins, beside what a player then downloads. Each result is installed and compared with its source.
#
#   benches/uploads.sh FOLDER...
#
#   MBIT=100        limits the studio's line, each way. FIRST_MBIT does so for the first build alone
#   STUDIO_CORES=0-7, CLUSTER_CORES=8-31
#   SECRET=1        publishes secret builds
#   PEERS=1         also times hdiffz on the studio's cores, with the options in HDIFF
#   AT_HAND=1       gives each publish the build before it, as --previous-folder
#   PHASES=1        also prints when each phase began and ended
#
# Needs GNU time, jq and iproute2. The cluster and the studio have a network namespace each, so the counts are of
# every byte that crosses the studio's line: headers, acknowledgements and the registry's too.
set -euo pipefail
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --map-root-user --net "$0" "$@"
all_cores=$(taskset -cp $$ | awk '{ print $NF }')
taskset -cp "${CLUSTER_CORES:-$all_cores}" $$ >/dev/null
source "$(dirname "$0")/local-cluster.sh"
export XDG_CACHE_HOME=$scratch/cache

unshare --net sleep infinity &
studio_net=/proc/$!/ns/net
while [ "$(readlink "$studio_net")" = "$(readlink /proc/$$/ns/net)" ]; do sleep 0.01; done
studio() { nsenter --net="$studio_net" taskset -c "${STUDIO_CORES:-$all_cores}" "$@"; }
ip link add line type veth peer name line netns $!
# The studio reaches the cluster's 127.0.0.1 through the line.
connect() {
  "${@:2}" sh -ec "echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet
    ip address add 198.18.0.$1/24 dev line; ip link set line up"
}
limit() {
  [ -z "$1" ] || for side in env studio; do $side tc qdisc replace dev line root tbf rate "$1mbit" burst 128k latency 50ms; done
}
ip link set lo up
connect 1 env
connect 2 studio
studio ip route add 127.0.0.0/8 via 198.18.0.1

line() { ip -json -stats link show line | jq ".[0].stats64.$1.bytes"; }
origins_ticks() {
  jq -r '.nodes[] | select(.role == "origin") | "/proc/\(.pid)/stat"' "$scratch/cluster.json" |
    xargs cat | awk '{ ticks += $14 + $15 } END { print ticks }'
}
mb() { awk "BEGIN { printf \"%.1f\", ($1) / 1e6 }"; }
# Runs a command in the studio, and sets `took`.
measure() {
  studio /usr/bin/time -o "$scratch/time" -f '%e %U %S %M' "$@" || { cat "$scratch/time" >&2; return 1; }
  took=$(awk '{ printf "%.1f s, %.1f processor s, %d MB", $1, $2 + $3, $4 / 1000 }' "$scratch/time")
}

start_cluster --origins 3 --cores 1 --edges 1
secret=()
if [ -n "${SECRET:-}" ]; then
  "$ridgeline" secret new "$scratch/secret" >/dev/null
  secret=(--secret "$scratch/secret")
fi
for number in $(seq $#); do
  if [ "$number" = 1 ]; then limit "${FIRST_MBIT:-${MBIT:-}}"; else limit "${MBIT:-}"; fi
  up=$(line rx) down=$(line tx) ticks=$(origins_ticks)
  before=$((number - 1)) at_hand=()
  if [ -n "${AT_HAND:-}" ] && [ "$number" -gt 1 ]; then at_hand=(--previous-folder "${!before}"); fi
  measure "$ridgeline" publish "${!number}" "/studio/$number" --channel /studio/stable --game game "${secret[@]}" \
    "${at_hand[@]}" ${PHASES:+--progress json} --json >"$scratch/report" 2>"$scratch/log" || { cat "$scratch/log"; exit 1; }
  download=$(jq '.downloads | .updates[0].bytes // .install_bytes' "$scratch/report")
  up=$(($(line rx) - up))
  echo "$(basename "${!number}"): $took; up $(mb $up) MB, $(awk "BEGIN { printf \"%.2f\", $up / $download }") times" \
    "a player's $(mb "$download"); down $(mb "$(line tx) - $down"); origins $((($(origins_ticks) - ticks) / 100)) processor s"
  [ -z "${PHASES:-}" ] || grep '^{' "$scratch/log" | jq -rs 'group_by(.step) | sort_by(.[0].seconds) |
    map("\(.[0].step) \(.[0].seconds * 10 | round / 10)-\(.[-1].seconds * 10 | round / 10)") | "  " + join(", ")'
  "$ridgeline" update /studio/stable "$scratch/game" "${secret[@]}" >/dev/null
  diff -r --exclude .ridgeline "${!number}" "$scratch/game"
  if [ -n "${PEERS:-}" ] && [ "$number" -gt 1 ]; then
    # shellcheck disable=SC2086 # HDIFF has several options.
    measure hdiffz -f ${HDIFF:--m-6 -block -c-zstd-19} -SD "-p-$(studio nproc)" -d "${!before}/" "${!number}/" "$scratch/patch" >/dev/null
    echo "  hdiffz: $took; $(mb "$(stat -c %s "$scratch/patch")") MB"
  fi
done
