# shellcheck shell=bash
# Runs measurements side by side. This process's cores are cut into $LANES equal parts, one by default.

mapfile -t cores < <(taskset -pc $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (n = $1; n <= $NF; n++) print n }')
width=$((${#cores[@]} / ${LANES:-1}))
lanes=()

# Runs a command on the first lane that is free, and returns at once.
in_lane() {
  local lane=0
  while [ -n "${lanes[lane]:-}" ] && kill -0 "${lanes[lane]}" 2>/dev/null; do
    lane=$(((lane + 1) % ${LANES:-1}))
    [ $lane != 0 ] || sleep 0.1
  done
  (
    taskset -pc "$(IFS=, && echo "${cores[*]:lane*width:width}")" $BASHPID >/dev/null
    "$@"
  ) &
  lanes[lane]=$!
}

# Runs `lab COMMAND OPTIONS...` on the rig for at most $LIMIT seconds. Prints NAME, and then the error, or
# what the jq program on its input makes of the figures. Usage: report NAME COMMAND OPTIONS...
report() {
  local figures program
  program=$(cat)
  # shellcheck disable=SC2154
  figures=$(timeout "${LIMIT:-600}" "$ridgeline" lab "${@:2}" --json --rig nic 2>/dev/null) || true
  echo "$1 $(jq -rs "first // {error: \"no result\"} | .error // ($program)" <<<"$figures")"
}
