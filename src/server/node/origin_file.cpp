#include "node/origin_file.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/owner.hpp"

namespace tidecast::node {

void OriginFile::keep(TableOrigin origin) {
  if (!origin.cluster || !origin.book) return;
  // An emptied voter has no era until it has loaded a snapshot, and its readers need other nodes meanwhile.
  if (origin.era == 0) {
    const std::optional<TableOrigin> last = TableOrigin::read(file_);
    if (last && last->cluster == origin.cluster && last->book == origin.book) origin.era = last->era;
  }
  if (origin == written_ && ::access(file_.c_str(), F_OK) == 0) return;
  const std::string text = origin.text(), draft = file_.string() + ".new";
  ::unlink(draft.c_str());
  const Fd file = create_for_owner(draft, O_WRONLY | O_EXCL);
  if (file && ::fchmod(file.get(), 0444) == 0 &&
      ::write(file.get(), text.data(), text.size()) == std::ssize(text) &&
      ::rename(draft.c_str(), file_.c_str()) == 0) {
    written_ = origin;
    return;
  }
  if (!std::exchange(has_warned_, true)) {
    spdlog::warn("cannot write {}, so local readers may not fall back to other nodes: {}", file_.string(),
                 std::system_category().message(errno));
  }
  ::unlink(draft.c_str());
}

}  // namespace tidecast::node
