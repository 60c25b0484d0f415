"""Real QEMU and libvirt, and the programs that start a guest under them."""
