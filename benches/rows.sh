# shellcheck shell=bash disable=SC2034
# Sourced by the benchmarks whose arguments are ROWS [BINARY] [OPTIONS...].

chosen=$1
ridgeline=$(realpath "${2:-target/release/ridgeline}")
common=("${@:3}")

# Whether the row with this name is to be run. If ROWS is `list`, it prints its arguments instead.
is_chosen() {
  if [ "$chosen" = list ]; then echo "$*"; fi
  [[ $1 =~ ^($chosen)$ ]]
}
