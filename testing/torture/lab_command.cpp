#include "torture/lab_command.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/io.hpp"

namespace tidecast::torture {

namespace {

std::string run_program(const std::filesystem::path& program, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "tidecast");
  const std::string words = fmt::format("{}", fmt::join(arguments, " "));
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& word) { return word.data(); });

  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("cannot make a pipe");
  const Fd from_child(ends[0]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDERR_FILENO);
  pid_t child = 0;
  const int error = posix_spawn(&child, program.c_str(), &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  ::close(ends[1]);
  if (error != 0) fail("cannot run `{}`: {}", words, std::generic_category().message(error));

  std::string output = read_to_end(from_child.get());
  int status = 0;
  if (::waitpid(child, &status, 0) != child || status != 0)
    fail("`{}` failed: {}", words, output.substr(0, output.find_last_not_of('\n') + 1));
  return output;
}

}  // namespace

std::string run_tidecast(const std::vector<std::string>& arguments) {
  return run_program(std::filesystem::read_symlink("/proc/self/exe").replace_filename("tidecast"), arguments);
}

std::string LabCommand::run(const std::string& words) const {
  std::vector<std::string> arguments{"lab"};
  std::istringstream stream(words);
  for (std::string word; stream >> word;) arguments.push_back(word);
  arguments.insert(arguments.end(), {"--dir", dir_.string()});
  return run_program("/proc/self/exe", arguments);
}

std::vector<LabNode> LabCommand::status() const {
  const auto status = nlohmann::json::parse(run("status --json"));
  std::vector<LabNode> nodes;
  for (const auto& node : status.at("nodes")) {
    if (node.at("node") != nodes.size())
      fail("the lab must hold the whole cluster; try `tidecast torture record`");
    const auto text = [&](const char* field) {
      return node.at(field).is_null() ? std::string() : node.at(field).get<std::string>();
    };
    nodes.push_back({fmt::format("{}:{}", text("host"), node.at("port").get<int>()), text("data"),
                     text("table"), text("log"), text("config"), node.at("up") == true,
                     node.at("serving") == true, text("ended"),
                     node.at("pid").is_null() ? 0 : node.at("pid").get<int>()});
  }
  return nodes;
}

}  // namespace tidecast::torture
