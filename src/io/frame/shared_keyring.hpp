#pragma once

#include "base/replaceable.hpp"
#include "frame/keys.hpp"

namespace tidecast::frame {

// Keys that a reload may replace. Copies share them. Any thread.
class SharedKeyring {
 public:
  SharedKeyring(Keyring keys = {})
      : keys_(std::make_shared<Replaceable<Keyring>>(std::make_shared<const Keyring>(std::move(keys)))) {}

  // As they are now.
  operator Keyring() const { return *keys_->get(); }
  Replaceable<Keyring>& shared() const { return *keys_; }

 private:
  std::shared_ptr<Replaceable<Keyring>> keys_;
};

}  // namespace tidecast::frame
