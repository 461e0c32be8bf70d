#include "bulk/json_lines.hpp"

#include <simdjson.h>

#include "bulk/text.hpp"

namespace tidecast::bulk {
namespace {

class JsonParser : public RowParser {
 public:
  explicit JsonParser(Spaces spaces) : spaces_(spaces) {}

  std::optional<Row> parse(std::string_view line, Lines& /*lines*/) override {
    simdjson::dom::object object;
    if (const auto error = parser_.parse(line.data(), line.size()).get(object)) {
      fail("the line is not one JSON object: {}", simdjson::error_message(error));
    }
    std::optional<std::string_view> key;
    std::optional<std::string_view> value;
    bool is_key_text = false;
    for (const auto [name, element] : object) {
      if (name == "export") {
        read_manifest(element);
        continue;
      }
      const bool is_key = name == "key" || name == "key_base64";
      if (!is_key && name != "value" && name != "value_base64" && name != "value_int64") {
        fail("unexpected field {}: a row is like {{\"key\":\"k\",\"value\":\"v\"}}", excerpt(name));
      }
      auto& part = is_key ? key : value;
      if (part) fail("the {} is given twice", is_key ? "key" : "value");
      part = decode(name, element, is_key ? key_ : value_);
      is_key_text |= name == "key";
    }
    if (!key || !value) fail("the row has no {}", key ? "value" : "key");
    if (is_key_text && spaces_ != Spaces::keep && !stated_rows()) check_edges(*key);
    return Row{*key, *value};
  }

  bool takes_part_of_a_row() const override { return false; }

 private:
  static std::string_view decode(std::string_view name, simdjson::dom::element element, std::string& room) {
    std::string_view text;
    const bool is_string = element.get(text) == simdjson::SUCCESS;
    // As a string too, since many JSON writers round numbers above 2^53.
    if (name == "value_int64") {
      if (element.is_double() && !element.is_int64())
        fail("\"value_int64\" must be an int64, with no fraction or exponent");
      return is_string ? decode_int64(text, room) : decode_int64(simdjson::minify(element), room);
    }
    if (!is_string)
      fail("\"{}\" must be a string{}", name, name == "value" ? ": an integer goes in \"value_int64\"" : "");
    return name.ends_with("_base64") ? decode_base64(text, room) : text;
  }

  void read_manifest(simdjson::dom::element manifest) {
    std::uint64_t version = 0;
    std::uint64_t rows = 0;
    if (manifest["version"].get(version) || manifest["rows"].get(rows))
      fail("\"export\" must give a version and rows");
    std::string_view digest;
    on_manifest(version, rows, manifest["digest"].get(digest) ? std::nullopt : std::optional(digest));
  }

  Spaces spaces_;
  simdjson::dom::parser parser_;
  std::string key_;
  std::string value_;
};

void append_field(std::string& to, std::string_view name, std::string_view bytes, bool as_text) {
  to.append("\"").append(name);
  if (as_text) {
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

}  // namespace

std::unique_ptr<RowParser> json_parser(Spaces spaces) { return std::make_unique<JsonParser>(spaces); }

void append_json_field(std::string& to, std::string_view name, std::string_view bytes) {
  append_field(to, name, bytes, is_printable(bytes));
}

void append_json_row(std::string& to, const Row& row) {
  to += '{';
  // So that the line imports even when it is taken out of its export.
  append_field(to, "key", row.key, is_printable(row.key) && !unseen_edge(row.key));
  to += ',';
  append_json_field(to, "value", row.value);
  to += "}\n";
}

void append_first_json_row(std::string& to, const Manifest& manifest, const Row& row) {
  to += fmt::format(R"({{"export":{{"version":{},"rows":{},"seq":{})", Manifest::kVersion, manifest.rows,
                    manifest.sequence);
  if (manifest.digest) to += fmt::format(R"(,"digest":"{:016x}")", *manifest.digest);
  to += '}';
  const std::size_t brace = to.size();
  append_json_row(to, row);
  to[brace] = ',';
}

}  // namespace tidecast::bulk
