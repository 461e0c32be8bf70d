#include "resp/stamp.hpp"

#include <fstream>

#include "base/error.hpp"
#include "base/text.hpp"
#include "resp/passwords.hpp"

namespace tidecast::resp {
namespace {

constexpr std::string_view kLead =
    "# Edit this only in the folder of `tidecast configure`, and run that again. ";

struct Parts {
  std::string stamp;
  std::string rest;

  std::string right_stamp() const { return std::string(kLead) + hash_password("stamp", rest); }
};

Parts split(const std::filesystem::path& file) {
  std::ifstream stream(file);
  if (!stream) fail_errno("cannot read {}", file.string());
  Parts parts;
  for (std::string text; std::getline(stream, text);) {
    std::string_view line = without_byte_order_mark(text);
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.starts_with(kLead)) {
      parts.stamp = line;
    } else {
      parts.rest += fmt::format("{}\n", line);
    }
  }
  return parts;
}

}  // namespace

std::string stamped(const std::filesystem::path& file) {
  const Parts parts = split(file);
  return parts.right_stamp() + '\n' + parts.rest;
}

void require_unedited(const std::filesystem::path& file) {
  const Parts parts = split(file);
  if (parts.stamp.empty() || parts.stamp == parts.right_stamp()) return;
  fail(
      "{} has been edited since `tidecast configure` ran, and a deployment may undo that: make the change in "
      "that command's folder, run it again, and install the file on every host",
      file.string());
}

}  // namespace tidecast::resp
