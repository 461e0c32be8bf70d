#pragma once

#include "resp/context.hpp"
#include "resp/replies.hpp"
#include "writes/request_format.hpp"

namespace tidecast::resp {

// Whether this node has been the live site's primary since the present request came. If so, its table has
// every write that was answered before then, and no write of an earlier primary is still to be applied.
// A served read proves neither, since it is only as fresh as the staleness bound.
//
// The first call sends the sequencer a question, and needs room to write. Until that has been answered the
// result is empty, and the request must be offered again.
inline std::optional<bool> prove_primacy(Context& context, Writer& writer, Replies& replies) {
  if (!replies.has_probe()) {
    Buffer request;
    writes::encode_write({}, request);
    context.submitter.add_alone(writer, request, writes::Purpose::question, context.layouts.get());
    replies.await_probe();
  }
  if (replies.awaited() > 0) return std::nullopt;
  return is_internal(replies.take_probe().status);
}

}  // namespace tidecast::resp
