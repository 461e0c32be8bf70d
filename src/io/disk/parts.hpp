#pragma once

#include "disk/log_thread.hpp"
#include "disk/proofreader.hpp"

namespace tidecast::disk {

// One set of a voter's files, and the threads that write them. Members are in the order of their
// dependencies, so that each thread stops before what it uses.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): the order is not free.
struct Parts {
  // What outlasts any one set.
  struct Surroundings {
    const Options options;
    const log::Ring& ring;
    snapshot::Feed& feed;
    Doorbell& progressed;
    Totals& totals;
  };

  Parts(const Surroundings& around, Folder locked, PromiseFile opened, std::shared_ptr<Contents> held)
      : folder(std::move(locked)),
        contents(std::move(held)),
        promise(std::move(opened)),
        failure(around.progressed),
        checkpointer(around.options, folder, *contents, around.feed, failure, around.totals),
        keeper(around.options, *contents, checkpointer, failure, around.totals, around.ring.size() / 2),
        log({around.options, around.ring, folder, contents->catalog, promise, checkpointer, keeper, failure,
             around.progressed, around.totals}),
        proofreader(around.options, folder, contents->catalog, log, failure) {}

  const Folder folder;
  const std::shared_ptr<Contents> contents;  // Shared with readers of the log, which may outlive the rest.
  PromiseFile promise;
  Failure failure;
  Checkpointer checkpointer;
  SegmentKeeper keeper;
  LogThread log;
  Proofreader proofreader;
};

}  // namespace tidecast::disk
