// Makes the ioctls by which QEMU drives a host's devices that pin nothing. They go to /dev/null,
// which knows none, so only a refusal gives another error than ENOTTY. It prints each such one.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/cdrom.h>
#include <linux/fuse.h>
#include <linux/hidraw.h>
#include <linux/ppdev.h>
#include <linux/soundcard.h>
#include <linux/vduse.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#define TRY(request) try_both_ways(request, #request)

static void try_both_ways(unsigned long request, const char* name) {
  const int fd = open("/dev/null", O_RDWR);
  if (ioctl(fd, request, NULL) != -1 || errno != ENOTTY ||
      syscall(SYS_ioctl, fd, request, NULL, 0L, 0L) != -1 || errno != ENOTTY)
    puts(name);
  close(fd);
}

int main(void) {
  TRY(CDROMEJECT);
  TRY(CDROMCLOSETRAY);
  TRY(PPSETMODE);
  TRY(PPCLAIM);
  TRY(PPDATADIR);
  TRY(HIDIOCGRDESCSIZE);
  TRY(HIDIOCGRDESC);
  TRY(SNDCTL_DSP_SETFRAGMENT);
  TRY(OSS_GETVERSION);
  TRY(_IO(0xa4, 4));  // SGX_IOC_VEPC_REMOVE_ALL.
  TRY(FUSE_DEV_IOC_CLONE);
  TRY(VDUSE_CREATE_DEV);
  TRY(VDUSE_VQ_INJECT_IRQ);
  // These pin.
  TRY(CDROMREADAUDIO);
  TRY(VDUSE_IOTLB_REG_UMEM);
}
