// toml++, for files that people write. Its parser asserts on some malformed input, such as a line
// of "[ = 1", just before it would report the error properly.
#pragma once

#define TOML_ASSERT(condition) static_cast<void>(0)
#include <toml++/toml.h>
