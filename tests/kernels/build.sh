#!/bin/bash
# build.sh PACKAGE BUSYBOX FOLDER puts into FOLDER the `vmlinuz` that one of Debian's metapackages
# names, and an `initrd` for it. Nothing is installed on this machine.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
package=$1 busybox=$(realpath "$2")
mkdir -p "$3"
cd "$3"
work=$(mktemp -d -p "$PWD")
trap 'rm -rf "$work"' EXIT

image=$(apt-cache depends "$package" | sed -n 's/^ *Depends: \(linux-image-.*\)/\1/p')
(cd "$work" && apt-get -q -o APT::Sandbox::User="$(id -un)" download "${image:?run apt-get update first}")
dpkg-deb -x "$work"/*.deb "$work/debian"
release=${image#linux-image-}
cp "$work/debian/boot/vmlinuz-$release" vmlinuz

# The modules are numbered in the order in which `init` must load them.
mkdir -p "$work/root/modules"
cp "$here/init" "$busybox" "$work/root"
/sbin/depmod --basedir "$work/debian" "$release"
/sbin/modprobe --dirname "$work/debian" --set-version "$release" --config /dev/null --show-depends --all \
  virtio_pci virtio_blk 9pnet_virtio 9p crc32c_generic ext4 kvm_amd loop raid0 raid1 dm_mod \
  nvme virtio_scsi sd_mod sg |
  awk '$1 == "insmod" && !seen[$2]++ { print 100 + NR, $2 }' |
  while read -r number module; do
    xzcat --force "$module" >"$work/root/modules/$number-$(basename "$module" .xz)"
  done
(cd "$work/root" && find . | ./busybox cpio -o -H newc 2>/dev/null) >"$work/initrd"
mv "$work/initrd" initrd
