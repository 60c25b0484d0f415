// The two commands of Redis's protocol that the live benchmark uses. Keys and values have fixed
// sizes, so every request and reply has one too. Cache.java repeats these sizes.
#pragma once

#include <string_view>

namespace tierswap::live {

inline constexpr size_t kKeyBytes = 10;
inline constexpr size_t kValueBytes = 1000;

// A get is kGet, the key and kEnd, and is answered with kValue, the value and kEnd.
// A set is kSet, the key, kEnd, kValue, the value and kEnd, and is answered with kDone.
inline constexpr std::string_view kGet = "*2\r\n$3\r\nGET\r\n$10\r\n";
inline constexpr std::string_view kSet = "*3\r\n$3\r\nSET\r\n$10\r\n";
inline constexpr std::string_view kValue = "$1000\r\n";
inline constexpr std::string_view kEnd = "\r\n";
inline constexpr std::string_view kDone = "+OK\r\n";

inline constexpr size_t kGetBytes = kGet.size() + kKeyBytes + kEnd.size();
inline constexpr size_t kValueReplyBytes = kValue.size() + kValueBytes + kEnd.size();
inline constexpr size_t kSetBytes = kGetBytes + kValueReplyBytes;

}  // namespace tierswap::live
