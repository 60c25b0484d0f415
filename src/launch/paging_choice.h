// The one place that decides whether a guest's RAM is paged. Both launchers ask it. The host daemon
// only applies an operator's opt-out, and looks up the one fact that a choice may hang on. The
// library only guards against what nobody has foreseen.
//
// A paged guest must not have VMX or SVM, since the processor writes to a nested guest's control
// pages without a fault. So the feature is taken out of `-cpu`, where QEMU and its manager see
// that. A running guest must never lose it, so in doubt a guest is not paged.
#pragma once

#include "launch/protocol.h"
#include "launch/qemu_command.h"

namespace tierswap::launch {

// How much the guest's owner wants it paged.
enum class Wish : uint8_t {
  none,     // tierswap-qemu stands in for the host's QEMU.
  named,    // A domain names tierswap-qemu. It boots paged or not at all, but resumes in any case.
  insists,  // `tierswap run`, which never runs a guest unpaged.
};

// What the host daemon must confirm.
enum class Condition : uint8_t {
  none,
  source_is_paged,     // So the running guest lacks the feature, which `-cpu` does not show.
  libvirt_is_lenient,  // With check='full', it would end a guest that lacks the feature.
};

struct PagingChoice {
  std::string why_unpaged{};  // If this is set, nothing else is.
  Condition condition = Condition::none;
  std::vector<std::string> features{};  // The guest is paged only without these.
  std::string withheld_feature{};       // See attach/preload/former_processor.h.
};

// "vmx", "svm" or neither, as this machine's KVM offers. Both if it does not say.
std::vector<std::string> nesting_features_of_kvm();

// It asks no daemon, so a guest that it leaves unpaged starts while that is down. It fails for a
// guest that may run neither way.
Result<PagingChoice> choose_paging(const QemuCommand& command, Wish wish,
                                   const std::vector<std::string>& offered_features);

// Adds the choice's condition to the request for the guest's VM.
void add_condition(const PagingChoice& choice, const QemuCommand& command, pb::GuestStart& start);

// The choice that stands once the host has given this answer.
Result<PagingChoice> confirm(PagingChoice choice, Wish wish, const Vm& answer);

// For a guest that is paged after all. It also changes this process's environment.
void adapt_processor(const PagingChoice& choice, QemuCommand& command);

}  // namespace tierswap::launch
