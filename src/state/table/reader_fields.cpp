// A Reader's reads by name.
#include "table/reader_state.hpp"

namespace tidecast {

FieldReading Reader::read_fields_after(SequenceNumber sequence, Fields fields) {
  const FieldQuery query{fields, sequence};
  return read_fields_batch({&query, 1}).front();
}

std::span<const FieldReading> Reader::read_fields_batch(std::span<const FieldQuery> queries) {
  return state_->fields.read_fields(queries, State::ranges_of(*this));
}

RecordReading Reader::read_records_after(SequenceNumber sequence, Keys keys) {
  return state_->fields.read_records(sequence, keys, State::ranges_of(*this));
}

}  // namespace tidecast
