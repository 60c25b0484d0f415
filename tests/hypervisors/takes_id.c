// Stands in for Proxmox's QEMU, which has the option -id. Proxmox gives that first.
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc > 2 && strcmp(argv[1], "-id") == 0) {
    argv[2] = argv[0];
    argv += 2;
  }
  return execv("/usr/bin/qemu-system-x86_64", argv);
}
