// The DRAM that a shard's paged guests and its DRAM tier share: the sum of their entitlements, or
// the operator's cap if that is less. It asks the balancer for targets, and carries them out. The
// shard owns it, and only its loop may use it.
//
// A limit is raised only with frames that another user has really given up. So the users never take
// more than the budget. If the budget falls, as when a guest that had lent memory exits, nobody
// grows until the borrowers have shrunk.
#pragma once

#include <list>

#include "format/status.pb.h"
#include "host/placement/balancer.h"
#include "io/signal.h"

namespace tierswap {

// What paged guests may borrow.
enum class Sharing : uint8_t {
  none,       // Each is held to its entitlement.
  dram_tier,  // They may take over most of the DRAM tier's memory.
  all,        // They also lend to each other.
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
    Membership(MemoryBudget& budget, User& user, bool returns);
    Membership(const Membership&) = delete;
    ~Membership();

    // Call it after a change to what describe() says.
    void update();

   private:
    friend class MemoryBudget;
    MemoryBudget& budget_;
    User& user_;
    MemoryShare share_;
    int64_t entitlement_ = 0;  // At the last update. The share's may have been scaled.
  };

  // Stands for a guest that may be alive but is no member, such as one that outlived the last
  // daemon. It may hold frames that it borrowed, so while any is absent, the members get no more
  // than they had between them.
  class Absentee {
   public:
    explicit Absentee(MemoryBudget& budget) : budget_(budget) { ++budget_.absentees_; }
    Absentee(const Absentee&) = delete;
    ~Absentee() { --budget_.absentees_; }

   private:
    MemoryBudget& budget_;
  };

  MemoryBudget(Loop& loop, Sharing sharing) : loop_(loop), sharing_(sharing), changed_(loop) {
    tasks_.spawn(balancing_loop());
  }

  Sharing sharing() const { return sharing_; }
  // Zero lifts the cap. The users' minimums hold even if they add up to more.
  void set_cap(uint64_t pages);
  pb::MemoryBudgetStatus status(double stall_target) const;

 private:
  static MemoryShare described(const Membership& member);
  int64_t total() const;
  std::vector<MemoryShare*> describe_all();
  void fit();
  void move_limits();
  Task<> balancing_loop();

  Loop& loop_;
  Sharing sharing_;
  int64_t cap_ = 0;
  std::list<Membership*> members_;
  uint32_t absentees_ = 0;
  int64_t allowance_ = 0;  // The part of the budget that no absentee can be holding.
  Time last_return_;
  Signal changed_;
  Scope tasks_;
};

}  // namespace tierswap
