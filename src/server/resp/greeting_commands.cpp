// What stock Redis clients send when they connect, check a connection or leave.
#include "resp/session.hpp"

namespace tidecast::resp {
namespace {

constexpr int kMostFailedLogins = 5;
// Clients take HELLO's version for Redis's, and this is the first that had HELLO. Below 2.8,
// StackExchange.Redis stops asking nodes for their roles. INFO gives Tidecast's own version.
constexpr const char* kRedisVersion = "6.0.0";

}  // namespace

bool Session::log_in(std::string_view user, std::string_view password) {
  const auto& passwords = context_.credentials->passwords;
  if (!passwords) fail("ERR AUTH called without any password configured: this node has no passwords_file");
  const bool is_typed = !is_generated(password);
  const bool is_barred = is_typed && !context_.services.config.clients.typed_passwords;
  if (!login_ && is_typed && !is_barred) login_.emplace(context_.services.guesses, peer_, user, password);
  if ((login_ && !login_->is_due(context_.now)) || !context_.services.audit.has_room(context_.now))
    return false;
  const Role role = is_barred ? Role::none : passwords->check(user, password);
  if (login_ && role == Role::none) login_->on_failure(context_.now);
  login_.reset();
  if (role == Role::none) {
    ++context_.services.backend.client_counters.auth_failures;
    if (++failed_logins_ == kMostFailedLogins) quitting_ = true;
    // A name that is not a user's may be a mistyped password.
    const bool is_known = passwords->role_of(user) != Role::none;
    const std::string who = is_known ? "user " + quote(user) : "an unknown user";
    context_.services.audit.record(Audit::Level::warning,
                                   fmt::format("a login failed from {}, for {}", peer_.to_string(), who),
                                   "a login failed for " + who, peer_);
    if (is_barred)
      fail("WRONGPASS this node takes only generated passwords, of {} hex digits",
           2 * kGeneratedPasswordBytes);
    fail("WRONGPASS invalid username-password pair");
  }
  role_ = role;
  context_.submitter.flush();
  writer_.user = user;
  password_ = password;
  scope_ = passwords->scope_of(user);
  writer_.keep_free = scope_.keep_free;
  writer_.is_admin = role == Role::admin;
  const std::string deed = fmt::format("user {} logged in", quote(user));
  context_.services.audit.record(Audit::Level::info, deed + " from " + peer_.to_string(), deed, peer_);
  return true;
}

bool Session::log_command(Words words) {
  if (is_logged_) return true;
  if (!context_.services.audit.has_room(context_.now)) return false;
  // The first word names a command, so it is plain.
  const std::string deed = fmt::format("user {} runs {}", quote(writer_.user), words[0]);
  std::string line = deed;
  for (const std::string_view word : words.subspan(1)) line += " " + quote(word);
  context_.services.audit.record(Audit::Level::info, line + " from " + peer_.to_string(), deed, peer_);
  return is_logged_ = true;
}

bool Session::renew_role() {
  if (password_.empty()) return true;
  const Passwords& passwords = context_.credentials->passwords.value();
  const Role role = passwords.check(writer_.user, password_);
  writer_.is_admin = role == Role::admin;
  return std::exchange(role_, role) <= role && role != Role::none &&
         scope_ == passwords.scope_of(writer_.user);
}

// A later name lifts no limit, and takes nothing out of the replies.
void Session::set_name(std::string_view name) try {
  named_ = NameFlags::of(name);
  name_ = name;
  if (named_.max_age_us != 0) ages_.set_limit(named_.max_age_us);
  if (named_.ages) ages_.show();
  if (named_.explain) replies_.numbers_guards = replies_.explains = true;
} catch (const Error&) {
  quitting_ = true;  // ioredis ignores this error, and would read on with no limit.
  throw;
}

// No stock client sends checksums.
void Session::expect_to_keep(bool is_in_name, std::string_view command, std::string_view flag) const {
  if (is_in_name || replies_.has_sums()) return;
  fail(
      "ERR {} would be lost when a client or its pool opens another connection: put {} in the connection's "
      "name, through the client's options",
      command, flag);
}

Wait Session::auth(Words words) {
  if (!log_in(words.size() == 3 ? words[1] : "default", words.back())) return Wait::later;
  reply_ok();
  return Wait::turn;
}

Wait Session::hello(Words words) {
  const bool is_resumed = state_wanted_.has_value();
  if (words.size() > 1 && words[1] != "2" && words[1] != "3") fail("NOPROTO unsupported protocol version");
  for (Words options = words.subspan(std::min<std::size_t>(2, words.size()));
       !is_resumed && !options.empty();) {
    if (is(options[0], "AUTH") && options.size() >= 3) {
      if (!log_in(options[1], options[2])) return Wait::later;
      options = options.subspan(3);
    } else if (is(options[0], "SETNAME") && options.size() >= 2) {
      set_name(options[1]);
      options = options.subspan(2);
    } else {
      fail("ERR HELLO takes the options AUTH user password and SETNAME name");
    }
  }
  if (!authenticated()) fail("NOAUTH Authentication required: send HELLO with AUTH user password");
  if (!has_fresh_state()) return Wait::progress;
  if (words.size() > 1) replies_.resp3 = words[1] == "3";
  const Fields info = context_.services.backend.info();
  const bool is_primary = std::ranges::any_of(info, [](const Field& field) {
    return field.name == "role" && std::get<std::string>(field.value) == "primary";
  });

  Encoder out = replies_.next();
  out.map(7);
  for (const char* word : {"server", "tidecast", "version", kRedisVersion, "proto"}) out.bulk(word);
  out.integer(replies_.resp3 ? 3 : 2);
  out.bulk("id");
  out.integer(id_);
  for (const char* word : {"mode", "standalone", "role", is_primary ? "master" : "replica", "modules"})
    out.bulk(word);
  out.array(0);
  return Wait::turn;
}

Wait Session::client(Words words) {
  if (is(words[1], "SETINFO") && words.size() == 4) return reply_ok();
  if (is(words[1], "SETNAME") && words.size() == 3) {
    set_name(words[2]);
    return reply_ok();
  }
  if (is(words[1], "RAW") && words.size() == 2) {
    asked_for_raw_ = true;
    return reply_ok();
  }
  if (is(words[1], "AGES") && words.size() == 2) {
    expect_to_keep(named_.ages, "CLIENT AGES", "+ages");
    ages_.show();
    return reply_ok();
  }
  if (is(words[1], "GUARDSEQ") && words.size() == 2) {
    replies_.numbers_guards = true;
    return reply_ok();
  }
  if (is(words[1], "EXPLAIN") && words.size() == 2) {
    replies_.numbers_guards = replies_.explains = true;
    return reply_ok();
  }
  if (is(words[1], "GETNAME") && words.size() == 2) {
    name_.empty() ? replies_.next().nil() : replies_.next().bulk(name_);
  } else if (is(words[1], "ID") && words.size() == 2) {
    replies_.next().integer(id_);
  } else if (is(words[1], "WRITABLE") && words.size() == 2) {
    Encoder out = replies_.next();
    out.array(scope_.writable.size());
    for (const std::string& prefix : scope_.writable) out.bulk(prefix);
  } else {
    fail(
        "ERR unknown subcommand {}: CLIENT takes ID, GETNAME, SETNAME, SETINFO, RAW, AGES, GUARDSEQ, "
        "EXPLAIN or WRITABLE",
        quote(words[1]));
  }
  return Wait::nothing;
}

// Clients ask in order to offer hints and to route keys, and manage without either.
Wait Session::command(Words words) {
  if (words.size() > 1 && is(words[1], "DOCS")) {
    replies_.next().map(0);
  } else if (words.size() > 1 && is(words[1], "COUNT")) {
    replies_.next().integer(0);
  } else {
    replies_.next().array(0);
  }
  return Wait::nothing;
}

// redis-benchmark asks for these two settings, and warns if they are missing.
Wait Session::config(Words words) {
  if (!is(words[1], "GET")) fail("ERR settings are read from the node's TOML file when it starts");
  Encoder out = replies_.next();
  const bool logs = is(words[2], "APPENDONLY");
  const bool known = logs || is(words[2], "SAVE");
  out.map(known ? 1 : 0);
  if (known) {
    out.bulk(words[2]);
    out.bulk(logs ? "yes" : "");
  }
  return Wait::nothing;
}

Wait Session::select(Words words) {
  if (words[1] != "0") fail("ERR there is only database 0");
  if (!transaction_) return reply_ok();
  transaction_->queue_select();
  replies_.next().status("QUEUED");
  return Wait::nothing;
}

Wait Session::ping(Words words) {
  words.size() == 1 ? replies_.next().status("PONG") : replies_.next().bulk(words[1]);
  return Wait::nothing;
}

Wait Session::quit(Words /*words*/) {
  quitting_ = true;
  reply_ok();
  return Wait::turn;
}

}  // namespace tidecast::resp
