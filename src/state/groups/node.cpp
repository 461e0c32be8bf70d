#include "groups/node.hpp"

#include "base/error.hpp"

namespace tidecast::groups {
namespace {

// The two counts that begin an entry.
class Counts {
 public:
  Counts(std::size_t shared, std::size_t rest) {
    for (const std::size_t count : {shared, rest}) {
      if (count >= 128) bytes_[size_++] = static_cast<char>(128 + (count >> 8));
      bytes_[size_++] = static_cast<char>(count);
    }
  }
  std::string_view text() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, 4> bytes_{};
  std::size_t size_ = 0;
};

}  // namespace

bool Node::Cursor::advance() {
  if (next_ == node_.size()) return false;
  const Entry entry = node_.entry(place_ = next_);
  size_ = entry.shared + entry.rest.copy(item_.data() + entry.shared, entry.rest.size());
  next_ = entry.end;
  return true;
}

// An entry that shares more with the one before than the item does is less than the item, as that one was.
Node::Spot Node::find(std::string_view item) const {
  Spot spot;
  while (spot.place < size_) {
    const auto [shared, rest, end] = entry(spot.place);
    if (shared <= spot.shared_before) {
      const std::string_view wanted = item.substr(shared);
      const auto [has, wants] = std::ranges::mismatch(rest, wanted);
      spot.shared = shared + (has - rest.begin());
      spot.is_equal = has == rest.end() && wants == wanted.end();
      if (wants == wanted.end() || (has != rest.end() && std::char_traits<char>::lt(*wants, *has))) break;
      spot.shared_before = spot.shared;
    }
    spot.before = std::exchange(spot.place, end);
  }
  return spot;
}

std::size_t Node::before(std::size_t place) const {
  std::size_t found = 0;
  while (entry(found).end < place) found = entry(found).end;
  return found;
}

std::size_t Node::count(std::size_t most) const {
  std::size_t found = 0;
  for (std::size_t place = 0; place < size_ && found < most; place = entry(place).end) ++found;
  return found;
}

Link Node::link(std::size_t place) const {
  return load<Link>(&to_bytes(bytes())[entry(place).end - sizeof(Link)]);
}

void Node::set_link(std::size_t place, Link link) {
  std::memcpy(&bytes_[entry(place).end - sizeof link], &link, sizeof link);
}

void Node::insert(const Spot& spot, std::string_view item, Link link) {
  const std::string_view rest = item.substr(spot.shared_before);
  const Counts counts(spot.shared_before, rest.size());
  const std::string_view tail = to_text(bytes_of(link).first(link_bytes()));
  if (spot.place == size_) return splice(size_, size_, {counts.text(), rest, tail});
  const Entry next = entry(spot.place);
  const std::string_view kept = next.rest.substr(spot.shared - next.shared);
  splice(spot.place, kept.begin() - bytes().begin(),
         {counts.text(), rest, tail, Counts(spot.shared, kept.size()).text()});
}

// The next entry inherits the bytes that it shared with this one alone.
void Node::erase(std::size_t place) {
  const Entry gone = entry(place);
  const Entry next = gone.end < size_ ? entry(gone.end) : Entry{};
  if (next.shared <= gone.shared) return splice(place, gone.end, {});
  const std::size_t start = gone.rest.begin() - bytes().begin(), inherited = next.shared - gone.shared;
  splice(start + inherited, next.rest.begin() - bytes().begin(), {});
  splice(place, start, {Counts(gone.shared, inherited + next.rest.size()).text()});
}

std::string_view Node::split(Node& right) {
  const std::size_t entries = count(SIZE_MAX);
  Cursor cursor(*this, 0, {});
  for (std::size_t kept = 0; cursor.advance(); ++kept)
    if (kept >= 2 && (cursor.place() >= size_ / 2 || kept + 2 == entries)) break;
  right.kind = kind;
  right.insert({}, cursor.item(), kind == Kind::branch ? link(cursor.place()) : Link{});
  right.append(bytes().substr(entry(cursor.place()).end));
  size_ = cursor.place();
  return right.first_item().substr(0, kind == Kind::leaf ? entry(size_).shared + 1 : Item::kMostBytes);
}

void Node::absorb(const Node& right) {
  if (right.size_ == 0) return;
  insert(find(right.first_item()), right.first_item(), kind == Kind::branch ? right.link(0) : Link{});
  append(right.bytes().substr(right.entry(0).end));
}

void Node::splice(std::size_t from, std::size_t to, std::initializer_list<std::string_view> pieces) {
  std::size_t end = from;
  for (const std::string_view piece : pieces) end += piece.size();
  require(end + size_ - to <= kMostBytes, "a node is split before it outgrows its room");
  std::memmove(bytes_.data() + end, bytes_.data() + to, size_ - to);
  size_ += end - to;
  for (const std::string_view piece : pieces) from += piece.copy(bytes_.data() + from, piece.size());
}

}  // namespace tidecast::groups
