#include "table/mapped_table.hpp"

#include <fcntl.h>

#include <system_error>

#include "base/follow_links.hpp"
#include "table/clock_identity.hpp"

namespace tidecast::table {
namespace {

void check(const Identity& identity, const std::string& file) {
  if (identity.magic != Identity::kMagic) throw std::runtime_error(file + " is not a Tidecast table");
  constexpr std::uint64_t kFirstRolled = 7;  // No earlier release runs beside another.
  if (identity.version != Identity::kVersion && identity.version >= kFirstRolled) throw OtherLayout(file);
  if (identity.version != Identity::kVersion)
    throw std::runtime_error(file + " is a table of format " + std::to_string(identity.version) +
                             ", and this reader knows only format " + std::to_string(Identity::kVersion));
  if (identity.slots != ~identity.slots_inverted || identity.slots < View::kStripeSlots ||
      identity.size > 2 * kBlock << Slot::kOffsetBits || identity.slots > identity.size / kSlotBytes ||
      heap_offset(identity.slots) + kTailBytes > identity.size)
    throw std::runtime_error("the table " + file + " is truncated or damaged: restart its node");
}

}  // namespace

// The start of a kept table passes for one.
Label MappedTable::read_label(const std::filesystem::path& file) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!fd) {
    const int cause = errno;
    throw std::system_error(cause, std::generic_category(), "cannot open the table " + file.string());
  }
  Label label;
  // Every layout's label begins with the magic and the version, whatever its size.
  const ssize_t size = ::pread(fd.get(), &label, sizeof label, 0);
  if (size != sizeof label && label.identity.version == Identity::kVersion) label.identity.magic = {};
  check(label.identity, file);
  return label;
}

std::optional<Delivery> MappedTable::ask(const std::filesystem::path& file, Duration patience,
                                         bool& is_late) {
  const std::filesystem::path target = follow_links(file);
  std::optional<Delivery> delivery = Delivery::ask(target, patience, is_late);
  if (delivery) check(delivery->label.identity, target);
  return delivery;
}

std::shared_ptr<const MappedTable> MappedTable::open(const std::filesystem::path& file) {
  const Label label = read_label(file);
  bool is_late = false;
  if (auto delivery = ask(file, kOpeningPatience, is_late))
    return std::make_shared<const MappedTable>(std::move(*delivery));
  return std::make_shared<const MappedTable>(label, is_late);
}

MappedTable::MappedTable(const Label& label)
    : label_(label),
      shares_our_clock_(label.identity.clock == clock_identity()),
      addresses_(label.identity.size, PROT_READ),
      view_(addresses_.data(), label.identity.slots, label.identity.size) {}

MappedTable::MappedTable(const Label& label, bool is_late) : MappedTable(label) {
  let_go(is_late ? Condition::silent : Condition::stopped);
}

MappedTable::MappedTable(Delivery delivery) : MappedTable(delivery.label) {
  life_.reset(std::move(delivery.life));
  if (label_.vmclocks != 0) vmclock_ = Vmclock(delivery.take_piece());
  view_.watch(vmclock_.marker());
  for (std::size_t index = 0; !addresses_.piece(index).empty(); ++index)
    addresses_.cover(index, delivery.take_piece());
}

void MappedTable::check_clock() noexcept {
  try {
    shares_our_clock_ = label_.identity.clock == clock_identity();
  } catch (const std::exception&) {
    return;  // A process that has given up /proc keeps what it knew.
  }
}

// Zeros have no deadline, and a generation that no live table has.
void MappedTable::let_go(Condition reason) noexcept {
  last_condition_ = reason;
  has_let_go_ = true;
  life_.reset();
  addresses_.shed();
  if (addresses_.uncover({addresses_.data(), addresses_.size()}) &&
      ::mprotect(addresses_.data(), kIndexOffset, PROT_READ | PROT_WRITE) == 0)
    reinterpret_cast<Header*>(addresses_.data())->condition = reason;
}

}  // namespace tidecast::table
