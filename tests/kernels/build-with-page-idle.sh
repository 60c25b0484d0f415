#!/bin/bash
# build-with-page-idle.sh BUSYBOX FOLDER compiles a small kernel with idle page tracking, which none of
# Debian's has, from Debian's source. It puts `vmlinuz` and an `initrd` into FOLDER, and installs nothing.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
busybox=$(realpath "$1")
mkdir -p "$2"
cd "$2"
work=$(mktemp -d -p "$PWD")
trap 'rm -rf "$work"' EXIT

(cd "$work" && apt-get -q -o APT::Sandbox::User="$(id -un)" download linux-source-6.12)
dpkg-deb -x "$work"/*.deb "$work/debian"
tar -C "$work" -xf "$work"/debian/usr/src/linux-source-6.12.tar.xz
make -s -C "$work/linux-source-6.12" KCONFIG_ALLCONFIG="$here/page_idle.config" alldefconfig
make -s -C "$work/linux-source-6.12" -j"$(nproc)" bzImage
cp "$work/linux-source-6.12/arch/x86/boot/bzImage" vmlinuz

mkdir "$work/root"
cp "$here/init" "$busybox" "$work/root"
(cd "$work/root" && find . | ./busybox cpio -o -H newc 2>/dev/null) >"$work/initrd"
mv "$work/initrd" initrd
