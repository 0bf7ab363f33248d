#!/usr/bin/env bash
# Builds the release archive, without the lab, and prints its path.
# Usage: packaging/archive.sh [FOLDER]   (default: target/dist)
set -euo pipefail

repo=$(cd "$(dirname "$0")/.." && pwd)
out=$(realpath -m "${1:-$repo/target/dist}")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

cargo install --quiet --locked --no-default-features --no-track --path "$repo" --root "$work"
version=$("$work/bin/ridgeline" --version | cut -d' ' -f2)
name=ridgeline-$version-$(rustc --print host-tuple)
top=$work/$name

mkdir -p "$out" "$top/completions" "$top/packaging"
cp "$work/bin/ridgeline" "$top"
"$top/ridgeline" completions bash >"$top/completions/ridgeline.bash"
"$top/ridgeline" completions zsh >"$top/completions/_ridgeline"
"$top/ridgeline" completions fish >"$top/completions/ridgeline.fish"
cp "$repo"/packaging/{ridgeline*,alerts.yml,layout.toml} "$top/packaging"
cp -r "$repo"/{README.md,LICENSE*,docs} "$top"

tar --create --gzip --sort=name --owner=0 --group=0 --file "$out/$name.tar.gz" -C "$work" "$name"
(cd "$out" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$out/$name.tar.gz"
