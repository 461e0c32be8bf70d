#include "writes/plan.hpp"

#include "writes/change_decoder.hpp"

namespace tidecast::writes {
namespace {

// A reader that meets a changed key waits for the next publish, but each publish takes a cache line away from
// every reader. Work is counted in bytes copied; this is about a microsecond of it.
constexpr std::size_t kWorkPerPublish = 8192;
constexpr std::size_t kWorkPerStep = 160;

}  // namespace

class Plan::Builder {
 public:
  explicit Builder(Plan& plan) : plan_(plan) {}

  [[gnu::always_inline]] void on_change(const Change& change) {
    if (change.names_client()) [[unlikely]] {
      Step& step = add(change.kind == ChangeKind::forget ? Action::forget : Action::claim, change.key);
      step.offset = change.offset;
      step.bytes = change.bytes.data();
      work_ += change.offset * kWorkPerStep;
      run_is_open_ = false;
      return;
    }
    static_assert(Action::put == Action{static_cast<std::uint8_t>(ChangeKind::put)} &&
                  Action::patch == Action{static_cast<std::uint8_t>(ChangeKind::patch)} &&
                  Action::remove == Action{static_cast<std::uint8_t>(ChangeKind::remove)});
    Step& step = add(static_cast<Action>(change.kind), change.key);
    step.hash = table::Key(table::Space::user, change.key).hash;
    step.bytes = change.bytes.data();
    step.size = change.bytes.size();
    step.offset = change.offset;
    work_ += change.bytes.size();
  }

  [[gnu::always_inline]] void on_once(const Once& once) {
    if (!extends_run(once)) open_run(once);
    ReceiptRun& run = plan_.runs_.back();
    ++run.count;
    run.last_write = write_;
    plan_.receipts_.emplace_back(once, plan_.header().previous + write_);
  }

  void on_write_end(std::size_t /*end*/) {
    // The step carries the number to publish, so a write without steps leaves it to the next.
    if (work_ >= kWorkPerPublish && plan_.steps_.back().write == write_) {
      plan_.steps_.back().then_publish = true;
      work_ = 0;
      run_is_open_ = false;  // Its step would otherwise show writes that come after this publish.
    }
    ++write_;
  }

 private:
  [[gnu::always_inline]] Step& add(Action action, std::string_view key) {
    work_ += kWorkPerStep;
    Step& step = plan_.steps_.emplace_back();
    step.key = key.data();
    step.write = write_;
    step.key_size = key.size();
    step.action = action;
    return step;
  }

  // A name that was not sent again is at the same address, and then the request is the next.
  bool extends_run(const Once& once) const {
    return run_is_open_ && once.client.data() == run_client_ && !OnceRecord::starts_page(once.request);
  }

  void open_run(const Once& once) {
    const ClientId client = client_id(once.client);
    Step& step = add(Action::add_receipts, once.client);
    std::tie(step.hash, step.offset) = OnceRecord(client).place(once.request);
    step.run = plan_.runs_.size();
    step.size = 8 * sizeof(Receipt);  // A guess, for prefetching.
    plan_.runs_.push_back({client, once.request, static_cast<std::uint32_t>(plan_.receipts_.size()), 0, 0});
    run_client_ = once.client.data();
    run_is_open_ = true;
  }

  Plan& plan_;
  std::uint32_t write_ = 1;
  std::size_t work_ = 0;  // Since the last publish.
  bool run_is_open_ = false;
  const char* run_client_ = nullptr;
};

[[gnu::flatten]] bool Plan::make(const log::Record& record) {
  record_ = record;
  steps_.clear();
  runs_.clear();
  receipts_.clear();
  Builder builder(*this);
  return decode_changes(record.body, record.header.count, builder);
}

void Plan::warm(const table::Table& table, std::size_t first) {
  if (first == 0) compactions_ = table.compactions();
  prefetch(table, std::span(steps_).subspan(first, std::min(kWarmSteps, steps_.size() - first)));
}

bool Plan::is_for(const log::Record& record) const {
  return record.body.data() == record_.body.data() &&
         std::memcmp(&record.header, &record_.header, sizeof record.header) == 0;
}

}  // namespace tidecast::writes
