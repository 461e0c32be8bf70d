#pragma once

#include <deque>

#include "resp/write_builder.hpp"
#include "rig.hpp"

namespace tidecast::bench {

// A workload's batches, as the client threads make them.
class Source {
 public:
  Source(const Plan& plan, std::size_t batch_writes)
      : writes_(batch_writes), layouts_(declared(plan.shape().workload)) {
    for (std::size_t lane = 0; lane < plan.shape().lanes; ++lane)
      encoders_.push_back(encoder_for(plan, lane));
    commands_.act_as_library();
  }

  void generate(std::size_t batch) {
    const std::uint64_t before = batch / encoders_.size() * writes_;
    commands_.clear();
    encoders_[batch % encoders_.size()].encode(commands_, before + 1, before + writes_);
  }

  void parse(writes::Batch& batch) {
    batch.basis = writes::Basis(layouts_);
    Buffer& requests = batch.requests;
    requests.clear();
    for (Bytes input = to_bytes(commands_.queued()); const auto head = take<binary::Head>(input);) {
      resp::WriteBuilder::Tally tally;
      append(requests, builder_.encode({*head, to_text(input.first(head->size))}, tally, {}, layouts_));
      input = input.subspan(head->size);
    }
  }

 private:
  const std::size_t writes_;
  const layouts::Layouts layouts_;
  std::deque<PlanEncoder> encoders_;
  Commands commands_;
  resp::WriteBuilder builder_;
};

}  // namespace tidecast::bench
