#include "bulk/resends.hpp"

#include "base/grant.hpp"
#include "base/say.hpp"
#include "bulk/log_tail.hpp"
#include "disk/stored_log.hpp"

namespace tidecast::bulk {
namespace {

// Reads the stored log, and then the nodes' from its end. Without nodes, it returns where the former ends.
std::optional<std::string> for_each_record(const ChangesOptions& source, Sequence kept,
                                           const std::function<void(const log::Record&)>& visit) {
  const auto take = [&](const log::Record& record) {
    if (record.header.last() > kept) visit(record);
    return true;
  };
  TailOptions tail{.from = kept.next(), .gives_lost_writes = true};
  if (!source.log.empty()) {
    disk::StoredLog stored(source.log);
    stored.for_each_record(kept, take);
    stored.expect_no_lost_end();
    if (source.servers.empty()) return stored.describe_end();
    tail.after = stored.last();
    tail.cluster = stored.cluster();
  }
  Contacts contacts(source.servers, [&] { return source.access; });
  const auto whole_before = tail_log(contacts, tail, [&](Bytes records) {
    while (const auto record = log::take_record(records)) take(*record);
  });
  if (!whole_before) fail("no primary answers at {}, so newer writes may exist", source.servers.front());
  return std::nullopt;
}

// The names that have passed to another client since the two logs parted.
class Holders {
 public:
  void take(const writes::Write& write) {
    for (const writes::Change& change : write.changes) {
      const bool is_renewal =
          change.kind == writes::ChangeKind::claim && writes::Tenure::from(change.bytes).first_claim != 0;
      if (change.names_client() && !is_renewal) passed_.emplace(change.key);
    }
  }
  bool has_passed(std::string_view name) const { return passed_.contains(name); }

 private:
  std::set<std::string, std::less<>> passed_;
};

// Its name and its number.
using Request = std::pair<std::string, std::uint64_t>;

Request request_of(const writes::Once& once) { return {std::string(once.client), once.request}; }

// Its name, and the part of its clauses' hash that every version has logged.
using Likeness = std::pair<std::string, std::uint32_t>;

Likeness likeness_of(const writes::Once& once) { return {std::string(once.client), once.body_hash.stem()}; }

bool is_promotion(const log::Record& record, Sequence kept) {
  return record.header.kind == log::RecordKind::site && record.header.previous == kept &&
         load<log::Site>(record.body.data()).kept == kept;
}

}  // namespace

Resends::Resends(const ChangesOptions& old, const ChangesOptions& promoted, Sequence kept,
                 std::span<const std::string> library_names) {
  struct Original {
    Sequence sequence;
    bool has_name_passed;
    writes::BodyHash body_hash;
  };
  std::multimap<Request, Original> originals;
  std::multimap<Likeness, Original> unmatched;
  Holders before, after;
  for_each_record(old, kept, [&](const log::Record& record) {
    writes::for_each_write(record, [&](const writes::Write& write) {
      before.take(write);
      if (!write.once) return;
      const Original original{write.sequence, before.has_passed(write.once->client), write.once->body_hash};
      originals.emplace(request_of(*write.once), original);
      unmatched.emplace(likeness_of(*write.once), original);
    });
  });

  // A write that waited behind a refused one is sent again under another request number.
  std::map<Sequence, Mark> renumbered;
  const auto match_by_clauses = [&](const writes::Write& write) {
    for (auto [each, end] = unmatched.equal_range(likeness_of(*write.once)); each != end;) {
      const bool is_alike = each->second.body_hash.matches(write.once->body_hash);
      if (is_alike) renumbered.emplace(each->second.sequence, Mark{"maybe_resent_as", write.sequence});
      each = is_alike ? unmatched.erase(each) : std::next(each);
    }
  };
  bool has_promotion = false;
  const auto early_end = for_each_record(promoted, kept, [&](const log::Record& record) {
    has_promotion |= is_promotion(record, kept);
    writes::for_each_write(record, [&](const writes::Write& write) {
      after.take(write);
      if (!write.once) return;
      bool is_resend = false;
      for (auto [each, end] = originals.equal_range(request_of(*write.once)); each != end; ++each) {
        if (!each->second.body_hash.matches(write.once->body_hash)) continue;
        const bool is_sure = grants_one(library_names, write.once->client) && !each->second.has_name_passed &&
                             !after.has_passed(write.once->client);
        marks_.emplace(each->second.sequence,
                       Mark{is_sure ? "resent_as" : "maybe_resent_as", write.sequence});
        is_resend |= is_sure;
      }
      if (!is_resend) match_by_clauses(write);
    });
  });
  marks_.merge(renumbered);
  if (!has_promotion) fail("that log of the promoted site has no promotion after write {}", kept.value);
  if (!early_end || marks_.size() == originals.size()) return;
  // No stored log shows that it is current.
  for (const auto& [request, original] : originals) marks_.emplace(original.sequence, Mark{"unchecked"});
  say("warning: {}, so a write that is marked unchecked may have been sent again after that. Add --promoted "
      "to check the rest.\n",
      *early_end);
}

std::optional<Mark> Resends::mark(Sequence write) const {
  const auto found = marks_.find(write);
  return found == marks_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tidecast::bulk
