#include <unistd.h>

namespace {

// Runs before every other constructor, and is the only code built for any x86-64 processor.
[[gnu::constructor(101), gnu::target("arch=x86-64")]] void check_processor() {
  __builtin_cpu_init();
  if (__builtin_cpu_supports("x86-64-v3") && __builtin_cpu_supports("aes") &&
      __builtin_cpu_supports("pclmul"))
    return;
  static constexpr char kMessage[] =  // NOLINT(modernize-avoid-c-arrays): a class's methods may use AVX2.
      "tidecast: this processor lacks AES-NI, PCLMUL, AVX2 or another part of x86-64-v3. In a virtual "
      "machine, "
      "give the guest the host's processor model.\n";
  [[maybe_unused]] const auto written = write(STDERR_FILENO, kMessage, sizeof kMessage - 1);
  _exit(1);
}

}  // namespace
