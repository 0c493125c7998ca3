#include "base/codec.h"

#include "base/errors.h"

namespace minitx::codec {

void fail_length_check(size_t length, size_t max_length) {
  fail_check(
      __FILE__, __LINE__, "length <= max_length",
      fmt::format("a value is too long to encode: length={} max_length={}", length, max_length));
}

}  // namespace minitx::codec
