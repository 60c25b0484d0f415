#!/bin/bash
# Makes a small Linux guest in the folder $1: Debian's own cloud kernel as `vmlinuz`, and `initrd`
# with busybox, the virtio drivers and churn. Nothing is installed on this machine.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
mkdir -p "$1"
cd "$1"
exec 9<. && flock 9  # Tests that run side by side may each ask for it.
work=$(mktemp -d -p .)
trap 'rm -rf "$work"' EXIT

if ! compgen -G 'linux-image-*.deb' >/dev/null || ! compgen -G 'busybox-static*.deb' >/dev/null; then
  kernel=$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends: linux-image/ { print $2; exit }')
  apt-get -q -o APT::Sandbox::User="$(id -un)" download "${kernel:?run apt-get update first}" busybox-static
fi
for package in *.deb; do dpkg-deb -x "$package" "$work/debian"; done

root=$work/root
mkdir -p "$root"/{bin,dev,proc,sys,modules}
cp "$here/init" "$root"
find "$work/debian" -type f -path '*/bin/busybox' -exec cp {} "$root/bin" \;
find "$work/debian" -name 'virtio*.ko.xz' -exec unxz {} +  # As Debian 13 has them.
find "$work/debian" -name 'virtio*.ko' -exec cp {} "$root/modules" \;
clang++-19 -std=c++23 -O2 -Wall -Wextra -Werror -static -s "$here/churn.cc" -o "$root/bin/churn"

cp "$work"/debian/boot/vmlinuz-* vmlinuz
cp "$root/bin/busybox" busybox  # For tests that add to the initrd.
(cd "$root" && find . | bin/busybox cpio -o -H newc 2>/dev/null) >"$work/initrd"
mv "$work/initrd" initrd
