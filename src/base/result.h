#pragma once

#include <fmt/format.h>

#include <string>
#include <utility>
#include <variant>

namespace cw {

enum class Code : uint8_t {
  kInvalid,  // The input is wrong; trying again will not help.
  kNotFound,
  kDenied,
  kConflict,     // The state has moved on, as with an old epoch.
  kLimit,        // A stated limit was passed.
  kUnavailable,  // Try again, perhaps elsewhere. The request may or may not have taken effect.
  kIo,
};

struct Error {  // NOLINT(clang-analyzer-core.uninitialized.Assign): it loses track of std::variant.
  Code code = Code::kInvalid;
  std::string message;  // Names the cause, in words fit to show a user.
};

template <typename... Args>
Error fail(Code code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// A value, or the reason there is none.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(T value) : state_(std::move(value)) {}
  Result(Error error) : state_(std::move(error)) {}

  explicit operator bool() const { return state_.index() == 0; }
  T& operator*() { return std::get<0>(state_); }
  const T& operator*() const { return std::get<0>(state_); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }
  const Error& error() const { return std::get<1>(state_); }

 private:
  std::variant<T, Error> state_;
};

// Success is `{}`.
using Status = Result<std::monostate>;

}  // namespace cw
