#include "table/bus_guard.hpp"

#include <atomic>
#include <cerrno>
#include <csignal>

namespace tidecast::table {

// The handler can take no lock, so watches are used again and never freed.
struct BusGuard::Watch {
  std::atomic<const Mend*> mend;  // Null if it is free.
  std::atomic<const std::byte*> start, end;
  Watch* next = nullptr;
};

namespace {

using Watch = BusGuard::Watch;

std::atomic<Watch*> watches;
struct sigaction earlier;

bool mend(void* address) {
  constexpr std::uintptr_t kPageBytes = 4096;
  auto* const byte = static_cast<std::byte*>(address);
  for (const Watch* watch = watches; watch; watch = watch->next) {
    if (byte < watch->end && byte >= watch->start)
      return (*watch->mend)(byte - reinterpret_cast<std::uintptr_t>(byte) % kPageBytes);
  }
  return false;
}

void on_bus_error(int signal, siginfo_t* info, void* context) {
  const int saved = errno;
  const bool is_mended = info->si_code == BUS_ADRERR && mend(info->si_addr);
  errno = saved;
  if (is_mended) return;
  if (earlier.sa_handler == SIG_DFL || earlier.sa_handler == SIG_IGN) {
    ::sigaction(SIGBUS, &earlier, nullptr);
    ::raise(SIGBUS);
  } else if (earlier.sa_flags & SA_SIGINFO) {
    earlier.sa_sigaction(signal, info, context);
  } else {
    earlier.sa_handler(signal);
  }
}

struct Handler {
  Handler() {
    struct sigaction action{};
    action.sa_sigaction = on_bus_error;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
    ::sigaction(SIGBUS, &action, &earlier);
  }
  // The library may be about to be unloaded.
  ~Handler() {
    struct sigaction present{};
    ::sigaction(SIGBUS, nullptr, &present);
    if (present.sa_sigaction == on_bus_error) ::sigaction(SIGBUS, &earlier, nullptr);
  }
};

Watch& take_watch(const BusGuard::Mend* mend) {
  static const Handler handler;
  for (Watch* watch = watches; watch; watch = watch->next) {
    if (const BusGuard::Mend* none = nullptr; watch->mend.compare_exchange_strong(none, mend)) return *watch;
  }
  auto* const fresh = new Watch{.mend = mend, .next = watches};
  while (!watches.compare_exchange_weak(fresh->next, fresh)) continue;
  return *fresh;
}

}  // namespace

BusGuard::BusGuard(Bytes mapping, Mend mend) : mend_(std::move(mend)), watch_(take_watch(&mend_)) {
  watch_.start = mapping.data();
  watch_.end = mapping.data() + mapping.size();
}

void BusGuard::unblock() {
  sigset_t bus;
  sigemptyset(&bus);
  sigaddset(&bus, SIGBUS);
  pthread_sigmask(SIG_UNBLOCK, &bus, nullptr);
}

BusGuard::~BusGuard() {
  watch_.end = nullptr;
  watch_.mend = nullptr;
}

}  // namespace tidecast::table
