#include "feed/page.hpp"

#include "base/error.hpp"
#include "writes/change_decoder.hpp"

namespace tidecast::feed {

using writes::ChangeKind;
static_assert(ChangeKind{PackedChange::put} == ChangeKind::put &&
              ChangeKind{PackedChange::patch} == ChangeKind::patch &&
              ChangeKind{PackedChange::remove} == ChangeKind::remove);

Head head_of(std::string_view key) {
  Head head = 0;
  if (key.size() >= sizeof head) {
    std::memcpy(&head, key.data(), sizeof head);
  } else {
    key.copy(reinterpret_cast<char*>(&head), key.size());
  }
  return head;
}

void fail_as_malformed(const log::RecordHeader& header) {
  fail("malformed changes in the log record after write {}", header.previous.value);
}

class Page::Indexer {
 public:
  explicit Indexer(Page& page) : page_(page) {}

  std::uint32_t writes() const { return writes_; }

  void on_change(const writes::Change& change) {
    if (change.names_client()) return;
    page_.changes_.push_back(
        {packed_from(change), writes_, place_of(to_bytes(change.key)), place_of(change.bytes)});
    page_.heads_.push_back(head_of(change.key));
  }
  void on_user(std::string_view /*user*/) {}
  void on_once(const writes::Once& /*once*/) {}
  void on_write_end(std::size_t /*end*/) { ++writes_; }

 private:
  std::uint32_t place_of(Bytes part) const { return part.empty() ? 0 : part.data() - page_.bytes_.data(); }

  Page& page_;
  std::uint32_t writes_ = 0;
};

Page::Page(Position position, Buffer bytes, std::int64_t start_unix_us) : bytes_(std::move(bytes)) {
  for (Bytes rest = bytes_; const auto record = log::take_intact_record(rest);) {
    if (entries_.empty()) start_ = end_ = {position, record->header.previous, start_unix_us};
    if (record->header.previous != end_.sequence)
      fail("this node's log does not go on from write {}", end_.sequence.value);
    entries_.push_back({*record, end_.position});
    end_.pass(record->header);
  }
  if (entries_.empty()) fail("this node's log has no whole record at position {}", position.value);
}

void Page::decode() {
  constexpr std::size_t kUsualChangeBytes = 32;
  if (is_decoded_) return;
  changes_.clear();
  heads_.clear();
  changes_.reserve(bytes_.size() / kUsualChangeBytes);
  heads_.reserve(changes_.capacity());
  for (Entry& entry : entries_) {
    const auto& [header, body] = entry.record;
    entry.first_change = entry.changes_end = changes_.size();
    if (header.kind != log::RecordKind::writes) continue;
    Indexer indexer(*this);
    writes::ChangeDecoder decoder(body);
    while (indexer.writes() < header.count && decoder.take_item(indexer)) continue;
    if (indexer.writes() != header.count || !decoder.is_done()) fail_as_malformed(header);
    entry.changes_end = changes_.size();
  }
  is_decoded_ = true;
}

std::size_t Page::memory() const {
  return sizeof(Page) + bytes_.capacity() + entries_.capacity() * sizeof(Entry) +
         changes_.capacity() * (sizeof(Change) + sizeof(Head));
}

}  // namespace tidecast::feed
