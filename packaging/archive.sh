#!/usr/bin/env bash
# Builds the release archives, for this Linux machine and for Windows, and prints their paths.
# It needs zip, and the Windows toolchain of docs/guides/launcher.md.
# Usage: packaging/archive.sh [FOLDER]   (default: target/dist)
set -euo pipefail

repo=$(cd "$(dirname "$0")/.." && pwd)
out=$(realpath -m "${1:-$repo/target/dist}")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$repo"
mkdir -p "$out"

# A folder of its own, so that target/release keeps the program with the lab.
export CARGO_TARGET_DIR=$repo/target/archive
built=$CARGO_TARGET_DIR/release
options=(--quiet --locked --release --no-default-features -p ridgeline)

# A server's program holds no attackers. For `ridgeline demo` it runs this one, which does.
cargo build "${options[@]}" --features demo
cp "$built/ridgeline" "$work/ridgeline-demo"
cargo build "${options[@]}" -p ridgeline-ffi
.ci/cargo-windows build "${options[@]}" -p ridgeline-ffi
version=$("$built/ridgeline" --version | cut -d' ' -f2)

# Starts the archive for a target, in the folder $top, with what every archive holds.
begin() {
  name=ridgeline-$version-$1
  top=$work/$name
  mkdir -p "$top"/{completions,lib}
  cp -r README.md CHANGELOG.md SECURITY.md LICENSE* docs journal crates/player/ffi/{examples,include} "$top"
}

finish() {
  (cd "$out" && sha256sum "$1" >"$1.sha256")
  echo "$out/$1"
}

begin "$(rustc --print host-tuple)"
cp "$built/ridgeline" "$work/ridgeline-demo" "$top"
cp "$built/libridgeline_ffi.so" "$top/lib"
"$built/ridgeline" completions bash >"$top/completions/ridgeline.bash"
"$built/ridgeline" completions zsh >"$top/completions/_ridgeline"
"$built/ridgeline" completions fish >"$top/completions/ridgeline.fish"
mkdir "$top/packaging"
cp packaging/{ridgeline*,alerts.yml,layout.toml} "$top/packaging"
tar --create --gzip --sort=name --owner=0 --group=0 --file "$out/$name.tar.gz" -C "$work" "$name"
finish "$name.tar.gz"

windows=x86_64-pc-windows-gnu
begin $windows
cp "$CARGO_TARGET_DIR/$windows/release/ridgeline.exe" "$top"
cp "$CARGO_TARGET_DIR/$windows"/release/{ridgeline_ffi.dll,libridgeline_ffi.dll.a} "$top/lib"
"$built/ridgeline" completions powershell >"$top/completions/ridgeline.ps1"
(cd "$work" && zip --quiet --recurse-paths "$name.zip" "$name" && mv "$name.zip" "$out")
finish "$name.zip"
