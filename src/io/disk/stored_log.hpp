#pragma once

#include "disk/contents.hpp"
#include "disk/doubts.hpp"
#include "log/time_search.hpp"
#include "table/table.hpp"

namespace tidecast::disk {

class SpillingTable;

// Whether a log that ends at this epoch and number holds the record already.
inline bool is_within(const log::RecordHeader& header, Epoch epoch, Sequence sequence) {
  return header.epoch <= epoch && header.last() <= sequence;
}

// Moves `point` into the epoch that `next` follows, if only openings that use no number lie between them.
// Only for an acknowledged state and a log of the same cluster, in which a number names one write.
void pass_idle_epochs(log::Point& point, const log::RecordHeader& next);

// Empty if the log has none.
std::optional<log::RecordHeader> last_record(wal::Catalog& catalog);
// The time of the last record that uses a number, or zero.
std::int64_t last_numbered_time(wal::Catalog& catalog);

// The last number that a voter's log shows to be committed. A recovery calls all before it so.
Sequence last_committed(Contents& old);

// The log in a stopped voter's folder or in an archive, for reading by number. An archive may be growing, and
// is read as far as it reached at first. Throws wal::Damage.
class StoredLog {
 public:
  explicit StoredLog(const std::filesystem::path& path);

  std::string name() const { return path_.string(); }
  // Zero for a folder that no cluster has accepted yet, and for an archive that was begun before then.
  ClusterId cluster() const { return cluster_; }
  // Null for an archive.
  Contents* voter() { return voter_ ? &*voter_ : nullptr; }
  Sequence first() const { return catalog_->summary().first; }
  // The same, with the parts that a voter retains from before a snapshot. A gap may follow each.
  Sequence oldest() const { return catalog_->parts().front().first; }
  Sequence end() const { return last_ ? last_->last() : first() - 1; }
  const std::optional<log::RecordHeader>& last() const { return last_; }
  // As wal::Catalog's.
  std::set<std::uint64_t> with_bad_blocks() const { return catalog_->with_bad_blocks(); }
  // Whether a batch that cannot be read follows it.
  bool is_torn() const { return is_torn_; }
  // For a reader that wants all of it. Throws if an archive once reached further, or ends in a gap.
  void expect_no_lost_end() const;
  // Whether that is for damage.
  bool has_damaged_end() const { return newest_damage_ || has_lost_end_; }
  // For messages: "the log in DIR ends at write 5, stamped TIME".
  std::string describe_end() const;

  // Visits the records from the one that holds `from`, until `visit` returns false. A log that starts right
  // after that one will do. Throws if it starts later, and at an archive's gap unless `may_cross` allows it.
  using GapRule = std::function<bool(Sequence first_missing, const log::RecordHeader& next)>;
  void for_each_record(Sequence from, const std::function<bool(const log::Record&)>& visit,
                       const GapRule& may_cross = {});

  // As log::find_time().
  std::optional<Sequence> find_time(std::int64_t unix_ns);
  // Whether it shows that it lacks no write which is stamped then or later, before the first that it has.
  bool vouches_for(std::int64_t unix_ns);
  // Whether it has a write up to `last` that is stamped then or later. A backup that lacks older times
  // knows only its last write's time, so only this shows that it holds a later one.
  bool reaches_time_by(std::int64_t unix_ns, Sequence last);
  // Takes the first record that reaches some time, if any does. Throws unless it shows that the log has every
  // earlier write. A primary that was frozen may stamp one long after the others have gone on without it.
  void expect_to_prove_time(const std::optional<log::RecordHeader>& header);
  // Of the writes from that one on.
  Doubts doubts(Sequence from);

  // For a log that names no cluster. Throws if the table is not what its writes up to `point` would leave.
  // If the table shows none of them, the operator must have `stated` that the log is of the backup's cluster.
  void expect_to_match(SpillingTable& table, const log::Point& point, ClusterId backed_up, ClusterId stated);

 private:
  wal::Survey survey_archive();
  std::optional<Sequence> search(decltype(log::find_time)& find, std::int64_t unix_ns);
  [[noreturn]] void fail_at_gap(Sequence first, Sequence last) const;

  std::filesystem::path path_;
  std::optional<Folder> folder_;  // A voter's.
  std::optional<Contents> voter_;
  std::optional<wal::Catalog> archive_;
  wal::Catalog* catalog_;
  ClusterId cluster_;
  std::optional<log::RecordHeader> last_;
  bool is_torn_ = false, has_lost_end_ = false;
  std::optional<std::string> newest_damage_;  // Of an archive.
};

}  // namespace tidecast::disk
