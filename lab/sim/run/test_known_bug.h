// For a scripted test that shows a bug of docs/known-bugs.md, and so is expected to fail.
#pragma once

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <functional>
#include <regex>
#include <string>

namespace tierswap::sim {

class ExitAtFirstFailure : public testing::EmptyTestEventListener {
  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (!result.failed()) return;
    std::fflush(nullptr);
    _exit(1);
  }
};

// Plays the script in a child process, since a violation aborts. It may pass, or fail with output
// that matches `shows_as`. It ends at its first failure, so the expected one cannot cover up
// another. Call it as the whole body of a test.
inline void expect_known_bug(const std::string& name, const std::string& shows_as,
                             const std::function<void()>& script) {
  std::FILE* log = std::tmpfile();
  ASSERT_NE(log, nullptr);
  std::fflush(nullptr);
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    dup2(fileno(log), STDOUT_FILENO);
    dup2(fileno(log), STDERR_FILENO);
    testing::UnitTest::GetInstance()->listeners().Append(new ExitAtFirstFailure);
    script();
    std::fflush(nullptr);
    _exit(0);
  }
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  std::string output;
  std::rewind(log);
  for (int byte = 0; (byte = std::fgetc(log)) != EOF;) output += static_cast<char>(byte);
  std::fclose(log);
  if (status == 0) return;
  ASSERT_TRUE(std::regex_search(output, std::regex(shows_as))) << output;
  GTEST_SKIP() << "expected failure: bug " << name;
}

}  // namespace tierswap::sim
