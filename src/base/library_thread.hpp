// Threads that the libraries start within a user's program. Its own threads may be pinned, real-time and
// never asleep, and a thread that inherited such a core and policy would never run.
#pragma once

#include <functional>
#include <thread>

namespace tidecast {

// The thread takes none of the program's signals, and has the ordinary policy. If it `may_move`, and the
// caller is pinned to one core, it runs on the others that the process had when it loaded the library. A
// real-time caller that has no such others gives it all that its control group allows, but for isolated ones.
std::jthread start_library_thread(std::function<void(const std::stop_token&)> body, bool may_move = true);

// For a caller that waits for such a thread, which must be running. If the caller is real-time, and has the
// only core of that thread, it moves the thread as above, or else sleeps for a moment.
void make_way_for(std::jthread& thread);

}  // namespace tidecast
