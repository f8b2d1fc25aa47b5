#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <string_view>
#include <utility>

namespace stripeline {

// Returns `status` with "`context`: " before its message. Keeps its code and payloads; OK stays OK.
absl::Status AddContext(const absl::Status& status, std::string_view context);

// Returns the current errno as a status whose message starts with `operation`.
absl::Status MakeErrnoStatus(std::string_view operation);

// Debian's Abseil has its own string_view type. These convert between the two.
inline absl::string_view ToAbsl(std::string_view text) { return {text.data(), text.size()}; }
inline std::string_view ToStd(absl::string_view text) { return {text.data(), text.size()}; }

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace stripeline

// Aborts if an invariant is violated, in every build type. Not for I/O errors or bad input.
#define STRIPELINE_CHECK(condition) \
  ((condition) ? void() : ::stripeline::AbortOnFailedCheck(#condition, __FILE__, __LINE__))

#define STRIPELINE_CONCAT_INNER(left, right) left##right
#define STRIPELINE_CONCAT(left, right) STRIPELINE_CONCAT_INNER(left, right)

#define STRIPELINE_RETURN_IF_ERROR(keyword, ...)                                     \
  do {                                                                               \
    if (::absl::Status propagated_status = (__VA_ARGS__); !propagated_status.ok()) { \
      keyword propagated_status;                                                     \
    }                                                                                \
  } while (false)

#define STRIPELINE_ASSIGN_OR_RETURN(keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                                    \
  if (!result.ok()) keyword result.status();                      \
  target = *std::move(result)

// Propagate errors from functions. The CO_ forms are for coroutines.
#define RETURN_IF_ERROR(...) STRIPELINE_RETURN_IF_ERROR(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) STRIPELINE_RETURN_IF_ERROR(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  STRIPELINE_ASSIGN_OR_RETURN(return, STRIPELINE_CONCAT(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...)                                                  \
  STRIPELINE_ASSIGN_OR_RETURN(co_return, STRIPELINE_CONCAT(result_, __COUNTER__), target, \
                              __VA_ARGS__)
