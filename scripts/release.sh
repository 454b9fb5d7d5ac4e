#!/usr/bin/env bash
# Builds release archives and their checksums.
#
# Usage: scripts/release.sh VERSION [OS/ARCH...]
# OUTPUT_DIRECTORY overrides dist/.
set -euo pipefail

version=${1:?usage: scripts/release.sh VERSION [OS/ARCH...]}
shift
platforms=("$@")
((${#platforms[@]})) || platforms=(linux/amd64 linux/arm64 darwin/arm64)

repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${OUTPUT_DIRECTORY:=$repository/dist}"
output_directory=$(cd "$OUTPUT_DIRECTORY" && pwd)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

cd "$repository"
for platform in "${platforms[@]}"; do
  name=epochstore-$version-${platform/\//-}
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
    go build -trimpath -ldflags "-X github.com/epochstore/epochstore/internal/release.name=$version" -o "$staging_directory/$name/epochstore" ./cmd/epochstore
  cp -R README.md CHANGELOG.md docs deploy "$staging_directory/$name/"
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  echo "$output_directory/$name.tar.gz"
done
cd "$output_directory"
sha256sum "epochstore-$version"-*.tar.gz >"epochstore-$version.sha256"
