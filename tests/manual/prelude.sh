# shellcheck shell=bash
# Runs before each page's examples: it starts a local cluster and makes a small game in build/.
# The functions are for the pages' hidden commands.
set -euo pipefail

stop_jobs() {
  local job
  for job in $(jobs -pr); do
    kill "$job" || true
  done
  wait
}
trap stop_jobs EXIT

# exits CODE COMMAND...
exits() {
  local code=0
  "${@:2}" || code=$?
  [ "$code" = "$1" ]
}

# Repeats a command until it succeeds.
eventually() {
  local deadline=$((SECONDS + 120))
  until "$@"; do
    [ $SECONDS -lt $deadline ] || return 1
    sleep 0.2
  done
}

# Prints every value of a field in the JSON on stdin, a line each.
field() {
  grep -oE "\"$1\": ?\"?[^\",}]*" | sed -E 's/^[^:]*: ?"?//'
}

# node_field ID FIELD prints that field of a node in cluster.json.
node_field() {
  paste <(field id <.ridgeline/cluster.json) <(field "$2" <.ridgeline/cluster.json) | sed -n "s/^$1\t//p"
}

# Kills a node that `up` started, and waits until its ports are closed.
kill_node() {
  kill -KILL "$(node_field "$1" pid)"
  eventually exits 7 curl -s "http://$(node_field "$1" admin)/healthz"
}

start_node() {
  ridgeline node ".ridgeline/nodes/$1/node.toml" &
}

# Runs nginx as one process, with this in its `http` block. A page that calls it needs the feature `program-tests`.
start_nginx() {
  mkdir nginx
  {
    echo "daemon off; master_process off; pid pid; events {} http { access_log off;"
    printf '%s_temp_path temporary;\n' client_body proxy fastcgi uwsgi scgi
    echo "$1 }"
  } >nginx/nginx.conf
  /usr/sbin/nginx -e stderr -p "$PWD/nginx" -c nginx.conf &
}

# Checks which release game/ holds.
has_installed() {
  [ "$(ridgeline installed game --json | field release)" = "$1" ]
}

# Does what the README does, and then changes the build. Sets KEY_ID and EDGE.
ship_first_release() {
  KEY_ID=$(ridgeline publisher add studio --json | field key_id)
  EDGE=$(field http <.ridgeline/cluster.json | tail -n 1)
  export KEY_ID EDGE
  ridgeline publish build/ /studio/game-1 --channel /studio/stable --game fern
  ridgeline update /studio/stable game/
  echo "a patch" >>build/maps/harbor.pak
}

for file in game.exe engine.dll settings.ini maps/harbor.pak voice/{en,fr}/lines.pak textures/hd/rock.pak; do
  mkdir -p "$(dirname "build/$file")"
  head -c 100000 /dev/urandom >"build/$file"
done

ridgeline up &
eventually test -e .ridgeline/cluster.json
set -x
