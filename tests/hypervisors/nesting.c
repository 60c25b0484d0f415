// Asks KVM about nested guests as QEMU does. It is C, since C++ can give these requests other numbers.
// A seccomp filter stands in for a KVM that offers nesting, so this needs none.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <linux/filter.h>
#include <linux/kvm.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <ucontext.h>

enum { FAKE_KVM = 9999, RAM_BYTES = 32 << 20, VMX = 1 << 5, SVM = 1 << 2 };

static const struct kvm_cpuid_entry2 every_feature[] = {{.function = 1, .ecx = ~0U}, {.function = 0x80000001, .ecx = ~0U}};

static void answer_as_kvm(int signal, siginfo_t* info, void* context) {
  greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  struct kvm_cpuid2* cpuid = (struct kvm_cpuid2*)registers[REG_RDX];
  if ((unsigned)registers[REG_RSI] == KVM_GET_SUPPORTED_CPUID) {
    cpuid->nent = 2;
    memcpy(cpuid->entries, every_feature, sizeof every_feature);
  }
  registers[REG_RAX] = 0;
}

static void stand_in_for_kvm(void) {
  struct sock_filter code[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ioctl, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, FAKE_KVM, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  assert(sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = answer_as_kvm, .sa_flags = SA_SIGINFO}, NULL) == 0);
  assert(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  assert(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof code / sizeof *code, code}) == 0);
}

int main(void) {
  void* ram = mmap64(NULL, RAM_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  assert(mmap64(ram, RAM_BYTES, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
  stand_in_for_kvm();

  struct kvm_cpuid2* cpuid = calloc(1, sizeof *cpuid + sizeof every_feature);
  cpuid->nent = 2;
  assert(ioctl(FAKE_KVM, KVM_GET_SUPPORTED_CPUID, cpuid) == 0);
  assert(cpuid->entries[0].ecx == ~VMX && cpuid->entries[1].ecx == ~SVM);
  assert(ioctl(FAKE_KVM, KVM_SET_CPUID2, cpuid) == 0);

  for (int leaf = 0; leaf < 2; ++leaf) {
    const struct kvm_cpuid_entry2 offered = cpuid->entries[leaf];
    cpuid->entries[leaf] = every_feature[leaf];
    assert(ioctl(FAKE_KVM, KVM_SET_CPUID2, cpuid) == -1 && errno == EPERM);
    cpuid->entries[leaf] = offered;
  }
}
