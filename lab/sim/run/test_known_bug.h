// For a scripted test that shows a bug of docs/known-issues.md, and so is expected to fail.
#pragma once

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <cstdio>
#include <functional>
#include <regex>
#include <string>

namespace tierswap::sim {

// How a script that was played in a child process ended.
struct ScriptEnd {
  // The first three are also the child's exit status. A sanitizer exits with 1.
  enum class Kind : uint8_t { passed = 0, failed = 70, skipped = 71, crashed };

  Kind kind = Kind::crashed;
  std::string message;  // Of the first failure, the violation or the skip.
  std::string output;
};

inline constexpr char kBeforeMessage = '\x1e';

class ExitAtFirstResult : public testing::EmptyTestEventListener {
  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (result.passed()) return;
    std::printf("%c%s", kBeforeMessage, result.message());
    std::fflush(nullptr);
    _exit(static_cast<int>(result.skipped() ? ScriptEnd::Kind::skipped : ScriptEnd::Kind::failed));
  }
};

// A violation aborts, hence the child. It ends at its first failure, so one cannot cover up
// another.
inline ScriptEnd play_in_child(const std::function<void()>& script) {
  ScriptEnd end;
  std::FILE* log = std::tmpfile();
  if (log == nullptr) return end;
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child == 0) {
    dup2(fileno(log), STDOUT_FILENO);
    dup2(fileno(log), STDERR_FILENO);
    testing::UnitTest::GetInstance()->listeners().Append(new ExitAtFirstResult);
    script();
    std::fflush(nullptr);
    _exit(0);
  }
  int status = 0;
  const bool has_run = child > 0 && waitpid(child, &status, 0) == child;
  std::rewind(log);
  for (int byte = 0; (byte = std::fgetc(log)) != EOF;) end.output += static_cast<char>(byte);
  std::fclose(log);
  if (!has_run) return end;

  if (WIFSIGNALED(status) && WTERMSIG(status) == SIGABRT) {  // The last line says why.
    end.kind = ScriptEnd::Kind::failed;
    end.message = end.output.substr(end.output.rfind('\n', end.output.find_last_not_of('\n')) + 1);
  }
  for (auto kind : {ScriptEnd::Kind::passed, ScriptEnd::Kind::failed, ScriptEnd::Kind::skipped}) {
    if (!WIFEXITED(status) || WEXITSTATUS(status) != static_cast<int>(kind)) continue;
    end.kind = kind;
    end.message = end.output.substr(end.output.rfind(kBeforeMessage) + 1);
  }
  return end;
}

// The script's first failure must match `shows_as`. A pass counts as a failure, so that a fix does
// not leave its bug listed. Call it as the whole body of a test.
inline void expect_known_bug(const std::string& name, const std::string& shows_as,
                             const std::function<void()>& script) {
  const ScriptEnd end = play_in_child(script);
  switch (end.kind) {
    case ScriptEnd::Kind::passed:
      FAIL() << "bug " << name
             << " did not show: if it is fixed, remove this mark and its row in the known issues";
    case ScriptEnd::Kind::crashed:
      FAIL() << "the script crashed:\n" << end.output;
    case ScriptEnd::Kind::skipped:
      GTEST_SKIP() << end.message;
    case ScriptEnd::Kind::failed:
      ASSERT_TRUE(std::regex_search(end.message, std::regex(shows_as))) << end.output;
      GTEST_SKIP() << "expected failure: bug " << name;
  }
}

}  // namespace tierswap::sim
