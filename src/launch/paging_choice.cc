#include "launch/paging_choice.h"

#include <fmt/format.h>

#include <fstream>

namespace tierswap::launch {
namespace {

// A longer name might not fit into the request.
constexpr size_t kLongestDomainName = 100;

// Nothing if the guest keeps the feature, and so is not paged.
std::optional<Condition> condition_to_remove(Nesting nesting, const QemuCommand& command,
                                             Wish wish) {
  if (nesting == Nesting::demanded && wish == Wish::none) return std::nullopt;
  if (command.start().resumes()) {
    // libvirt has recorded a model's features as the guest has them.
    if (nesting == Nesting::in_a_model || !command.is_incoming()) return std::nullopt;
    return Condition::source_is_paged;
  }
  if (nesting == Nesting::as_the_host || command.starter() != Starter::libvirt)
    return Condition::none;
  const size_t length = command.guest_name().value_or("").size();
  if (length == 0 || length > kLongestDomainName) return std::nullopt;
  return Condition::libvirt_is_lenient;
}

Result<PagingChoice> keep_nesting(const std::vector<std::string>& features, Wish wish) {
  if (wish != Wish::insists) return PagingChoice{.why_unpaged = kWhyNestingIsUnpaged};
  return fail(Code::invalid,
              fmt::format("this guest may have nested virtualization, which paged RAM would take "
                          "from it. If it has been paged since it booted, name its source with "
                          "--from, or add `,-{}` to -cpu. Otherwise run QEMU without tierswap",
                          fmt::join(features, ",-")));
}

}  // namespace

std::vector<std::string> nesting_features_of_kvm() {
#if defined(__x86_64__)
  for (const auto& [maker, feature] : {std::pair{"intel", "vmx"}, std::pair{"amd", "svm"}}) {
    const int set = std::ifstream(fmt::format("/sys/module/kvm_{}/parameters/nested", maker)).get();
    if (set == 'N' || set == '0') return {};
    if (set != EOF) return {feature};
  }
  return {"vmx", "svm"};
#else
  return {};
#endif
}

Result<PagingChoice> choose_paging(const QemuCommand& command, Wish wish,
                                   const std::vector<std::string>& offered_features) {
  if (wish == Wish::none) {
    if (const std::optional<std::string> why = command.why_left_unpaged())
      return PagingChoice{.why_unpaged = *why};
  }
  if (const Result<> safe = command.check_pageable(); !safe) {
    if (wish == Wish::insists || !command.start().resumes()) return fail(safe);
    return PagingChoice{.why_unpaged = safe.error().message};
  }
  PagingChoice choice;
  for (const std::string& feature : offered_features) {
    const Nesting nesting = command.nesting(feature);
    if (nesting == Nesting::withheld) choice.withheld_feature = feature;
    if (nesting == Nesting::none || nesting == Nesting::withheld) continue;
    choice.features.push_back(feature);
    const std::optional<Condition> condition = condition_to_remove(nesting, command, wish);
    if (!condition) return keep_nesting(offered_features, wish);
    choice.condition = std::max(choice.condition, *condition);
  }
  return choice;
}

void add_condition(const PagingChoice& choice, const QemuCommand& command, pb::GuestStart& start) {
  start.set_may_nest(choice.condition == Condition::source_is_paged);
  if (choice.condition == Condition::libvirt_is_lenient)
    start.set_domain(command.guest_name().value_or(""));
}

Result<PagingChoice> confirm(PagingChoice choice, Wish wish, const Vm& answer) {
  if (!answer.why_unpaged.empty() && wish != Wish::insists)
    return PagingChoice{.why_unpaged = answer.why_unpaged};
  if (choice.condition == Condition::none || answer.meets_condition) return choice;
  return keep_nesting(choice.features, wish);
}

// QEMU drops the features that depend on one that is removed, and libvirt records that.
void adapt_processor(const PagingChoice& choice, QemuCommand& command) {
  for (const std::string& feature : choice.features) command.add_cpu_flag("-" + feature);
  if (choice.withheld_feature.empty()) return;
  command.add_cpu_flag("+" + choice.withheld_feature);
  ::setenv(preload::kWithheldFeature, choice.withheld_feature.c_str(), 1);
}

}  // namespace tierswap::launch
