#pragma once

#include <set>

#include "base/types.hpp"
#include "client/roster.hpp"

namespace tidecast::client {

// What the nodes have told a feed that none of them serves, and which final verdict that supports. It does
// no I/O.
class Round {
 public:
  using Nodes = std::span<const Roster::Node>;

  // How well it is shown that the next write is gone, from the weakest proof to the strongest.
  enum class Proof {
    disputed,  // A node that serves lacks it, but a voter that has been within reach, or that refuses the
               // login, has not said so.
    in_reach,  // A node that serves lacks it, and so does each voter that has ever been within reach.
    majority,  // Three voters lack it.
    all,
  };
  struct Lack {
    Proof proof;
    Sequence oldest;                    // That those nodes have.
    std::vector<std::uint64_t> voters;  // That lack it.
    bool is_awaited;                    // Another voter has taken the request, and may be reading its disk.
  };

  void on_gone(const std::string& server, const Identity& node, Sequence oldest);
  // It is of the cursor's book, and cannot answer now.
  void on_put_off(const std::string& server, const Identity& node);
  // It is of the cursor's book, and forbids the request or cannot read its log.
  void on_refusal(const std::string& server, const Identity& node);
  void on_refused_login(const std::string& server) { refused_logins_.insert(server); }
  // It said who it is, but did not answer the request in time.
  void on_overdue(const std::string& server, const Identity& node);
  void on_other_book(const std::string& server, const Identity& node, std::string text);

  // Some node lacks the next write, or serves another book, so all the others must be heard.
  bool needs_everyone() const;
  // A node at the live site has taken the request, and may serve it soon.
  bool has_hope() const;
  std::optional<Lack> lack(Nodes nodes) const;
  // Whether other data has taken the place of the cursor's. `was_book_met` says that `nodes` has its voters.
  bool is_replaced(Nodes nodes, bool was_book_met) const;
  // The last words of a working node of another book, if there was one.
  const std::string& stranger() const { return stranger_; }

 private:
  enum class Said { gone, put_off, refusal, overdue, other_book };
  struct Word {
    Said said;
    Identity node;
    Sequence oldest{};
  };

  std::optional<Lack> lack_at(const std::string& cluster, Nodes nodes) const;
  bool has_said(const std::string& server, Said said) const;

  std::map<std::string, Word> words_;  // By server.
  std::set<std::string> refused_logins_;
  std::string stranger_;
};

}  // namespace tidecast::client
