#include "model/evaluation.h"

#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "base/size.h"
#include "bench/workload.h"
#include "format/packed_page.h"

namespace tierswap {
namespace {

void in_parallel(size_t count, auto work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads(std::clamp(std::thread::hardware_concurrency(), 1U, 8U));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next++; index < count; index = next++) work(index);
    });
  }
}

// Each guest has a policy of its own, as a policy belongs to one thread.
PagedGuest run_guest(const GuestSpec& guest, const std::string& policy_name, Tracking tracking,
                     Duration end) {
  const AccessSchedule schedule = schedule_of(guest.replay, guest.group->resident / kPageSize, end);
  const std::unique_ptr<Policy> policy = make_policy(policy_name);
  PagedGuest paged{
      policy ? page_guest(schedule, *policy, tracking) : page_guest_optimally(schedule),
      schedule.pages};
  for (size_t page = 0; page < std::min<size_t>(guest.sample->size(), 512); ++page) {
    paged.packed_bytes.push_back(
        std::max<uint32_t>(pack(guest.sample->page(page)).bytes.size(), 1));
  }
  return paged;
}

// One score for each guest.
std::vector<Score> run_hosts(const Scenario& scenario, const std::vector<GuestSpec>& guests,
                             const std::string& policy_name, Tracking tracking) {
  std::vector<PagedGuest> paged(guests.size());
  in_parallel(guests.size(), [&](size_t index) {
    paged[index] = run_guest(guests[index], policy_name, tracking, scenario.duration);
  });
  std::vector<Score> scores(guests.size());
  in_parallel(scenario.cluster.hosts, [&](size_t host) {
    std::vector<PagedGuest> here;
    for (const GuestSpec& guest : guests) {
      if (guest.host == host) here.push_back(std::move(paged[guest.index]));
    }
    const auto results = run_host(here, {scenario.cluster.host_dram, scenario.cluster.host_nvm},
                                  make_policy(policy_name).get(), scenario.warmup);
    for (auto result = results.begin(); const GuestSpec& guest : guests) {
      if (guest.host == host) scores[guest.index] = *result++;
    }
  });
  return scores;
}

Evaluation evaluate_one(const Scenario& scenario, const std::vector<GuestSpec>& guests,
                        const std::string& policy_name, Tracking tracking) {
  const std::vector<Score> scores = run_hosts(scenario, guests, policy_name, tracking);
  Evaluation result{.policy = policy_name, .groups = std::vector<Score>(scenario.groups.size())};
  for (const GuestSpec& guest : guests) {
    const Score& score = scores[guest.index];
    result.total += score;
    result.groups[guest.group_index] += score;
  }
  return result;
}

std::string describe_groups(const Scenario& scenario, const std::vector<Evaluation>& evaluations) {
  std::string text = fmt::format("\n{:<26}", "faults by group");
  for (const Evaluation& one : evaluations) text += fmt::format(" {:>10}", one.policy);
  for (size_t index = 0; index < scenario.groups.size(); ++index) {
    const GuestGroup& group = scenario.groups[index];
    const std::string trace = group.trace.stem().stem();
    text += fmt::format("\n{:<26}", fmt::format("{} {} at {}", index, trace, group.speed));
    for (const Evaluation& one : evaluations)
      text += fmt::format(" {:>10}", one.groups[index].faults());
  }
  return text + '\n';
}

}  // namespace

Result<std::vector<Evaluation>> evaluate(const Scenario& scenario,
                                         const std::vector<std::string>& policies,
                                         Tracking tracking) {
  for (const std::string& name : policies) {
    if (name == kOptimum || make_policy(name)) continue;
    return fail(Code::invalid, fmt::format("no policy is called {}; use {}, or {}", name,
                                           policy_names(), kOptimum));
  }
  const auto workload = Workload::load(scenario);
  if (!workload) return fail(workload);
  std::vector<Evaluation> evaluations;
  evaluations.reserve(policies.size());
  for (const std::string& name : policies) {
    evaluations.push_back(evaluate_one(scenario, workload->guests(), name, tracking));
  }
  return evaluations;
}

std::string describe(const Scenario& scenario, const std::vector<Evaluation>& evaluations) {
  std::string text = fmt::format(
      "{}, on a model. Faults after the warm-up, by where the page came from:\n\n"
      "policy        faults     zeros      dram     local      pool     minor prefetched      used"
      "    written\n",
      scenario.name);
  for (const auto& [policy, total, groups] : evaluations) {
    text += fmt::format("{:<10} {:>9} {:>9} {:>9} {:>9} {:>9} {:>9} {:>10} {:>9} {:>10}\n", policy,
                        total.faults(), total.first_touches, total.demanded[0], total.demanded[1],
                        total.demanded[2], total.minor_faults, total.prefetched,
                        total.prefetches_used, format_size(total.written_bytes));
  }
  return text + describe_groups(scenario, evaluations);
}

}  // namespace tierswap
