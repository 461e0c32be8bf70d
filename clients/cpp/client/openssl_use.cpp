#include "client/openssl_use.hpp"

#include <openssl/crypto.h>
#include <pthread.h>

#include "base/error.hpp"

namespace tidecast::client {
namespace {

// A std::shared_mutex would let a few busy threads hold a fork off for ever.
constexpr pthread_rwlock_t kUnlocked = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
pthread_rwlock_t uses = kUnlocked;
bool is_cleaned_up = false;

void exclude() { pthread_rwlock_wrlock(&uses); }
void release() { pthread_rwlock_unlock(&uses); }

bool enter() {
  pthread_rwlock_rdlock(&uses);
  return !is_cleaned_up;
}

// Before the program's own global objects. OpenSSL would otherwise clean up at exit before their destructors.
// It still does so if it was in use before this library was loaded.
[[gnu::constructor(101)]] void prepare() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit([] {
    exclude();
    is_cleaned_up = true;
    release();
  });
  // The child's copy of the lock may count waiting threads that the child lacks. It is released first,
  // since the thread sanitizer does not see the reset.
  pthread_atfork(exclude, release, [] {
    release();
    uses = kUnlocked;
  });
}

}  // namespace

OpenSslUse::OpenSslUse() : is_possible_(enter()) {}
OpenSslUse::~OpenSslUse() { release(); }

void OpenSslUse::require_possible() const {
  if (!is_possible_) fail("cannot use TLS: the program is exiting, and has cleaned OpenSSL up");
}

}  // namespace tidecast::client
