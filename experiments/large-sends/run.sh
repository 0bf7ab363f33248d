#!/usr/bin/env bash
# Measures real players on a build of 0.2.0 whose kernel makes sends of up to 64 KiB on long paths.
# Usage: run.sh BINARY OLD_BINARY [OPTIONS...], as root. The options go to `lab bench`.
set -euo pipefail
tuned=$(mktemp)
trap 'rm "$tuned"' EXIT
# The relays start inside the rig's namespaces, so the setting ends with those.
printf '#!/bin/sh\necho 16 >/proc/sys/net/ipv4/tcp_tso_rtt_log && exec "%s" "$@"\n' "$(realpath "$2")" >"$tuned"
chmod +x "$tuned"
"$1" lab bench --rig nic --real-players --no-flood --players 80 --files 8 --relay-program "$tuned" "${@:3}"
