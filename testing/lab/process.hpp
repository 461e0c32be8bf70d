// Child processes that cannot outlive the thread that starts them.
#pragma once

#include <string>
#include <vector>

namespace tidecast::lab {

struct Launch {
  std::vector<std::string> arguments;  // The first is the program.
  int input = -1;                      // -1 keeps the caller's, here and below.
  int output = -1;                     // Standard error too.
  int network = -1;                    // The namespace to run in.
  std::vector<int> inherited;          // Descriptors to keep open, under the same numbers.
};

// Returns the process id, or 0 in the child.
int fork_child();

// Returns the process id.
int spawn(const Launch& launch);
// Runs a program to its end with `input` as its standard input. Throws its output if it fails.
void run(std::vector<std::string> arguments, std::string_view input = {}, int network = -1);

// Sets the priority of the caller's session against other sessions. False if it may not.
bool set_session_nice(int nice);
// Returns in a child that has a session of its own at that priority. The caller, which has no other threads,
// waits and exits as the child does.
void continue_in_session(int nice);
// For a thread that stands for part of a network, and sleeps while idle. It and the threads that it starts
// then go before all nodes, or it would fall seconds behind them. Only root may do this.
void act_as_hardware();

// The path of `tidecast`, which lies beside the running program.
std::string server_program();

}  // namespace tidecast::lab
