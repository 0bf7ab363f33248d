#!/usr/bin/env bash
# Runs one set of the measurements in docs/performance/flood.md, and prints a line for each.
# Usage: benches/flood.sh SET [BINARY]. It needs jq, curl and 16 cores or more; `rps` also needs root.
set -euo pipefail
ridgeline=$(realpath "${2:-target/release/ridgeline}")

# Prints MB/s and p99 without and with the flood, failures, fairness, attack rate and memory.
bench() {
  printf '%s%s: ' "${RIDGELINE_LAB:+[$RIDGELINE_LAB] }" "$*"
  "$ridgeline" lab bench --json "$@" 2>/dev/null | jq -r '
    def each(f): [.quiet, .flooded | values | f | if . then round else "never" end] | join(">");
    .error // "\(each(.megabytes_per_second)) MB/s, p99 \(each(.p99_ms)), failed \(each(.failed)),"
      + " fair \(each(.fairness * 100)), cpu \(each(.server_cores * 100)),"
      + " \((.flooded.attack_per_second // 0) / 1000 | round)k/s, \(each(.server_megabytes)) MB"' || true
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
      if "$ridgeline" get /studio/patch -o - --via udp | cmp -s - file; then ((++good)); else ((++bad)); fi
    done
    echo "minute $minute: $(grep VmRSS "/proc/$(edge pid)/status" | xargs), $good good, $bad failed"
  done
  began=$(date +%s%3N)
  "$ridgeline" key revoke "$key" >/dev/null
  until [ "$(curl -sI -o /dev/null -w '%{http_code}' "http://$(edge http)/studio/patch")" = 410 ]; do :; done
  echo "refused $(($(date +%s%3N) - began)) ms after the revocation began"
  curl -s "http://$(edge admin)/metrics" |
    grep -E '^ridgeline_(udp_kernel|udp_admis|relay_(sign|pending_c|upstream_a)).*_total|no_credit'
  sleep 20
}

# Runs `bench` in a new network namespace whose receive work is done on the cores in a hex mask.
with_rps() {
  echo -n "receive work on cores $1, "
  # shellcheck disable=SC2016
  unshare --net --mount bash -c 'mount -t sysfs sysfs /sys && ip link set lo up &&
    echo "$0" >/sys/class/net/lo/queues/rx-0/rps_cpus && exec "$@"' "$1" "$0" one "$ridgeline" "${@:2}"
}

flood() { echo --attack "fake-roots=$(($1 * 2 / 3))" --attack "missing-names=$(($1 / 3))"; }

# shellcheck disable=SC2046
case $1 in
  one) bench "${@:3}" ;;
  main)
    bench --attack-cores 14
    bench --attack-cores 14 --datagram-bytes 1452
    bench --attack-cores 14 --target core
    ;;
  shapes)
    bench --attack-cores 14 --datagram-bytes 1452 --no-gro
    bench --attack-cores 14 --players 1000 --players-per-address 1000 --file-size 1MiB --files 512
    bench --attack-cores 14 --cache cold --files 128
    bench --attack-cores 12 --cache cold --files 128 --workers 4
    bench --attack-cores 12 --workers 4 --players 256
    bench --attack-cores 12 --workers 4 --players 10000 --file-size 1MiB --files 512
    bench --attack-cores 12 --workers 1 --players 10000 --file-size 1MiB --files 512
    ;;
  kinds)
    for kind in replays hellos bots turncoats nonces unread; do
      bench --files 8 --attack "$kind=3000000"
    done
    bench --files 64 --skew 2 --set relay.memory_mib=512 --attack sweep=3000000
    bench --files 8 --target core --attack dishonest-child=2000000
    bench --files 8 --attack mimics=30000
    bench --files 8 --attack mimics=30000 --tickets
    ;;
  defences)
    for off in no-lanes no-shares; do RIDGELINE_LAB=$off bench --files 8 --seconds 3; done
    for off in no-eviction no-moves no-classes no-eviction,no-moves,no-classes,no-name-filter; do
      RIDGELINE_LAB=$off bench --files 8 --seconds 3 --attack bots=3000000
    done
    ;;
  small) for size in 65535 1452; do bench --no-flood --file-size 16KiB --files 16000 --players 192 --datagram-bytes $size; done ;;
  breaking) bench --files 8 --seconds 3 --attack-cores 20 $(flood 9000000) ;;
  rps)
    for rate in 150000 600000 3000000; do with_rps 1 --files 8 --seconds 3 $(flood $rate); done
    ;;
  soak) soak ;;
  *) echo "no set is called $1" >&2 && exit 2 ;;
esac
