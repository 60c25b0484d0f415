#include "daemon/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/size.h"
#include "base/units.h"
#include "daemon/settings_table.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// Stores a TOML value in a setting's target. An error's message describes the expected type.
struct Reader {
  const toml::node& node;
  fs::path folder;

  template <class T>
  Result<> plain(T* target, const char* kind) const {
    const std::optional<T> value = node.value<T>();
    if (!value || node.is_boolean() != std::is_same_v<T, bool>) return fail(Code::invalid, kind);
    *target = *value;
    return {};
  }

  Result<> operator()(bool* target) const { return plain(target, "true or false"); }
  Result<> operator()(uint32_t* target) const { return plain(target, "a whole number, 0 or more"); }
  Result<> operator()(double* target) const { return plain(target, "a number"); }
  Result<> operator()(std::string* target) const { return plain(target, "text in quotes"); }

  Result<> operator()(uint64_t* target) const {
    if (!node.is_string()) return plain(target, R"(a size, such as "64MiB")");
    const Result<uint64_t> size = parse_size(node.value_or(""));
    if (!size) return fail(Code::invalid, "a size, and " + size.error().message);
    *target = *size;
    return {};
  }

  Result<> operator()(fs::path* target) const {
    std::string text;
    const Result<> read = plain(&text, "a path in quotes");
    *target = text.empty() ? fs::path() : (folder / text).lexically_normal();
    return read;
  }

  Result<> operator()(std::vector<std::string>* target) const {
    const toml::array* array = node.as_array();
    if (array == nullptr || !std::ranges::all_of(*array, &toml::node::is_string)) {
      return fail(Code::invalid, R"(a list, such as ["10.0.0.1:2379"])");
    }
    target->clear();
    for (const toml::node& item : *array) target->emplace_back(item.value_or(""));
    return {};
  }

  Result<> operator()(std::vector<uint32_t>* target) const {
    const toml::array* array = node.as_array();
    const auto fits = [](const toml::node& item) {
      return item.is_integer() && item.value<uint32_t>();
    };
    if (array == nullptr || !std::ranges::all_of(*array, fits)) {
      return fail(Code::invalid, "a list of whole numbers, such as [0, 1]");
    }
    target->clear();
    for (const toml::node& item : *array) target->push_back(item.value_or(0U));
    return {};
  }
};

struct Writer {
  std::string operator()(const std::vector<uint32_t>* numbers) const {
    return fmt::format("[{}]", fmt::join(*numbers, ", "));
  }

  std::string operator()(const auto* value) const { return fmt::format("{}", *value); }
  std::string operator()(const fs::path* path) const { return quote(*path); }
  std::string operator()(const std::string* text) const { return quote(*text); }

  std::string operator()(const uint64_t* size) const {
    if (*size % kGiB == 0) return fmt::format(R"("{}GiB")", *size / kGiB);
    if (*size % kMiB == 0) return fmt::format(R"("{}MiB")", *size / kMiB);
    if (*size % kKiB == 0) return fmt::format(R"("{}KiB")", *size / kKiB);
    return fmt::format(R"("{}B")", *size);
  }

  std::string operator()(const std::vector<std::string>* items) const {
    std::string list;
    for (const std::string& item : *items) list += "\n  " + quote(item) + ",";
    return "[" + list + "\n]";
  }

  static std::string quote(const std::string& text) {
    std::ostringstream quoted;
    quoted << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
    return quoted.str();
  }
};

std::string place_of(std::string_view key, const toml::node& node, const fs::path& file) {
  return fmt::format("{}:{}: `{}`", file.string(), node.source().begin.line, key);
}

// Whoever writes `dram = 16` does not mean bytes.
Result<> check_units(const toml::table& table, const fs::path& file, const Settings& settings) {
  for (const Setting& setting : settings) {
    const toml::node* node = table.get(setting.key);
    const auto* size = std::get_if<uint64_t*>(&setting.target);
    if (node == nullptr || size == nullptr) continue;
    const Result<uint64_t> meant = parse_memory_size(node->value_or(std::to_string(**size)));
    if (meant) continue;
    return fail(Code::invalid,
                fmt::format("{}: {}", place_of(setting.key, *node, file), meant.error().message));
  }
  return {};
}

}  // namespace

Result<toml::table> parse_toml(const fs::path& file) {
  std::error_code ignored;
  if (!fs::is_regular_file(file, ignored)) {
    return fail(Code::not_found, fmt::format("there is no file {}", file.string()));
  }
  try {
    return toml::parse_file(file.string());
  } catch (const toml::parse_error& error) {
    return fail(Code::invalid, fmt::format("{}:{}: {}", file.string(), error.source().begin.line,
                                           error.description()));
  }
}

Result<> read_settings(const fs::path& file, const Settings& settings) {
  const Result<toml::table> table = parse_toml(file);
  const Result<> read = table ? read_table(*table, file, settings) : fail(table);
  return read ? check_units(*table, file, settings) : read;
}

Result<> read_table(const toml::table& table, const fs::path& file, const Settings& settings,
                    const std::vector<std::string_view>& nested) {
  for (const auto& [key, node] : table) {
    if (std::ranges::count(nested, key.str()) > 0) continue;
    const std::string where = place_of(key.str(), node, file);
    const auto setting = std::ranges::find(settings, key.str(), &Setting::key);
    if (setting == settings.end()) {
      return fail(Code::invalid, where + " is not a setting; correct or remove it");
    }
    const Result<> read =
        std::visit(Reader{node, fs::absolute(file).parent_path()}, setting->target);
    if (!read) return fail(Code::invalid, where + " must be " + read.error().message);
  }
  for (const Setting& setting : settings) {
    if (setting.need == Setting::Need::required && !table.contains(setting.key)) {
      return fail(Code::invalid, fmt::format("{}:{}: add `{}`. {}", file.string(),
                                             table.source().begin.line, setting.key, setting.help));
    }
  }
  return {};
}

std::string render_settings(const Settings& settings) {
  std::string text;
  for (const Setting& setting : settings) {
    const std::string value =
        std::visit([](auto* target) { return Writer{}(&std::as_const(*target)); }, setting.target);
    if (setting.need == Setting::Need::for_benchmarks && *std::get<uint64_t*>(setting.target) == 0)
      continue;
    text += fmt::format("{}# {}\n{} = {}\n", text.empty() ? "" : "\n", setting.help, setting.key,
                        value);
  }
  return text;
}

}  // namespace tierswap
