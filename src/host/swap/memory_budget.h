// The DRAM that a shard's paged guests and its DRAM tier share: the sum of their entitlements, or
// the host's DRAM or the operator's cap if that is less. With Sharing::machine it also rises by
// what the machine can lend, and falls by what the machine lacks. It asks the balancer for targets,
// and carries them out. The shard owns it, and only its loop may use it.
//
// Invariant: the users and the absentees never hold more than the budget in force. A limit is
// raised only with frames that another user has really given up. A higher budget comes into force
// before any of it is granted. A lower one, as when a lender exits, comes into force once the users
// are within it, and nobody grows meanwhile.
//
// The users within an Enclosure are likewise kept within its room, as far as their minimums allow.
// While a reading of the machine or of an enclosure fails or is incomplete, nothing new is lent.
#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <map>
#include <set>

#include "base/result.h"
#include "format/status.pb.h"
#include "host/placement/balancer.h"
#include "host/swap/burst_meter.h"
#include "host/swap/enclosure.h"
#include "host/swap/machine_memory.h"
#include "io/signal.h"

namespace tierswap {

// What paged guests may borrow. Each allows what those before it do.
enum class Sharing : uint8_t {
  none,       // Each is held to its entitlement.
  dram_tier,  // They may take over most of the DRAM tier's memory.
  all,        // They also lend to each other.
  machine,    // They also borrow what the machine does not use.
};

class MemoryBudget {
 public:
  class User {
   public:
    virtual ~User() = default;

    virtual bool is_guest() const = 0;
    // Sets the fields that an operator controls.
    virtual void describe(MemoryShare& share) const = 0;
    // Sets the measured fields but for the limit.
    virtual void measure(MemoryShare& share, Duration elapsed) = 0;
    virtual int64_t held() const = 0;
    // The most that it holds or may take, in pages.
    virtual int64_t limit() const = 0;
    // A higher limit takes effect at once, and a lower one as the user finds frames to give up.
    virtual void move_limit_to(int64_t pages) = 0;
  };

  // A user's place in the budget, for as long as this lives.
  class Membership {
   public:
    // A new user has a limit of zero. One that returns after a restart has its last limit.
    Membership(MemoryBudget& budget, User& user, bool returns, EnclosureFinder finder = {});
    Membership(const Membership&) = delete;
    ~Membership();

    // Call it after a change to what describe() says, or to its enclosures.
    void update();
    // The user is about to hold up to this much beyond its limit. The published budget covers it.
    void set_overdraft(int64_t pages);
    bool is_enclosed() const { return !enclosures_.empty(); }
    // Its part of the memory that nobody holds or has been promised, whatever the sharing.
    int64_t unclaimed_pages() const;

   private:
    friend class MemoryBudget;
    void note(const Result<std::vector<Enclosure>>& found);
    Task<> follow_enclosures();

    MemoryBudget& budget_;
    User& user_;
    MemoryShare share_;
    int64_t entitlement_ = 0;  // At the last update. The share's may have been scaled.
    int64_t overdraft_ = 0;
    int64_t wanted_vacant_ = 0;  // At the last measurement.
    EnclosureFinder finder_;
    std::set<std::string> enclosures_;
    bool knows_enclosures_ = true;  // The last reading was complete.
    Scope tasks_;
  };

  class Reservation;

  // Stands for a guest that may be alive but is no member, such as one that outlived the last
  // daemon. It may hold frames that it borrowed, so while any is absent, the members get no more
  // than they had between them. If it stays away, and the limit of each such guest is known, they
  // get as much of their entitlements as the host has room for, and in any case their minimums.
  class Absentee {
   public:
    explicit Absentee(MemoryBudget& budget) : budget_(budget) { ++budget_.absentees_; }
    Absentee(Reservation& its_own, int64_t limit);
    Absentee(const Absentee&) = delete;
    ~Absentee();

   private:
    MemoryBudget& budget_;
    const Reservation* reservation_ = nullptr;
  };

  // A guest's minimum, set aside from its admission until it has exited. That is longer than its
  // Membership lasts, so guests that start together or attach again cannot be promised the same
  // DRAM.
  class Reservation {
   public:
    Reservation(MemoryBudget& budget, std::string guest)
        : budget_(budget), guest_(std::move(guest)) {
      budget_.reservations_.insert(this);
    }
    Reservation(const Reservation&) = delete;
    ~Reservation() { budget_.reservations_.erase(this); }

    // Whether it may become this large. It is `unreachable` while that may depend on guests that
    // are about to attach again.
    Result<> check(int64_t pages) const;
    // The same for its guest's enclosures, in which it counts from then on. Loans there are no
    // obstacle, since they are called in.
    Result<> check_within(const Result<std::vector<Enclosure>>& enclosures, int64_t pages);
    void set(int64_t pages);
    bool is_set() const { return pages_ > 0; }
    void note_guest_left();  // It may have exited, and a namesake may soon take its place.
    // For a guest whose start began then, and may since have waited. It may have what it has just
    // had, what those others have just had, and so many pages more.
    void inherit(Time began, std::vector<std::string> others, int64_t more);

   private:
    friend class Absentee;
    friend class MemoryBudget;
    bool has_just_had(int64_t pages) const;

    MemoryBudget& budget_;
    std::string guest_;
    int64_t pages_ = 0;
    std::set<std::string> enclosures_;
  };

  // Guests outlive the daemon, so the budget in force must too. `in_force_bytes` is the last one
  // that an earlier daemon passed to `save`, which may be empty. Sharing::machine needs a reader.
  MemoryBudget(Loop& loop, Sharing sharing, uint64_t in_force_bytes = 0,
               std::function<void(uint64_t bytes)> save = {}, MachineReader reader = {});

  Sharing sharing() const { return sharing_; }
  // Zero lifts the cap. The users' minimums hold even if they add up to more.
  void set_cap(uint64_t pages);
  void set_dram(uint64_t pages);  // What the machine has for them. Call it before any guest joins.
  // It says how many more pages the tiers could take now. Loans from the machine grow no further,
  // since only the tiers can repay them. Quotas always have room for what exceeds an entitlement.
  void set_swap_room(std::function<int64_t()> pages) { swap_room_ = std::move(pages); }
  pb::MemoryBudgetStatus status(double stall_target);
  // Whether the members cannot have their entitlements beside guests that have stayed away.
  bool lacks_what_absentees_hold() const;

 private:
  // What some members could hold between them at the last reading, without loans and with them.
  struct Room {
    int64_t at_most(int64_t entitlements) const {
      return std::min(for_entitlements, std::max(entitlements, for_loans));
    }

    int64_t for_entitlements;
    int64_t for_loans;
  };

  enum class Asker : uint8_t { newcomer, running_guest };

  static MemoryShare described(const Membership& member);
  int64_t sum_of(int64_t MemoryShare::* field) const;
  int64_t capacity() const;  // Zero if there is no limit.
  // The same, or what the machine has left now if that is less.
  Result<int64_t> present_capacity(Asker asker = Asker::newcomer) const;
  bool lends_machine() const { return sharing_ == Sharing::machine && reader_; }
  int64_t held() const;
  void read_machine();
  int64_t wanted() const;  // What the members would get if they were alone, and had no cap.
  int64_t promised() const;
  int64_t brought_by(int64_t more_entitlement) const;
  void bring(int64_t more_entitlement);
  bool is_early() const;  // Absentees may be about to return.
  std::optional<int64_t> held_by_stopped_guests() const;
  int64_t total() const;  // What the members are to hold between them.
  int64_t granted() const;
  uint64_t published_bytes() const;
  void put_in_force(int64_t pages);
  void update_in_force();
  std::vector<Membership*> within(const std::string& enclosure) const;
  int64_t spoken_for(const Enclosure& enclosure) const;
  int64_t owed_in_enclosures();
  int64_t room_left_for(const Membership& member) const;
  void bound_by_enclosures();
  std::vector<MemoryShare*> describe_all();
  void fit();
  void set_targets(MemoryShares shares, const std::function<void()>& divide);
  void move_limits();
  Task<> balancing_loop();

  Loop& loop_;
  Sharing sharing_;
  int64_t in_force_;
  std::function<void(uint64_t)> save_;
  MachineReader reader_;
  std::optional<Room> machine_;  // There is none while there is no guest.
  BurstMeter burst_;
  std::function<int64_t()> swap_room_;
  int64_t most_loans_ = INT64_MAX;  // At the last reading.
  int64_t cap_ = 0;
  int64_t dram_ = 0;
  std::set<const Reservation*> reservations_;
  // The guests that have left since the cap changed, or a reservation grew beyond what its guest
  // had just had: their own, and when.
  std::map<std::string, std::pair<int64_t, Time>> just_ended_;
  std::list<Membership*> members_;
  uint64_t departures_ = 0;
  // At the last reading of the machine, and when all enclosures were last read for a status.
  int64_t awaited_ = 0;
  int64_t awaited_in_status_ = 0;
  std::map<std::string, Room> rooms_;  // Of the members within each enclosure.
  uint32_t absentees_ = 0;
  std::map<const Reservation*, int64_t> absent_limits_;  // Those that are known.
  int64_t allowance_ = 0;  // The part of the budget that no absentee can be holding.
  Time last_return_;
  Signal changed_;
  Scope tasks_;
};

}  // namespace tierswap
