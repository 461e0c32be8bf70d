#include "table/vmclock.hpp"

#include <gtest/gtest.h>

#include "table/test_table.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {
namespace {

class Holds : public TableFileTest {
 protected:
  Holds() {
    EXPECT_EQ(::ftruncate(device.get(), kPageBytes), 0);
    page = new (mapping.data()) VmclockPage{.disruption_marker = 7};
  }

  const Fd device{::memfd_create("vmclock", MFD_CLOEXEC)};
  const Mapping mapping{kPageBytes, PROT_READ | PROT_WRITE, MAP_SHARED, device.get()};
  VmclockPage* page;
};

TEST_F(Holds, AReaderRefusesBeforeItsNodeHasRunAgain) {
  const Vmclock vmclock(device);
  Table table(file, 1 << 20, {}, {}, {}, {}, device);
  table.watch(vmclock.marker());
  serve(table);
  Reader reader = Reader::open(file);
  const std::array<std::string_view, 1> keys{"k"};
  ASSERT_TRUE(reader.read(keys));

  page->disruption_marker++;
  serve(table);  // As a node does that was held in the middle of its turn.
  EXPECT_EQ(reader.read(keys).reason, "clock");
  EXPECT_EQ(reader.list("", {}).reason, "clock");
  EXPECT_EQ(Reader::open(file).read(keys).reason, "clock");

  table.publisher().withdraw(Condition::clock);
  table.publisher().on_hold(table.publisher().new_hold().value());
  EXPECT_FALSE(reader.read(keys));
  serve(table);
  EXPECT_TRUE(reader.read(keys));
  EXPECT_FALSE(table.publisher().new_hold());
}

TEST_F(Holds, AnyHoldMayBeARollBackUnlessRestoresAreCounted) {
  const Vmclock older(device);
  page->flags = VmclockPage::kCountsRestores;
  const Vmclock newer(device);
  EXPECT_FALSE(older.may_be_rolled_back());
  page->disruption_marker++;
  EXPECT_TRUE(older.may_be_rolled_back());
  EXPECT_FALSE(newer.may_be_rolled_back());
  page->vm_generation_counter++;
  EXPECT_TRUE(newer.may_be_rolled_back());
}

TEST_F(Holds, AnotherFileIsNoDevice) {
  page->version = 2;
  EXPECT_THROW(Vmclock{device}, Error);
  EXPECT_THROW(Vmclock{Fd(::memfd_create("empty", MFD_CLOEXEC))}, Error);
}

}  // namespace
}  // namespace tidecast::table
