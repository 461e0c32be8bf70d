#include "frame/sealer.hpp"

#include "base/error.hpp"

namespace tidecast::frame {

Sealer::Sealer(const Secrets& secrets) : shared_(secrets.shared), voters_(secrets.voters) {}

void Sealer::seal(const Letter& letter, MutableBytes out) {
  const Header& header = letter.header;
  require(letter.head.size() + letter.tail.size() == header.body_size && letter.frame_size() <= out.size(),
          "a body fits its frame");
  store_at(out.data(), header);
  const MutableBytes sealed = out.subspan(sizeof header, header.body_size + kTagBytes);
  shared_.seal(header.counter, bytes_of(header), letter.head, letter.tail, sealed.data());
  if (voters_) voters_->tag(header.counter, {bytes_of(header), sealed}, sealed.data() + sealed.size());
}

std::optional<Bytes> Sealer::open(const Header& header, Bytes rest, std::byte* body, const Landing& landing) {
  const Bytes sealed = rest.first(header.body_size + kTagBytes);
  if (voters_ &&
      !voters_->has_tag(header.counter, {bytes_of(header), sealed}, rest.subspan(sealed.size(), kTagBytes)))
    return std::nullopt;
  return shared_.open(header.counter, bytes_of(header), sealed, body,
                      std::min(header.head_size, header.body_size), landing);
}

}  // namespace tidecast::frame
