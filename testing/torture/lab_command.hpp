// Reaches a lab as any user does: by running `tidecast lab`.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tidecast::torture {

struct LabNode {
  std::string address;
  std::filesystem::path data;
  std::filesystem::path table;
  std::filesystem::path log;
  std::filesystem::path config;
  bool up = false;
  bool serving = false;
  std::string ended;  // Like "signal 9".
  int pid = 0;
};

// Runs the `tidecast` beside this program. Returns its output, or throws it.
std::string run_tidecast(const std::vector<std::string>& arguments);

class LabCommand {
 public:
  explicit LabCommand(std::filesystem::path dir) : dir_(std::move(dir)) {}

  // Runs `tidecast lab WORDS --dir DIR`, with `words` split at spaces. Returns its output, or throws it.
  std::string run(const std::string& words) const;
  std::vector<LabNode> status() const;
  const std::filesystem::path& dir() const { return dir_; }

 private:
  std::filesystem::path dir_;
};

}  // namespace tidecast::torture
