#include "lab/memory_disks.hpp"

#include <fcntl.h>
#include <linux/loop.h>
#include <linux/major.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "base/error.hpp"
#include "base/mapping.hpp"
#include "lab/namespaces.hpp"
#include "lab/process.hpp"
#include "table/prefaulter.hpp"

namespace tidecast::lab {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kBlockBytes = 4096;

Fd make_image(const Fd& tmpfs, std::uint64_t size, bool has_journal) {
  Fd image(openat(tmpfs.get(), ".", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!image || ftruncate(image.get(), static_cast<off_t>(size)) != 0)
    fail_errno("cannot make a disk in memory");
  // A journal adds a kernel thread to each sync. Formatting punches holes, so it comes first.
  run({"/sbin/mkfs.ext4", "-q", "-b", std::to_string(kBlockBytes), "-m", "0", "-T", "largefile", "-O",
       has_journal ? "has_journal" : "^has_journal", "-E", "lazy_itable_init=0", path_of(image)});
  const Mapping memory(size, PROT_READ | PROT_WRITE, MAP_SHARED, image.get());
  if (!table::Prefaulter({memory.data(), size}, 0).reach(size)) fail("no memory is left for the disks");
  return image;
}

// The device is released with its last user.
Fd attach(const Fd& image) {
  const Fd control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  const loop_config config{.fd = static_cast<std::uint32_t>(image.get()),
                           .block_size = kBlockBytes,
                           .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  for (;;) {
    const int number = ioctl(control.get(), LOOP_CTL_GET_FREE);
    Fd device(open(fmt::format("/dev/loop{}", number).c_str(), O_RDWR | O_CLOEXEC));
    if (device && ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) return device;
    if (errno != EBUSY) fail_errno("cannot get a loop device");  // Busy: another program took it first.
  }
}

// The journal's own timer would save what a program forgot to sync.
void mount_disk(const Fd& device, const fs::path& folder, bool has_journal) {
  if (mount(path_of(device).c_str(), folder.c_str(), "ext4", MS_NOATIME,
            has_journal ? "nobarrier,commit=600" : "nobarrier") != 0) {
    fail_errno("cannot mount a disk on {}", folder.string());
  }
}

// From ext4's header: it flushes neither the journal nor any data. Returns the disk's device.
Fd shut_down(const fs::path& folder) {
  constexpr unsigned long kShutdown = _IOR('X', 125, std::uint32_t);
  constexpr std::uint32_t kWithoutFlushing = 2;
  const Fd root(open(folder.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat own{}, parent{};
  if (fstat(root.get(), &own) != 0 || stat(folder.parent_path().c_str(), &parent) != 0 ||
      own.st_dev == parent.st_dev || major(own.st_dev) != LOOP_MAJOR) {
    fail("{} is not one of the lab's disks", folder.string());
  }
  const fs::path name = fs::read_symlink(fmt::format("/sys/dev/block/{}:{}", LOOP_MAJOR, minor(own.st_dev)));
  Fd device(open(("/dev" / name.filename()).c_str(), O_RDWR | O_CLOEXEC));
  if (!device || ioctl(root.get(), kShutdown, &kWithoutFlushing) != 0)
    fail_errno("cannot stop {}", folder.string());
  return device;
}

fs::path folder_of(const Options& options, NodeId node) {
  return options.dir / "disks" / fmt::format("node-{}", node);
}

}  // namespace

fs::path mount_memory_disks(const Options& options) {
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0)
    fail_errno("cannot make a mount namespace");
  const Fd tmpfs = make_huge_tmpfs();
  const fs::path disks = options.dir / "disks";
  for (const NodeId node : options.nodes) {
    if (!options.has_memory_disk(node)) continue;
    const fs::path folder = folder_of(options, node);
    create_directories(folder);
    mount_disk(attach(make_image(tmpfs, *options.memory_disks, options.power_cuts)), folder,
               options.power_cuts);
  }
  return fmt::format("/proc/{}/root{}", getpid(), disks.string());
}

void cut_disk_power(const Options& options, NodeId voter) {
  const fs::path folder = folder_of(options, voter);
  const Fd device = shut_down(folder);
  if (umount(folder.c_str()) != 0) fail_errno("cannot unmount {}", folder.string());
  mount_disk(device, folder, true);
}

}  // namespace tidecast::lab
