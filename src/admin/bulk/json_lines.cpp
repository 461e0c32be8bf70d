#include "bulk/json_lines.hpp"

#include <simdjson.h>

#include "base/integer.hpp"
#include "bulk/text.hpp"

namespace tidecast::bulk {
namespace {

using simdjson::dom::element;

class JsonParser : public RowParser {
 public:
  explicit JsonParser(const ReadOptions& options) : RowParser(options.layouts), spaces_(options.spaces) {}

  std::optional<Row> parse(std::string_view line, Lines& /*lines*/) override {
    simdjson::dom::object object;
    if (const auto error = parser_.parse(line.data(), line.size()).get(object)) {
      fail("the line is not one JSON object: {}", simdjson::error_message(error));
    }
    std::optional<std::string_view> key;
    bool is_key_text = false, has_manifest = false;
    for (const auto [name, part] : object) {
      if (name == "export") {
        read_manifest(part);
        has_manifest = true;
      } else if (is_key(name)) {
        if (key) fail("the key is given twice");
        key = decode(name, part, key_);
        is_key_text = name == "key";
      }
    }
    if (has_manifest && object.size() == 1) return std::nullopt;
    if (!key) fail("the row has no key: {}", kExample);
    if (is_key_text && spaces_ != Spaces::keep && !stated_rows()) check_edges(*key);
    return take_value(object, maker().begin(*key));
  }

  bool takes_part_of_a_row() const override { return false; }

 private:
  static constexpr std::string_view kExample = R"(a row is like {"key":"k","value":"v"})";

  static bool is_key(std::string_view name) { return name == "key" || name == "key_base64"; }

  Row take_value(simdjson::dom::object object, const Layout* layout) {
    std::optional<Row> raw;
    bool has_fields = false;
    for (const auto [name, part] : object) {
      if (name == "export" || is_key(name)) continue;
      // In an export, that name always stands for raw bytes.
      const bool is_raw =
          name == "value_base64" || (name == "value" && (!layout || stated_rows() || !layout->find(name)));
      if (is_raw) {
        if (raw) fail("the value is given twice");
        if (layout) maker().fail_raw();
        raw = maker().with_bytes(decode(name, part, value_));
        continue;
      }
      has_fields = true;
      if (name == "value_int64") {
        add_field(maker().first_number(), part);
      } else if (simdjson::dom::object fields; name == "fields" && part.get(fields) == simdjson::SUCCESS) {
        for (const auto [field, value] : fields) add_field(maker().field(field), value);
      } else if (layout) {
        add_field(maker().field(name), part);
      } else {
        fail("unexpected field {}: {}. {}", excerpt(name), kExample,
             maker().lacks_layout("Other names need a layout"));
      }
    }
    if (!raw && !has_fields) fail("the row has no value");
    return has_fields ? maker().with_fields() : *raw;
  }

  void add_field(const layouts::Field& field, element value) {
    std::string_view text;
    const bool is_string = value.get(text) == simdjson::SUCCESS;
    if (value.is_null()) return;
    if (field.type == layouts::Type::integer) {
      std::int64_t number = 0;
      if (value.get(number) == simdjson::SUCCESS && is_integer(number)) return maker().add(field, number);
      if (value.type() == simdjson::dom::element_type::DOUBLE)
        fail("the field {} must be an int64, with no fraction or exponent", field.name);
      return maker().add(field, is_string ? decode_int64(text) : decode_int64(simdjson::minify(value)));
    }
    if (is_string) return maker().add(field, text);
    if (value["base64"].get(text) != simdjson::SUCCESS)
      fail(R"(the field {} must be a string, or like {{"base64":"AA=="}})", field.name);
    maker().add(field, decode_base64(text, value_));
  }

  static std::string_view decode(std::string_view name, element part, std::string& room) {
    std::string_view text;
    if (part.get(text) != simdjson::SUCCESS)
      fail("\"{}\" must be a string{}", name, name == "value" ? ": an integer needs a layout" : "");
    return name.ends_with("_base64") ? decode_base64(text, room) : text;
  }

  void read_manifest(element manifest) {
    std::uint64_t version = 0;
    std::uint64_t rows = 0;
    if (manifest["version"].get(version) || manifest["rows"].get(rows))
      fail("\"export\" must give a version and rows");
    std::string_view digest;
    on_manifest(version, rows, manifest["digest"].get(digest) ? std::nullopt : std::optional(digest));
    simdjson::dom::array declarations;
    if (manifest["layouts"].get(declarations) != simdjson::SUCCESS) return;
    for (const element each : declarations) {
      const bool is_text = each.is_string();
      element part = each;
      if (!is_text && each["base64"].get(part) != simdjson::SUCCESS) fail("a layout must be a string");
      on_layout(decode(is_text ? "layout" : "layout_base64", part, value_));
    }
  }

  Spaces spaces_;
  simdjson::dom::parser parser_;
  std::string key_;
  std::string value_;
};

void append_string(std::string& to, std::string_view text) {
  to += '"';
  for (const char byte : text) {
    if (byte == '"' || byte == '\\') to += '\\';
    if (static_cast<unsigned char>(byte) >= ' ') {
      to += byte;
    } else {
      to += fmt::format("\\u{:04x}", static_cast<int>(byte));
    }
  }
  to += '"';
}

void append_string_or_base64(std::string& to, std::string_view bytes, bool as_text) {
  if (as_text) return append_string(to, bytes);
  append_base64(to += R"({"base64":")", bytes);
  to += "\"}";
}

void append_field(std::string& to, std::string_view name, std::string_view bytes, bool as_text) {
  to.append("\"").append(name);
  if (as_text) return append_string(to += "\":", bytes);
  append_base64(to += "_base64\":\"", bytes);
  to += '"';
}

}  // namespace

std::unique_ptr<RowParser> json_parser(const ReadOptions& options) {
  return std::make_unique<JsonParser>(options);
}

void append_json_field(std::string& to, std::string_view name, std::string_view bytes) {
  append_field(to, name, bytes, is_printable(bytes));
}

void append_json_fields(std::string& to, std::string_view name, const Layout& layout, const Piece& piece) {
  to.append("\"").append(name).append("\":{");
  for (const layouts::Field& field : layout.fields()) {
    const std::optional<layouts::Value> value = piece.value_of(field);
    if (!value) continue;
    to.append(to.back() == '{' ? "\"" : ",\"").append(field.name).append("\":");
    if (field.type == layouts::Type::integer) {
      append_number(to, value->number);
    } else {
      append_string_or_base64(to, value->bytes,
                              field.type == layouts::Type::text && simdjson::validate_utf8(value->bytes));
    }
  }
  to += '}';
}

void append_json_row(std::string& to, const Row& row) {
  to += '{';
  // So that the line imports even when it is taken out of its export.
  append_field(to, "key", row.key, is_printable(row.key) && !unseen_edge(row.key));
  to += ',';
  if (!row.layout) {
    append_json_field(to, "value", row.value);
  } else if (row.layout->is_one_number()) {
    append_number(to += R"("value_int64":)", load<std::int64_t>(to_bytes(row.value).data()));
  } else {
    append_json_fields(to, "fields", *row.layout, {row.value});
  }
  to += "}\n";
}

void append_first_json_row(std::string& to, const Manifest& manifest, const std::optional<Row>& row) {
  to += fmt::format(R"({{"export":{{"version":{},"rows":{},"seq":{})", manifest.version(), manifest.rows,
                    manifest.sequence);
  if (manifest.is_last_known) to += R"(,"last_known":true)";
  if (manifest.digest) to += fmt::format(R"(,"digest":"{:016x}")", *manifest.digest);
  for (const std::string& declaration : manifest.layouts) {
    to += &declaration == manifest.layouts.data() ? R"(,"layouts":[)" : ",";
    append_string_or_base64(to, declaration, is_printable(declaration));
  }
  to += manifest.layouts.empty() ? "}" : "]}";
  if (!row) {
    to += "}\n";
    return;
  }
  const std::size_t brace = to.size();
  append_json_row(to, *row);
  to[brace] = ',';
}

}  // namespace tidecast::bulk
