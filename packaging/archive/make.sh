#!/usr/bin/env bash
# Makes the archive for other distributions. Usage: make.sh BUILD [FOLDER]
# It writes chainwitness-VERSION-x86_64.tar.gz into FOLDER, or else BUILD, and prints that path.
set -euo pipefail

packaging=$(realpath "$(dirname "$0")/..")
build=$(realpath "$1")
version=$("$build/chainwitness" --version | cut -d' ' -f2)
name=chainwitness-$version
archive=$(realpath "${2:-$build}")/$name-x86_64.tar.gz
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
root=$stage/$name
licences=$root/share/licences
umask 022

install -D --strip "$build/chainwitness-launcher" "$root/bin/chainwitness"
install -D --strip "$build/chainwitness" "$root/libexec/chainwitness"
install -Dm644 -t "$root/share/chainwitness" "$packaging"/{alerts.yml,fleet.toml}
install -Dm644 "$packaging/sysusers.conf" "$root/share/sysusers.d/chainwitness.conf"
install -d "$root/share/systemd"
for unit in "$packaging"/*.service; do
  sed 's|/usr/|/opt/chainwitness/|' "$unit" >"$root/share/systemd/${unit##*/}"
done
cmake -DCMAKE_INSTALL_PREFIX="$root" -P "$packaging/install_manual.cmake" >/dev/null

# Debian may list a file under /lib or under /usr/lib.
package_of() {
  local file
  file=$(realpath "$1")
  { dpkg-query --search "$file" 2>/dev/null || dpkg-query --search "${file#/usr}"; } | cut -d: -f1
}

# Of these it has only compiled code, and no library.
packages=(libboost1.81-dev libbpf-dev libcli11-dev libipsec-mb-dev nlohmann-json3-dev)
needed=$(env -u LD_PRELOAD -u LD_LIBRARY_PATH ldd "$build/chainwitness" | grep -o '/[^ ]*')
for library in $needed; do
  install -D -t "$root/lib" "$library"
  packages+=("$(package_of "$library")")
done
ln -s ld-linux-x86-64.so.2 "$root/lib/chainwitness"

for package in "${packages[@]}"; do
  install -Dm644 "/usr/share/doc/$package/copyright" "$licences/$package"
done
cp -rL /usr/share/common-licenses "$licences"
{
  echo "These Debian packages are here unchanged, in lib/ or compiled in. Each has a file of its licences beside this one,"
  echo "in which /usr/share/common-licenses stands for the folder common-licenses. Their sources are at"
  echo "https://snapshot.debian.org/package/SOURCE/VERSION/. Any library in lib/ may be replaced."
  echo
  echo "PACKAGE SOURCE VERSION"
  dpkg-query --show --showformat '${Package} ${source:Package} ${source:Version}\n' "${packages[@]}" | sort -u
} >"$licences/README"

tar -C "$stage" --sort=name --owner=0 --group=0 --numeric-owner -czf "$archive" "$name"
echo "$archive"
