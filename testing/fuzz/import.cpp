// A CSV or JSON Lines file. The rows that it yields must survive an export in either format.
#include <sys/mman.h>

#include "bulk/csv.hpp"
#include "bulk/json_lines.hpp"
#include "fuzz/input.hpp"

namespace tidecast::fuzz {
namespace {

using Rows = std::vector<std::pair<std::string, std::string>>;

Rows read(Bytes contents) {
  const Fd file(::memfd_create("rows", MFD_CLOEXEC));
  require(::write(file.get(), contents.data(), contents.size()) == std::ssize(contents),
          "a file fits in memory");
  Rows rows;
  accepts([&] {
    bulk::RowReader reader(fmt::format("/proc/self/fd/{}", file.get()));
    for (;;) {
      try {
        const auto row = reader.next();
        if (!row) return;
        rows.emplace_back(row->key, row->value);
      } catch (const bulk::BadRow&) {
        continue;
      }
    }
  });
  return rows;
}

bool run(Bytes input) {
  const Rows rows = read(input);
  if (rows.empty()) return false;
  const bulk::CsvColumns columns;
  std::string csv = columns.header({.rows = rows.size()});
  std::string json;
  for (const auto& [key, value] : rows) {
    columns.append_row(csv, {key, value});
    bulk::append_json_row(json, {key, value});
  }
  require(read(to_bytes(csv)) == rows && read(to_bytes(json)) == rows, "an export imports as it was");
  return true;
}

Seeds seeds() {
  return {
      buffer_of("key,value\r\na,\"b\"\",c\"\n"),
      buffer_of("key_base64,value_base64\nYQ==,Yg==\n"),
      buffer_of("key_escaped,value_escaped,n,t,tidecast_export version=4 rows=1,layout a:? n INT t TEXT "
                "4\na:1,,-5,x\n"),
      buffer_of(
          R"({"export":{"version":4,"rows":1,"layouts":["a:? n INT b BYTES"]},"key":"a:1","fields":{"n":5,"b":{"base64":"/w=="}}})"),
      buffer_of("key_escaped,value_escaped\n'=a,base64:/w==\nk,v\n"),
      buffer_of("{\"key\":\"a\\u00e9\",\"value_base64\":\"/w==\"}\n{\"key\":\"b\",\"value\":\"c\"}\n")};
}

}  // namespace

const Target kImport{"import", run, seeds};

}  // namespace tidecast::fuzz
