// Settings in the tables of a file that is not flat.
#pragma once

#include "base/toml.h"
#include "daemon/settings.h"

namespace tierswap {

Result<toml::table> parse_toml(const std::filesystem::path& file);

// As read_settings(), for one table of `file`. The keys in `nested` are left to the caller.
Result<> read_table(const toml::table& table, const std::filesystem::path& file,
                    const Settings& settings, const std::vector<std::string_view>& nested = {});

}  // namespace tierswap
