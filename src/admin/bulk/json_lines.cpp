#include "bulk/json_lines.hpp"

#include <simdjson.h>

#include "bulk/text.hpp"

namespace tidecast::bulk {
namespace {

class JsonParser : public RowParser {
 public:
  std::optional<Row> parse(std::string_view line, Lines& /*lines*/) override {
    simdjson::dom::object object;
    if (const auto error = parser_.parse(line.data(), line.size()).get(object)) {
      fail("the line is not one JSON object: {}", simdjson::error_message(error));
    }
    std::optional<std::string_view> key;
    std::optional<std::string_view> value;
    for (const auto [name, element] : object) {
      const bool is_key = name == "key" || name == "key_base64";
      if (!is_key && name != "value" && name != "value_base64") {
        fail("unexpected field {}: a row is like {{\"key\":\"k\",\"value\":\"v\"}}", excerpt(name));
      }
      auto& part = is_key ? key : value;
      if (part) fail("the {} is given twice", is_key ? "key" : "value");
      std::string_view text;
      if (element.get(text)) fail("\"{}\" must be a string", name);
      part = name.ends_with("_base64") ? decode_base64(text, is_key ? key_ : value_) : text;
    }
    if (!key || !value) fail("the row has no {}", key ? "value" : "key");
    return Row{*key, *value};
  }

 private:
  simdjson::dom::parser parser_;
  std::string key_;
  std::string value_;
};

}  // namespace

std::unique_ptr<RowParser> json_parser() { return std::make_unique<JsonParser>(); }

void append_json_field(std::string& to, std::string_view name, std::string_view bytes) {
  to.append("\"").append(name);
  if (is_printable(bytes)) {
    to += "\":\"";
    for (const char byte : bytes) {
      if (byte == '"' || byte == '\\') to += '\\';
      to += byte;
    }
  } else {
    to += "_base64\":\"";
    append_base64(to, bytes);
  }
  to += '"';
}

void append_json_row(std::string& to, const Row& row) {
  to += '{';
  append_json_field(to, "key", row.key);
  to += ',';
  append_json_field(to, "value", row.value);
  to += "}\n";
}

}  // namespace tidecast::bulk
