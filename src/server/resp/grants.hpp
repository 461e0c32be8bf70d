// Who may take more of a server thread's memory, once it is scarce.
//
// A request that grows piece by piece can hold memory while it waits for more, so such growth is free only up
// to two thirds of the budget. Beyond that it needs a grant, which covers all that the request may yet need.
// So the last third always serves some request to its end. Grants are given in the order asked.
//
// A request that has arrived, or a reply that its socket can take, needs memory only for a moment. So one
// connection at a time may pass the line with such a one.
#pragma once

#include <list>
#include <mutex>

#include "resp/submitter.hpp"

namespace tidecast::resp {

class Grants;

// A read may need more than a thread's whole budget. Threads take turns at that. Any thread.
class Overdraft {
 public:
  // Joins the line if it is not in it. True at its head.
  bool is_turn_of(const Grants& thread);
  void leave(const Grants& thread);

 private:
  std::mutex mutex_;
  std::list<const Grants*> line_;
};

// One connection's grant, or its place in the line for one.
class Grant {
 public:
  // Enough for the largest request or transaction, with its reply.
  static constexpr std::size_t kWholeRequest = std::size_t{4} << 20;

  Grant(Grants& grants, Connection& owner) : grants_(grants), owner_(owner) {}
  Grant(const Grant&) = delete;
  ~Grant();

  // Whether the connection may take that much now. If not, it is in the line.
  bool covers(std::size_t bytes);
  // Call it only if the client will not be waited for. `held` is all that the connection will then hold.
  bool passes(std::size_t held);
  // Once it holds nothing.
  void end_pass();
  void leave_line();
  void release();
  // Releases it because its request has run, or can now run without it.
  void finish();
  std::size_t size() const { return size_; }

 private:
  friend class Grants;

  Grants& grants_;
  Connection& owner_;
  std::size_t size_ = 0;
  std::size_t wanted_ = 0;             // Not zero just while it is in the line.
  std::uint64_t ticket_ = 0;           // Numbers its place in the line.
  std::list<Grant*>::iterator place_;  // In the line, or among the holders.
};

class Grants {
 public:
  Grants(const Memory& memory, const Submitter& submitter, Overdraft& overdraft)
      : memory_(memory), submitter_(submitter), overdraft_(overdraft) {}
  Grants(const Grants&) = delete;
  ~Grants() { overdraft_.leave(*this); }

  // What is in use, and what may be without asking again.
  std::size_t committed() const { return memory_.used() + granted_; }
  bool is_plentiful(std::size_t bytes) const { return memory_.used() + bytes <= free_limit(); }
  bool is_full() const { return !line_.empty() || committed() > memory_.budget(); }
  // Small writes need no grant, and would otherwise take each byte as it came free.
  bool holds_writes_back() const { return is_full() && has_many_writes(); }

  std::size_t waiting() const { return line_.size(); }
  // Whether the head of the line can have its grant. Call it every turn, since it also takes back the grants
  // that are no longer needed.
  bool has_room_for_next();
  Connection& grant_next();
  // Whether a grant has been finished since the last call.
  bool has_progressed() { return std::exchange(has_progressed_, false); }
  // Only other threads keep the head of the line waiting.
  bool waits_for_others() const { return in_overdraft_line_ && !is_overdrawn_; }
  // All that is in use belongs to connections in the line, so waiting frees nothing.
  void on_stalemate() { is_stalemate_ = !line_.empty(); }
  // Hoarders have been found, so more may be among those who are in the line now.
  void suspect_line() { last_suspect_ = tickets_; }
  bool has_suspects() const { return !line_.empty() && line_.front()->ticket_ <= last_suspect_; }

 private:
  friend class Grant;

  std::size_t free_limit() const { return memory_.budget() / 3 * 2; }
  bool has_many_writes() const { return submitter_.bytes_out() > memory_.budget() / 16; }
  bool fits(std::size_t bytes) const { return committed() + bytes <= memory_.budget(); }
  bool is_as_free_as_it_gets(std::size_t wanted) const;

  const Memory& memory_;
  const Submitter& submitter_;
  Overdraft& overdraft_;
  std::list<Grant*> line_;
  std::list<Grant*> holders_;
  const Grant* passing_ = nullptr;
  std::size_t granted_ = 0;
  std::uint64_t tickets_ = 0;
  std::uint64_t last_suspect_ = 0;
  bool in_overdraft_line_ = false;
  bool is_overdrawn_ = false;
  bool is_stalemate_ = false;
  bool has_progressed_ = false;
};

}  // namespace tidecast::resp
