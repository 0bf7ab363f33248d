#!/usr/bin/env bash
# Fetches two successive builds of a real game or program, for the publishing benchmarks.
#
#   benches/builds.sh FOLDER NAME...     makes FOLDER/NAME-old and FOLDER/NAME-new
#
# A NAME is `blender`, for PyPI's Windows wheels, or a package of Debian 12 and 13, such as widelands-data or 0ad-data.
set -euo pipefail
mkdir -p "$1"
cd "$1"
scratch=$(mktemp -d -p "$PWD")
trap 'rm -rf "$scratch"' EXIT

wheel() {
  pip download -q --no-deps --only-binary :all: --platform win_amd64 --python-version 3.11 -d "$scratch/$1" "bpy==$2"
  python3 -m zipfile -e "$scratch/$1"/*.whl "$1"
}

package() {
  local lists=$scratch/$1
  mkdir -p "$lists/partial"
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian $3 main" >"$lists.list"
  local apt=(apt-get -qq -o "Dir::Etc::SourceList=$lists.list" -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$lists"
    -o "Dir::Cache=$lists" -o APT::Sandbox::User="$(id -un)")
  "${apt[@]}" update
  (cd "$lists" && "${apt[@]}" download "$2")
  dpkg-deb -x "$lists"/*.deb "$1"
  # They lead to other packages.
  find "$1" -type l -delete
}

jobs=()
for name in "${@:2}"; do
  if [ "$name" = blender ]; then
    wheel "$name-old" 4.5.14 & jobs+=($!)
    wheel "$name-new" 4.5.15 & jobs+=($!)
  else
    package "$name-old" "$name" bookworm & jobs+=($!)
    package "$name-new" "$name" trixie & jobs+=($!)
  fi
done
for job in "${jobs[@]}"; do wait "$job"; done
