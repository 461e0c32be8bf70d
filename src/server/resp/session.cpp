#include "resp/session.hpp"

#include <algorithm>
#include <array>

namespace tidecast::resp {

struct Session::Command {
  enum Rule {
    alone,      // Not inside MULTI.
    anywhere,   // Inside MULTI too.
    after_all,  // Not inside MULTI, and only once the connection's earlier writes are answered.
  };

  std::string_view name;
  Wait (Session::*run)(Words);
  Role role;
  Rule rule;
  std::size_t least_words;
  std::size_t most_words;
  std::string_view arguments;
};

namespace {

struct Substitute {
  std::string_view redis_verbs;  // Separated by spaces.
  std::string_view ours;
};

constexpr std::array<Substitute, 16> kSubstitutes{{
    {"GETRANGE", "READRANGE key offset length"},
    {"GET MGET STRLEN EXISTS HGET HMGET HGETALL", "READ key [key ...]"},
    {"SET SETEX PSETEX GETSET HSET HMSET", "PUT key value"},
    {"MSET", "WRITE PUT key value [PUT key value ...]"},
    {"SETNX MSETNX", "WRITE DEFAULT key value, or WRITE ABSENT key PUT key value"},
    {"DEL UNLINK GETDEL HDEL", "REMOVE key"},
    {"SETRANGE APPEND", "PATCH key offset bytes"},
    {"INCR INCRBY DECR DECRBY HINCRBY", "WRITE ONCE client n CLAIM claim ADD key field delta"},
    {"WATCH UNWATCH", "WRITE UNCHANGED key seq, followed by the changes"},
    {"WAIT WAITAOF", "READAFTER seq key; a write is replicated before it is answered"},
    {"DBSIZE ROLE", "INFO"},
    {"KEYS SCAN", "LIST prefix cursor"},
    {"SAVE BGSAVE", "tidecast export or tidecast backup"},
    {"SUBSCRIBE PSUBSCRIBE XREAD MONITOR", "CHANGES NOW [PREFIX prefix] [WAIT ms]"},
    {"LOG", "CHANGES cursor RAW"},
    {"FAILOVER", "HANDOVER [node]"},
}};

[[noreturn]] void reject_unknown(std::string_view verb) {
  for (auto [verbs, ours] : kSubstitutes) {
    while (!verbs.empty()) {
      const std::string_view name = verbs.substr(0, verbs.find(' '));
      if (is(verb, name)) fail("ERR unknown command '{}': use {}", name, ours);
      verbs.remove_prefix(std::min(name.size() + 1, verbs.size()));
    }
  }
  if (is_clause(verb)) fail("ERR {} is a clause, not a command: put WRITE before it", quote(verb));
  fail("ERR unknown command {}", quote(verb));
}

}  // namespace

const Session::Command* Session::find_command(std::string_view verb) {
  constexpr std::size_t kAny = SIZE_MAX;
  // The busiest come first.
  static constexpr auto kCommands = std::to_array<Command>({
      {"READ", &Session::read, Role::read, Command::anywhere, 2, kAny, " key [key ...]"},
      {"READRANGE", &Session::read_range, Role::read, Command::anywhere, 4, kAny,
       " key offset length [key offset length ...]"},
      {"WRITE", &Session::write, Role::write, Command::anywhere, 2, kAny, " clause [clause ...]"},
      {"PATCH", &Session::write_clause, Role::write, Command::anywhere, 4, 4, " key offset bytes"},
      {"PUT", &Session::write_clause, Role::write, Command::anywhere, 3, 3, " key value"},
      {"READAFTER", &Session::read_after, Role::read, Command::anywhere, 3, kAny, " seq key [key ...]"},
      {"READRANGEAFTER", &Session::read_range_after, Role::read, Command::anywhere, 2, kAny,
       " seq [key offset length ...]"},
      {"REMOVE", &Session::write_clause, Role::write, Command::anywhere, 2, 2, " key"},
      {"MULTI", &Session::multi, Role::read, Command::alone, 1, 1, ""},
      {"EXEC", &Session::exec, Role::read, Command::anywhere, 1, 1, ""},
      {"DISCARD", &Session::discard, Role::read, Command::anywhere, 1, 1, ""},
      {"TICKET", &Session::ticket, Role::write, Command::alone, 1, 2, " [count]"},
      {"LASTONCE", &Session::last_once, Role::write, Command::alone, 2, 2, " client"},
      {"CLAIM", &Session::claim, Role::write, Command::alone, 2, 5, " client [previous [token [since]]]"},
      {"RELEASE", &Session::release, Role::write, Command::alone, 3, 3, " client claim"},
      {"RECEIPT", &Session::receipt, Role::write, Command::alone, 3, 3, " client n"},
      {"PUTINT", &Session::write_clause, Role::write, Command::anywhere, 3, 3, " key n"},
      {"PATCHINT", &Session::write_clause, Role::write, Command::anywhere, 4, 4, " key field n"},
      {"PUTFIELDS", &Session::write_fields, Role::write, Command::anywhere, 5, kAny,
       " key count name value [name value ...]"},
      {"PATCHFIELDS", &Session::write_fields, Role::write, Command::anywhere, 5, kAny,
       " key count name value [name value ...]"},
      {"LIST", &Session::list, Role::read, Command::after_all, 3, 4, " prefix cursor [seq]"},
      {"FIND", &Session::find, Role::read, Command::after_all, 2, kAny,
       " [AFTER seq] [FROM key PAGE seq] pattern [part ...]"},
      {"READINT", &Session::read_integers, Role::read, Command::after_all, 3, kAny,
       " key field [key field ...]"},
      {"READINTAFTER", &Session::read_integers_after, Role::read, Command::after_all, 4, kAny,
       " seq key field [key field ...]"},
      {"CHANGES", &Session::changes, Role::read, Command::after_all, 2, kAny,
       " cursor [PREFIX prefix]... [WAIT ms] [IMPORTS] [PACKED|RAW [FORMAT n]]"},
      {"LAYOUT", &Session::layout, Role::write, Command::after_all, 3, kAny,
       " [ADOPT] pattern name type [size] ..."},
      {"LAYOUTAFTER", &Session::layout, Role::write, Command::after_all, 4, kAny,
       " seq [CLAIM client claim] DECLARE|ADOPT|ACCEPT|DROP pattern [name type [size] ...]"},
      {"LAYOUTS", &Session::list_layouts, Role::read, Command::after_all, 1, 1, ""},
      {"PATIENCE", &Session::patience, Role::read, Command::alone, 2, 2, " microseconds"},
      {"MAXAGE", &Session::max_age, Role::read, Command::alone, 2, 2, " microseconds"},
      {"PING", &Session::ping, Role::read, Command::alone, 1, 2, " [message]"},
      {"ECHO", &Session::ping, Role::read, Command::alone, 2, 2, " message"},
      {"HELLO", &Session::hello, Role::none, Command::alone, 1, 7,
       " [2|3 [AUTH user password] [SETNAME name]]"},
      {"AUTH", &Session::auth, Role::none, Command::alone, 2, 3, " [user] password"},
      {"QUIT", &Session::quit, Role::none, Command::anywhere, 1, 1, ""},
      {"CLIENT", &Session::client, Role::read, Command::alone, 2, kAny, " ID|GETNAME|SETNAME|SETINFO ..."},
      {"COMMAND", &Session::command, Role::read, Command::alone, 1, kAny, ""},
      {"CONFIG", &Session::config, Role::read, Command::alone, 3, kAny, " GET name"},
      {"SELECT", &Session::select, Role::read, Command::anywhere, 2, 2, " 0"},
      {"INFO", &Session::info, Role::read, Command::after_all, 1, kAny, ""},
      {"NODES", &Session::nodes, Role::read, Command::after_all, 1, 1, ""},
      {"LAG", &Session::lag, Role::read, Command::after_all, 1, 1, ""},
      {"STATEHASH", &Session::state_hash, Role::read, Command::after_all, 1, 1, ""},
      {"STOPLOCK", &Session::stop_lock, Role::read, Command::alone, 2, 3, " caller [node]"},
      {"DISCARDS", &Session::discards, Role::read, Command::after_all, 1, 1, ""},
      {"EXPORT", &Session::export_keys, Role::read, Command::after_all, 2, 1 + kMaxPrefixes,
       " prefix [prefix ...]"},
      {"WAITREMOTE", &Session::wait_remote, Role::write, Command::after_all, 3, 3, " seq milliseconds"},
      {"SITE", &Session::site, Role::read, Command::after_all, 2, 5,
       " PAIR|SWITCH|PROMOTE|ALONE ... TICKET ticket"},
      {"HANDOVER", &Session::hand_over, Role::admin, Command::after_all, 1, 3, " [node] [RELAY]"},
      {"CAPACITY", &Session::capacity, Role::admin, Command::after_all, 2, 3, " bytes [node,...]"},
      {"UPGRADE", &Session::upgrade, Role::admin, Command::after_all, 2, 3, " format [node,...]"},
      {"RETIRE", &Session::retire, Role::admin, Command::after_all, 2, 2, " voter[,voter]"},
      {"ONCENAMES", &Session::once_names, Role::admin, Command::after_all, 1, 1, ""},
      {"SNAPSHOT", &Session::snapshot, Role::admin, Command::after_all, 1, 2, " [LASTKNOWN]"},
  });
#pragma GCC unroll 64  // So that each name is a constant.
  for (const Command& each : kCommands) {
    if (is(verb, each.name)) return &each;
  }
  return nullptr;
}

Session::Session(Context& context, Connection& connection, const Visitor& visitor, const Address& peer)
    : context_(context),
      replies_(context.memory),
      role_(visitor.role),
      peer_(peer),
      patience_(context.services.config.clients.patience),
      grant_(context.grants, connection),
      id_(++context.services.sessions_opened),
      writer_{.origin = {.id = id_}, .connection = &connection, .user = visitor.user} {}

Session::~Session() {
  end_background();
  end_waiting_read();
}

Wait Session::answer(auto dispatch) {
  Wait wait = Wait::turn;  // Errors cost microseconds, so a flood of them must not hold the thread.
  context_.submitter.is_unjudged = false;
  try {
    const std::size_t before = replies_.encoded_bytes();
    wait = dispatch();
    replies_.end_reply(before);
  } catch (const Error& error) {
    reject(with_code(error.what()));
  } catch (const TooEarly&) {
    wait = Wait::later;
  }
  if (wait == Wait::nothing || wait == Wait::turn) {
    patience_.stop();
    is_logged_ = has_spent_ticket_ = false;
    if (stubs_.has_present()) put_tickets_away();
  }
  if (waiting_read_ && wait != Wait::progress) end_waiting_read();
  return wait;
}

Wait Session::execute(Words words) {
  return words.empty() ? Wait::nothing : answer([&] { return dispatch(words); });
}

Wait Session::execute(const BinaryRequest& request) {
  return answer([&] {
    try {
      if (!(Role::write <= role_)) refuse_role("WRITE", Role::write);
      return write_binary(request);
    } catch (const Error&) {
      if (!request.head.covers(request.clauses)) throw Damaged();
      throw;
    }
  });
}

void Session::refuse_role(std::string_view command, Role role) const {
  if (!context_.credentials->passwords) {
    fail(
        "NOPERM this node has no passwords_file, so only its own user and root may write, and table_group "
        "may read");
  }
  if (!authenticated()) fail("NOAUTH Authentication required.");
  fail("NOPERM {} needs the {} role", command, role == Role::admin ? "admin" : "write");
}

Wait Session::dispatch(Words words) {
  const Command* found = find_command(words[0]);
  if (!found) {
    // A web page can make a browser post to a loopback port, with commands in the body.
    if (is(words[0], "POST") || is(words[0], "HOST:")) quitting_ = true;
    reject_unknown(words[0]);
  }
  // A library may say what it is before its login. That gives it no rights.
  const auto describes_library = [&] {
    return words.size() > 1 && is(words[0], "CLIENT") && (is(words[1], "SETINFO") || is(words[1], "RAW"));
  };
  if (!(found->role <= role_) && !describes_library()) refuse_role(found->name, found->role);
  if (words.size() < found->least_words || words.size() > found->most_words) {
    fail("ERR wrong number of arguments: the command is {}{}", found->name, found->arguments);
  }
  if (transaction_ && found->rule != Command::anywhere)
    fail("ERR {} is not allowed inside MULTI", found->name);
  if (found->rule == Command::after_all && replies_.awaited() > 0) return Wait::answers;
  if (found->role == Role::admin && !log_command(words)) return Wait::later;
  return (this->*found->run)(words);
}

void Session::reject(std::string_view error) {
  const std::size_t before = replies_.encoded_bytes();
  replies_.next().error(error);
  replies_.end_reply(before);
  if (transaction_) transaction_->spoiled = true;
}

Wait Session::reply_ok() {
  replies_.next().status("OK");
  return Wait::nothing;
}

void Session::drop_request() {
  transaction_.reset();
  refusal_.clear();
  declaring_.reset();
  login_.reset();
  consumer_.reset();
  put_tickets_away();
  end_waiting_read();
  grant_.leave_line();
  grant_.release();
}

bool Session::abandon() {
  replies_.ready().clear();
  replies_.trim();
  return !background_ || background_->cancel();
}

}  // namespace tidecast::resp
